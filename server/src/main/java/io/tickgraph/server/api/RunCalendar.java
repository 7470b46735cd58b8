package io.tickgraph.server.api;

import org.jspecify.annotations.Nullable;

/** The dates of a run's ticks, as in {@link io.tickgraph.api.TickCalendar}. Without dates, {@code startDate} is null. */
public record RunCalendar(@Nullable String startDate, int ticksPerDay) {}
