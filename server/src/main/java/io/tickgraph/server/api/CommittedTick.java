package io.tickgraph.server.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One committed tick. {@code digest} has 16 hexadecimal digits; {@code counters} is in the model's order. */
public record CommittedTick(
        int tick,
        String digest,
        Map<String, Long> counters,
        long signalsSent,
        long signalsApplied,
        int executedShardCount) {
    public static Map<String, Long> nameCounters(List<String> names, long[] values) {
        Map<String, Long> counters = new LinkedHashMap<>();
        for (int index = 0; index < names.size(); index++) {
            counters.put(names.get(index), values[index]);
        }
        return counters;
    }
}
