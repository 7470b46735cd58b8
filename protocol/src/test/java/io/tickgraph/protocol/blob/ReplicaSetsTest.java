package io.tickgraph.protocol.blob;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaSetsTest {
    @Test
    void givesStandardClusterFewSetsAndEachMachineManyPeers() {
        List<Set<Integer>> sets = IntStream.range(0, 256)
                .mapToObj(blob ->
                        ReplicaSets.rankMachines(blob, 32).limit(3).boxed().collect(Collectors.toSet()))
                .toList();

        assertEquals(128, sets.stream().distinct().count());
        IntStream.range(0, 32).forEach(machine -> {
            List<Set<Integer>> ownSets =
                    sets.stream().filter(set -> set.contains(machine)).toList();
            assertEquals(24, ownSets.size());
            assertEquals(25, ownSets.stream().flatMap(Set::stream).distinct().count());
        });
    }

    @Test
    void ranksEveryMachineOfSmallPoolOnce() {
        for (int poolSize = 0; poolSize < 12; poolSize++) {
            for (int blob = 0; blob < 40; blob++) {
                assertArrayEquals(
                        IntStream.range(0, poolSize).toArray(),
                        ReplicaSets.rankMachines(blob, poolSize).sorted().toArray());
            }
        }
    }
}
