package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.admission.DiskEstimate;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunSpec;
import java.util.List;
import java.util.stream.IntStream;

/** The resources that one shard needs; {@link RunSpec} and {@link DiskEstimate} define them. */
public record ShardSize(long topologyBytes, long stateBytes, long memoryBytes, long replicaDiskBytes, boolean isHeavy) {
    /** The assumed speed of a transfer between two workers, about 60 MB/s. */
    public static final long TRANSFER_NANOS_PER_BYTE = 16;

    public static List<ShardSize> listSizes(RunSpec spec, GraphRecord graph) {
        long[] replicaBytes = DiskEstimate.estimateReplicaBytes(spec);
        return IntStream.range(0, spec.getShardCount())
                .mapToObj(shard -> new ShardSize(
                        graph.shards().get(shard).sizeBytes(),
                        spec.stateBytes()[shard],
                        spec.memoryBytes()[shard],
                        replicaBytes[shard],
                        spec.isHeavy(shard)))
                .toList();
    }

    /** Returns how long copying the state takes. */
    public long estimateCopyNanos() {
        return stateBytes * TRANSFER_NANOS_PER_BYTE;
    }
}
