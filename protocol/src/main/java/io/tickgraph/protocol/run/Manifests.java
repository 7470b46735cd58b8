package io.tickgraph.protocol.run;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.Frontier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Derives from a frontier which shards execute the next tick, and which batches each must have received. */
final class Manifests {
    private final Frontier before;
    private final long[][] sourceWords;
    private final BitSet addressedShards = new BitSet();

    Manifests(Frontier before) {
        this.before = before;
        int shardCount = before.shards().size();
        sourceWords = new long[shardCount][Math.ceilDiv(shardCount, Long.SIZE)];
        for (int source = 0; source < shardCount; source++) {
            BitSet destinations = before.shards().get(source).destinations();
            addressedShards.or(destinations);
            long[] words = destinations.toLongArray();
            for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
                for (long bits = words[wordIndex]; bits != 0; bits &= bits - 1) {
                    sourceWords[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits)][source / Long.SIZE] |=
                            1L << source;
                }
            }
        }
    }

    /** Returns the shards that have a batch or a due timer; the others sleep. */
    BitSet findAwakeShards(boolean wakesAll) {
        var awake = (BitSet) addressedShards.clone();
        for (int shard = 0; shard < sourceWords.length; shard++) {
            if (wakesAll || before.shards().get(shard).nextWakeTick() <= before.tick() + 1) {
                awake.set(shard);
            }
        }
        return awake;
    }

    Order.Release createRelease(RunEpoch epoch, List<Integer> shards, int relayVersion) {
        var releases = new ArrayList<Order.ShardRelease>(shards.size());
        for (int shard : shards) {
            releases.add(new Order.ShardRelease(
                    shard, before.getPosition(shard).tick(), BitSet.valueOf(sourceWords[shard])));
        }
        return new Order.Release(epoch, before.tick() + 1, before.globals(), releases, relayVersion);
    }
}
