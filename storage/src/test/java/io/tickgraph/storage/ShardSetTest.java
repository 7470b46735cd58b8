package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardSetTest {
    private static final RecordCodec<ShardSet> CODEC = RecordCodec.create(ShardSet.class);

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 63, 64, 65, 256, 4096})
    void encodesMembersInTheSmallerLayout(int shardCount) {
        for (int trial = 0; trial < 300; trial++) {
            int[] members = drawMembers(shardCount);
            ShardSet set = CODEC.decode(CODEC.encode(ShardSet.of(members)));

            assertArrayEquals(members, set.toArray());
            assertEquals(members.length, set.getSize());
            assertTrue(set.getEncodedBytes() <= 2 + Math.min(2 * members.length, 8 * Math.ceilDiv(shardCount, 64)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 63, 64, 65, 700})
    void transposesSets(int shardCount) {
        var members = new int[shardCount][];
        Arrays.setAll(members, _ -> drawMembers(shardCount));

        ShardSet[] transposed =
                ShardSet.transposeSets(Arrays.stream(members).map(ShardSet::of).toArray(ShardSet[]::new));

        for (int shard : IntStream.range(0, shardCount).toArray()) {
            int[] expected = IntStream.range(0, shardCount)
                    .filter(source -> Arrays.binarySearch(members[source], shard) >= 0)
                    .toArray();
            assertEquals(ShardSet.of(expected), transposed[shard]);
        }
    }

    @Test
    void preservesTheBytesOfStoredBitSets() {
        byte[] stored = RecordCodec.create(BitSet.class).encode(BitSet.valueOf(new long[] {0x5555, -1}));

        assertArrayEquals(stored, CODEC.encode(CODEC.decode(stored)));
    }

    /** The size is log-uniform, so that both layouts are frequent. */
    private int[] drawMembers(int shardCount) {
        int drawCount = (int) Math.pow(4.0 * shardCount, random.nextDouble()) - 1;
        return random.ints(drawCount, 0, shardCount).distinct().sorted().toArray();
    }
}
