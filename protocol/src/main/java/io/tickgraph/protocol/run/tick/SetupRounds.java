package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.SetupLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The setup rounds of the uncommitted ticks whose terms every execution of those ticks must reproduce. */
final class SetupRounds {
    private final TreeMap<Integer, List<Round>> roundsByTick = new TreeMap<>();

    private record Round(long[] shardGlobals, Map<Integer, Long> termHashesByShard) {}

    /** Adds a round that precedes {@code tick}. */
    void addRound(int tick, long[] shardGlobals, List<Report.JobResult> results) {
        var termHashesByShard = new HashMap<Integer, Long>();
        results.forEach(
                result -> result.termHashes().forEach(term -> termHashesByShard.put(term.shard(), term.hash())));
        if (!termHashesByShard.isEmpty()) {
            roundsByTick.computeIfAbsent(tick, _ -> new ArrayList<>()).add(new Round(shardGlobals, termHashesByShard));
        }
    }

    void removeThrough(int committedTick) {
        roundsByTick.headMap(committedTick, true).clear();
    }

    /** Returns the {@link SetupLog} with which {@code shard} executes {@code tick}. */
    long[] createLog(int tick, int shard) {
        long[] log = SetupLog.EMPTY;
        for (Round round : roundsByTick.getOrDefault(tick, List.of())) {
            Long termHash = round.termHashesByShard().get(shard);
            log = termHash == null ? log : SetupLog.appendRound(log, round.shardGlobals(), termHash);
        }
        return log;
    }
}
