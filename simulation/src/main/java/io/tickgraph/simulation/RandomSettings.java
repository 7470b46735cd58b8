package io.tickgraph.simulation;

import io.tickgraph.protocol.ProtocolSettings;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws {@link ProtocolSettings} in which each duration lies between half and twice its default. */
final class RandomSettings {
    private RandomSettings() {}

    static ProtocolSettings drawSettings(RandomGenerator random) {
        try {
            return (ProtocolSettings) scaleDurations(ProtocolSettings.DEFAULTS, random);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("The records of ProtocolSettings must be public", exception);
        }
    }

    private static Record scaleDurations(Record defaults, RandomGenerator random) throws ReflectiveOperationException {
        RecordComponent[] components = defaults.getClass().getRecordComponents();
        var values = new Object[components.length];
        for (int index = 0; index < values.length; index++) {
            values[index] = components[index].getAccessor().invoke(defaults);
            if (values[index] instanceof Record nested) {
                values[index] = scaleDurations(nested, random);
            } else if (values[index] instanceof Long nanos
                    && components[index].getName().endsWith("Nanos")) {
                values[index] = (long) (nanos.doubleValue() * StrictMath.pow(2, random.nextDouble(-1, 1)));
            }
        }
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        return defaults.getClass().getConstructor(types).newInstance(values);
    }
}
