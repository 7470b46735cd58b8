package io.tickgraph.protocol.worker.heap;

import java.util.HashMap;
import java.util.Map;

/** The last {@link SignalLimitError} of each shard of a run. Its tick has no report, from which the planner would learn the size. */
public final class RefusedSignals {
    private final Map<Integer, Refusal> refusalsByShard = new HashMap<>();

    private record Refusal(int tick, long sizeBytes) {}

    public void recordRefusal(int shard, int tick, SignalLimitError error) {
        refusalsByShard.put(shard, new Refusal(tick, error.sizeBytes));
    }

    /** Returns 0 unless the refused tick follows {@code committedTick}. */
    public long getSizeBytes(int shard, int committedTick) {
        Refusal refusal = refusalsByShard.get(shard);
        return refusal != null && refusal.tick() > committedTick ? refusal.sizeBytes() : 0;
    }
}
