package io.tickgraph.protocol.admission;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.run.placement.ShardSize;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskEstimateTest {
    @ParameterizedTest
    @CsvSource({"12, 4, 50, 1, 3", "12, 4, 100000, 1, 1", "64, 16, 50, 100, 32", "1, 500, 50, 0, 3"})
    void placementDemandsNoMoreThanTheEstimate(
            int shardCount, long stateMib, int finalTick, long tickLogKib, int machineCount) {
        long[] stateBytes =
                LongStream.generate(() -> stateMib << 20).limit(shardCount).toArray();
        var spec = new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                finalTick,
                List.of(),
                VerificationPolicy.SAMPLED,
                stateBytes,
                stateBytes,
                Optional.empty(),
                tickLogKib << 10,
                new byte[0]);
        var graph = new GraphRecord("graph", "{}", Collections.nCopies(shardCount, new BlobRef("0".repeat(64), 1)));
        // A worker also needs room to replace one checkpoint.
        long demandBytes = stateBytes[0]
                + ShardSize.listSizes(spec, graph).stream()
                        .mapToLong(ShardSize::replicaDiskBytes)
                        .sum();
        long estimatedBytes = DiskEstimate.estimateCopyBytes(spec, machineCount);
        assertTrue(demandBytes <= estimatedBytes, "demandBytes=" + demandBytes + " estimatedBytes=" + estimatedBytes);
    }
}
