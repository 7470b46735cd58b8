package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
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

    List<long[]> listGlobals(int tick) {
        return roundsByTick.getOrDefault(tick, List.of()).stream()
                .map(Round::shardGlobals)
                .toList();
    }

    /** Returns the terms that {@code shard} must reproduce in {@code tick}. */
    List<Order.RoundTerm> listTerms(int tick, int shard) {
        List<Round> rounds = roundsByTick.getOrDefault(tick, List.of());
        var terms = new ArrayList<Order.RoundTerm>();
        for (int index = 0; index < rounds.size(); index++) {
            Long termHash = rounds.get(index).termHashesByShard().get(shard);
            if (termHash != null) {
                terms.add(new Order.RoundTerm(index, termHash));
            }
        }
        return terms;
    }
}
