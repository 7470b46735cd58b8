package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.Frontier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Derives from a frontier which shards execute the next tick, and which batches each must have received. */
final class Manifests {
    private final Frontier before;

    /** The transpose of the frontier's destinations, which is computed for the first release. */
    private long @Nullable [][] sourceWords;

    Manifests(Frontier before) {
        this.before = before;
    }

    /** Returns the shards that have a batch or a due timer; the others sleep. */
    BitSet findAwakeShards(boolean wakesAll) {
        var awake = new BitSet();
        for (int shard = 0; shard < before.shards().size(); shard++) {
            awake.or(before.shards().get(shard).destinations());
            if (wakesAll || before.shards().get(shard).nextWakeTick() <= before.tick() + 1) {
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
        if (sourceWords == null) {
            sourceWords = transposeDestinations();
        }
        var releases = new ArrayList<Order.ShardRelease>(shards.size());
        for (int shard : shards) {
            releases.add(new Order.ShardRelease(
                    shard,
                    before.getPosition(shard).tick(),
                    BitSet.valueOf(sourceWords[shard]),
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

    private long[][] transposeDestinations() {
        int wordCount = Math.ceilDiv(before.shards().size(), Long.SIZE);
        var words = new long[wordCount * Long.SIZE][wordCount];
        for (int source = 0; source < before.shards().size(); source++) {
            long[] destinations = before.shards().get(source).destinations().toLongArray();
            for (int index = 0; index < destinations.length; index++) {
                words[index * Long.SIZE + source % Long.SIZE][source / Long.SIZE] = destinations[index];
            }
        }
        // Each block of 64 by 64 bits is now at its mirrored position. Exchanging ever smaller quadrants transposes it.
        long mask = 0xFFFF_FFFFL;
        for (int width = Long.SIZE / 2; width > 0; width /= 2, mask ^= mask << width) {
            for (int row = 0; row < words.length; row = (row + width + 1) & ~width) {
                for (int index = 0; index < wordCount; index++) {
                    long difference = ((words[row][index] >>> width) ^ words[row + width][index]) & mask;
                    words[row][index] ^= difference << width;
                    words[row + width][index] ^= difference;
                }
            }
        }
        return words;
    }
}
