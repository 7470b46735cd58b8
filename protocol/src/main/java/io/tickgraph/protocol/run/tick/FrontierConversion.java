package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.ShardSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Replaces the destinations and the batch hash in the frontier of an earlier release's snapshot by those that this release
 * derives from the snapshot's outboxes. The signal count stays, so the next tick still proves that none was lost.
 */
final class FrontierConversion {
    private FrontierConversion() {}

    static void convertFrontier(Jobs jobs, Frontier stored, int formatVersion, Consumer<Frontier> onConverted) {
        var awakeShards = new BitSet();
        for (int shard = 0; shard < stored.shards().size(); shard++) {
            awakeShards.set(
                    shard, stored.tick() >= 0 && stored.getPosition(shard).tick() == stored.tick());
        }
        Consumer<List<Report.JobResult>> onDone =
                results -> onConverted.accept(applyResults(stored, formatVersion, results));
        if (awakeShards.isEmpty()) {
            onDone.accept(List.of());
        } else {
            jobs.startJob(new Job.DescribeOutbox(), stored, awakeShards, onDone);
        }
    }

    private static Frontier applyResults(Frontier stored, int formatVersion, List<Report.JobResult> results) {
        var shards = new ArrayList<Frontier.Shard>();
        stored.shards().forEach(shard -> shards.add(shard.withDestinations(ShardSet.EMPTY)));
        long sentHash = 0;
        for (Report.JobResult result : results) {
            int shard = result.shards().getFirst();
            sentHash += Job.DescribeOutbox.decodeHash(result.values());
            shards.set(
                    shard, shards.get(shard).withDestinations(Job.DescribeOutbox.decodeDestinations(result.values())));
        }
        return new Frontier(
                stored.tick(),
                stored.globals(),
                shards,
                sentHash,
                stored.signalsSent(),
                stored.lastOutputTick(),
                formatVersion);
    }
}
