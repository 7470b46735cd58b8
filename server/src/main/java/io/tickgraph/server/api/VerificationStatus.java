package io.tickgraph.server.api;

/**
 * The progress of a request for the second execution of committed ticks.
 *
 * @param settledTick the last committed tick that awaits no second execution, because it has had one or never gets one
 * @param reason why the requested tick is later; otherwise empty
 */
public record VerificationStatus(int settledTick, String reason) {}
