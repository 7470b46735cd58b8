package io.tickgraph.engine.shard;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.ScenarioHistory;

/** Caches {@link RandomStream#computeTickKey} of the current tick and draw index 0, for each declared stream. */
final class TickKeys {
    private final RandomStream[] streams;
    private final long[] tickKeys;

    /** The results of a run up to scenario version 3 have the draws of the declared stream with the same index. Its forks continue them unless they replace the jar. */
    private final boolean ignoresDerivedKeys;

    private int tick;

    TickKeys(ModelDefinition model) {
        streams = model.randomStreams().toArray(RandomStream[]::new);
        tickKeys = new long[streams.length];
        ignoresDerivedKeys = model.firstJarVersion() <= ScenarioHistory.THIRD_VERSION;
    }

    void setTick(int newTick) {
        tick = newTick;
        for (int index = 0; index < streams.length; index++) {
            tickKeys[index] = streams[index].computeTickKey(tick, 0);
        }
    }

    /** A model may derive {@code stream} from a declared one, with another key. */
    long getTickKey(RandomStream stream) {
        int index = stream.index();
        return Integer.compareUnsigned(index, streams.length) < 0
                        && (streams[index].key() == stream.key() || ignoresDerivedKeys)
                ? tickKeys[index]
                : stream.computeTickKey(tick, 0);
    }
}
