package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.admission.DiskEstimate;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunSpec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The resources that one shard needs; {@link RunSpec} and {@link DiskEstimate} define them.
 *
 * @param tickLogBytes the expected size of a log record, or 0
 */
public record ShardSize(
        long topologyBytes,
        long stateBytes,
        long memoryBytes,
        long replicaDiskBytes,
        boolean isHeavy,
        long tickLogBytes) {
    /** The assumed speed of a transfer between two workers, about 60 MB/s. */
    public static final long TRANSFER_NANOS_PER_BYTE = 16;

    /** A log record above this fraction of the graph file takes longer to send than the tick takes to execute. */
    private static final double DENSE_LOG_FRACTION = 1.0 / 64;

    public ShardSize(long topologyBytes, long stateBytes, long memoryBytes, long replicaDiskBytes, boolean isHeavy) {
        this(topologyBytes, stateBytes, memoryBytes, replicaDiskBytes, isHeavy, 0);
    }

    public static List<ShardSize> listSizes(RunSpec spec, GraphRecord graph) {
        long[] replicaBytes = DiskEstimate.estimateReplicaBytes(spec);
        return IntStream.range(0, spec.getShardCount())
                .mapToObj(shard -> new ShardSize(
                        graph.shards().get(shard).sizeBytes(),
                        spec.stateBytes()[shard],
                        spec.memoryBytes()[shard],
                        replicaBytes[shard],
                        spec.isHeavy(shard),
                        spec.tickLogBytes() / spec.getShardCount()))
                .toList();
    }

    /** Returns whether networks and disks limit the shard's ticks, rather than processors. */
    boolean isDense() {
        return (double) tickLogBytes > DENSE_LOG_FRACTION * (double) topologyBytes;
    }

    /** Returns how long copying the state takes. */
    public long estimateCopyNanos() {
        return stateBytes * TRANSFER_NANOS_PER_BYTE;
    }
}
