package io.tickgraph.server.api;

/** Confirms that a coordinator reaches a quorum. {@code sequence} counts the commands in the commit log. */
public record Readiness(long sequence) {}
