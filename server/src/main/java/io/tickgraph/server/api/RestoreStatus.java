package io.tickgraph.server.api;

import org.jspecify.annotations.Nullable;

/** The progress of a restoration. {@code run} is absent until it has ended. */
public record RestoreStatus(
        long copiedBytes, long totalBytes, @Nullable RunStatus run) {}
