package io.tickgraph.server.api;

/** The body of every response with an error status. */
public record ApiError(String error) {}
