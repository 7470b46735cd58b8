package io.tickgraph.protocol.worker;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.execution.LoadedShard;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a {@link WorkerRun} keeps signals and rows. {@code otherBuffers} passes those of its exchange and tasks to a visitor. */
record SignalHolders(
        Environment environment,
        CoordinatorView coordinator,
        ReplicaStore store,
        IntFunction<@Nullable LoadedShard> executors,
        Consumer<Consumer<SpillableBytes>> otherBuffers)
        implements SignalHeap.Holders {
    @Override
    public void visitBuffers(Consumer<SpillableBytes> visitor) {
        otherBuffers.accept(visitor);
        streamExecutors().forEach(loaded -> loaded.visitBuffers(visitor));
    }

    @Override
    public void visitStandbyBuffers(Consumer<SpillableBytes> visitor) {
        coordinator.getPlacement().memberShards.stream()
                .filter(coordinator.getPlacement()::isOptionalStandby)
                .flatMap(shard -> Stream.ofNullable(executors.apply(shard)))
                .forEach(loaded -> loaded.visitBuffers(visitor));
    }

    @Override
    public long countRecordBytes() {
        return store.countResidentBytes()
                + streamExecutors().mapToLong(LoadedShard::countUnverifiedBytes).sum();
    }

    @Override
    public void evictDurableRecords() {
        store.evictDurableRecords();
    }

    @Override
    public long countQueuedBytes() {
        return coordinator.getPlacement().shardsByPrimary.keySet().stream()
                .mapToLong(environment::getQueuedBytes)
                .sum();
    }

    private Stream<LoadedShard> streamExecutors() {
        return coordinator.getPlacement().memberShards.stream()
                .flatMap(shard -> Stream.ofNullable(executors.apply(shard)));
    }
}
