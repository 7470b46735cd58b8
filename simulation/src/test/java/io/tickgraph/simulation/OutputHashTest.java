package io.tickgraph.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutputHashTest {
    /** An epidemic with a row table and a counter table. */
    private static final Workload WORKLOAD = Workload.getVariant(3);

    private static final int FORK_TICK = 2;

    /** The simulated client compares a fork's rows with those of the run without a fork. */
    @Test
    void unchangedForkHasTheHashOfItsParentAlthoughItRegistersGroups() {
        byte[][] parentOutputs = executeTickAfterForkTick(false);
        byte[][] forkOutputs = executeTickAfterForkTick(true);

        assertFalse(Arrays.deepEquals(parentOutputs, forkOutputs), "expected the fork's output to register groups");
        assertNotEquals(0, hashOutputs(parentOutputs));
        assertEquals(hashOutputs(parentOutputs), hashOutputs(forkOutputs));
    }

    private static long hashOutputs(byte[][] outputs) {
        return Arrays.stream(outputs).mapToLong(WORKLOAD::hashRows).sum();
    }

    private static byte[][] executeTickAfterForkTick(boolean isFork) {
        ShardProgram program = new ShardedEngine()
                .loadProgram(WORKLOAD.spec.scenarioJson(), WORKLOAD.graph.manifestJson(), new byte[0]);
        try (Arena arena = Arena.ofShared();
                var run = new LocalRun(program, copyShardFiles(arena), 1)) {
            for (int tick = 0; tick <= FORK_TICK; tick++) {
                run.executeNextTick();
            }
            if (isFork) {
                run.continueAsFork(program);
            }
            return run.executeNextTick().outputs().toArray(byte[][]::new);
        }
    }

    private static List<MemorySegment> copyShardFiles(Arena arena) {
        return WORKLOAD.shardFiles.stream()
                .map(bytes -> arena.allocate(bytes.length, 64).copyFrom(MemorySegment.ofArray(bytes)))
                .toList();
    }
}
