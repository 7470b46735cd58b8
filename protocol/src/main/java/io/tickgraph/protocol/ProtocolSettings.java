package io.tickgraph.protocol;

/**
 * The protocol's intervals and timeouts. They are no user options: production uses {@link #DEFAULTS}, and the simulation
 * scales each component whose name ends in {@code Nanos} by its own random factor, since no guarantee may depend on them.
 */
public record ProtocolSettings(RunTiming run, HealthTiming health, PlacementTiming placement, WorkerTiming worker) {
    public static final ProtocolSettings DEFAULTS = new ProtocolSettings(
            RunTiming.DEFAULTS, HealthTiming.DEFAULTS, PlacementTiming.DEFAULTS, WorkerTiming.DEFAULTS);
}
