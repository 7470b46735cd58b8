package io.tickgraph.engine.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.SplittableRandom;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class HugePagePoolTest {
    private record Block(long start, long end) {}

    @Test
    void blocksAreDisjointKeepTheirContentAndReleaseTheirSlabs() {
        var random = new SplittableRandom(1);
        var pool = new HugePagePool();
        var blocks = new ArrayList<Block>();
        int maxSlabCount = 0;
        for (int step = 0; step < 300 || !blocks.isEmpty(); step++) {
            if (step < 300 && blocks.size() <= random.nextInt(30)) {
                long sizeBytes = 16 + random.nextLong((2 * HugePagePool.SLAB_BYTES) >> random.nextInt(12));
                long start = pool.allocateBlock(sizeBytes);
                long end = start + sizeBytes;
                assertTrue(blocks.stream().allMatch(other -> other.end <= start || end <= other.start), "step=" + step);
                UnsafeApi.putLong(start, start);
                UnsafeApi.putLong(end - Long.BYTES, end);
                blocks.add(new Block(start, end));
            } else {
                Block block = blocks.remove(random.nextInt(blocks.size()));
                assertEquals(
                        block, new Block(UnsafeApi.getLong(block.start), UnsafeApi.getLong(block.end - Long.BYTES)));
                pool.freeBlock(block.start, block.end - block.start);
            }
            maxSlabCount = Math.max(maxSlabCount, pool.getSlabCount());
        }
        assertTrue(maxSlabCount > 2, "maxSlabCount=" + maxSlabCount);
        assertEquals(0, pool.getSlabCount());
    }
}
