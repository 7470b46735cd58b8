package io.tickgraph.protocol.message;

/** Identifies one run coordinator. */
public record RunEpoch(long runId, int epoch) {}
