package io.tickgraph.server.api;

import org.jspecify.annotations.Nullable;

/** The body of a priority change. */
public record PriorityRequest(@Nullable String priority) {}
