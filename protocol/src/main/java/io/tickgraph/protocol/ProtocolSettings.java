package io.tickgraph.protocol;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;

/**
 * The protocol's intervals and timeouts. They are no user options: production uses {@link #DEFAULTS}, and the simulation
 * scales each component whose name ends in {@code Nanos} by its own random factor, since no guarantee may depend on them.
 */
public record ProtocolSettings(RunTiming run, HealthTiming health, PlacementTiming placement, WorkerTiming worker) {
    public static final ProtocolSettings DEFAULTS = new ProtocolSettings(
            RunTiming.DEFAULTS, HealthTiming.DEFAULTS, PlacementTiming.DEFAULTS, WorkerTiming.DEFAULTS);

    private static final int MAX_UNSCALED_SHARD_COUNT = 256;

    /**
     * Returns the settings of a run. Statuses, commits and plans visit every shard, so their intervals and timeouts grow
     * with the square root of {@code shardCount}, which divides the growth between their CPU time and their latency.
     */
    public ProtocolSettings scaleForRun(int shardCount) {
        if (shardCount <= MAX_UNSCALED_SHARD_COUNT) {
            return this;
        }
        double factor = Math.sqrt((double) shardCount / MAX_UNSCALED_SHARD_COUNT);
        return scaleDurations(component -> component.isAnnotationPresent(GrowsWithShardCount.class) ? factor : 1);
    }

    /** Multiplies each duration by its factor, in the order of the components. */
    public ProtocolSettings scaleDurations(ToDoubleFunction<RecordComponent> factorOfComponent) {
        try {
            return (ProtocolSettings) scaleRecord(this, factorOfComponent);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("The records of ProtocolSettings must be public", exception);
        }
    }

    private static Record scaleRecord(Record original, ToDoubleFunction<RecordComponent> factorOfComponent)
            throws ReflectiveOperationException {
        RecordComponent[] components = original.getClass().getRecordComponents();
        var values = new Object[components.length];
        for (int index = 0; index < values.length; index++) {
            values[index] = components[index].getAccessor().invoke(original);
            if (values[index] instanceof Record nested) {
                values[index] = scaleRecord(nested, factorOfComponent);
            } else if (values[index] instanceof Long nanos
                    && components[index].getName().endsWith("Nanos")) {
                values[index] = (long) (nanos.doubleValue() * factorOfComponent.applyAsDouble(components[index]));
            }
        }
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        return original.getClass().getConstructor(types).newInstance(values);
    }
}
