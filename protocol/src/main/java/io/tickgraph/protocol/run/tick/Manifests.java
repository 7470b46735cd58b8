package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.ShardSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Derives from a frontier which shards execute the next tick, and which batches each must have received. */
final class Manifests {
    private final Frontier before;

    /** By shard, the shards that have sent it a batch. Computed at the first use. */
    private ShardSet @Nullable [] sources;

    Manifests(Frontier before) {
        this.before = before;
    }

    /** Returns the shards that have a batch or a due timer; the others sleep. */
    BitSet findAwakeShards(boolean wakesAll) {
        var awake = new BitSet();
        for (int shard = 0; shard < before.shards().size(); shard++) {
            if (wakesAll
                    || !getSources(shard).isEmpty()
                    || before.shards().get(shard).nextWakeTick() <= before.tick() + 1) {
                awake.set(shard);
            }
        }
        return awake;
    }

    Order.Release createRelease(
            RunEpoch epoch,
            UnaryOperator<long[]> selectGlobals,
            SetupRounds setupRounds,
            List<Integer> shards,
            int relayVersion) {

        var releases = new ArrayList<Order.ShardRelease>(shards.size());
        for (int shard : shards) {
            releases.add(new Order.ShardRelease(
                    shard,
                    before.getPosition(shard).tick(),
                    getSources(shard),
                    setupRounds.listTerms(before.tick() + 1, shard)));
        }
        return new Order.Release(
                epoch,
                before.tick() + 1,
                selectGlobals.apply(before.globals()),
                releases,
                relayVersion,
                setupRounds.listGlobals(before.tick() + 1));
    }

    private ShardSet getSources(int shard) {
        if (sources == null) {
            var destinations = new ShardSet[before.shards().size()];
            Arrays.setAll(destinations, source -> before.shards().get(source).destinations());
            sources = ShardSet.transposeSets(destinations);
        }
        return sources[shard];
    }
}
