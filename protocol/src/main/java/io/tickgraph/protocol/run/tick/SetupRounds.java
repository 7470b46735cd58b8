package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.message.GlobalsChange;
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

    /** The globals of the last round that was added. */
    private long[] lastGlobals = {};

    private record Round(GlobalsChange globals, Map<Integer, Long> termHashesByShard) {}

    /** Adds a round that precedes {@code tick}. */
    void addRound(int tick, long[] shardGlobals, List<Report.JobResult> results) {
        var termHashesByShard = new HashMap<Integer, Long>();
        results.forEach(
                result -> result.termHashes().forEach(term -> termHashesByShard.put(term.shard(), term.hash())));
        if (!termHashesByShard.isEmpty()) {
            List<Round> rounds = roundsByTick.computeIfAbsent(tick, _ -> new ArrayList<>());
            long[] previous = rounds.isEmpty() ? new long[0] : lastGlobals;
            rounds.add(new Round(GlobalsChange.compareGlobals(previous, shardGlobals), termHashesByShard));
            lastGlobals = shardGlobals;
        }
    }

    void removeThrough(int committedTick) {
        roundsByTick.headMap(committedTick, true).clear();
    }

    List<GlobalsChange> listGlobals(int tick) {
        return roundsByTick.getOrDefault(tick, List.of()).stream()
                .map(Round::globals)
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
