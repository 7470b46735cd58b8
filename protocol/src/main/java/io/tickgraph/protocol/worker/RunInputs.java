package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.DiskStreams;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Obtains the blobs that this worker's replicas need, loads the model, and seeds replicas from snapshots. */
final class RunInputs {
    static final long RETRY_INTERVAL_NANOS = SECOND_NANOS / 4;

    private final RunContext context;
    private final ReplicaStore store;
    private final Runnable onChange;
    private final BitSet importingShards = new BitSet();
    private Set<BlobRef> required = Set.of();
    private @Nullable ShardProgram program;
    private boolean isLoadingProgram;

    RunInputs(RunContext context, ReplicaStore store, Runnable onChange) {
        this.context = context;
        this.store = store;
        this.onChange = onChange;
    }

    @Nullable
    ShardProgram getProgram() {
        return program;
    }

    boolean hasInputs(int shard) {
        LocalBlobs blobs = context.worker.blobs;
        return blobs.containsBlob(context.graph.shards().get(shard))
                && context.spec.modelJar().map(blobs::containsBlob).orElse(true);
    }

    /** Starts whatever the current placement needs and the stored blobs permit. */
    void acquireInputs() {
        var needed = new LinkedHashSet<BlobRef>();
        if (!context.placement.memberShards.isEmpty()) {
            context.spec.modelJar().ifPresent(needed::add);
            loadProgram();
        }
        for (int shard : context.placement.memberShards) {
            if (context.placement.isSource(shard)) {
                needed.add(context.graph.shards().get(shard));
                Order.ShardPlacement placement = context.placement.getShard(shard);
                if (placement.snapshot().isPresent()
                        && store.getReplica(shard).getLastPosition().tick()
                                < placement.committed().tick()) {
                    needed.add(placement.snapshot().get());
                    importSnapshot(shard, placement.snapshot().get(), placement.committed());
                }
            }
        }
        for (int shard : context.placement.memberShards) {
            BlobRef topology = context.graph.shards().get(shard);
            if (context.placement.needsTopology(shard) || context.worker.blobs.containsBlob(topology)) {
                needed.add(topology);
            }
        }
        if (!needed.equals(required)) {
            required = needed;
            context.worker.blobs.requireBlobs(context.directory, needed, context.scope.guardCallback(onChange));
            context.placement.memberShards.forEach(this::paceTopologyFetch);
        }
    }

    /** A repair fetches the graph file of a heavy shard within the checkpoint budget; the start of a run does not. */
    private void paceTopologyFetch(int shard) {
        if (context.spec.isHeavy(shard) && context.committedTick >= 0 && !context.placement.isSource(shard)) {
            BlobRef topology = context.graph.shards().get(shard);
            context.worker.blobs.paceFetch(
                    topology,
                    chunkBytes -> RepairThrottle.computeDelayNanos(context, shard, chunkBytes, topology.sizeBytes()));
        }
    }

    private void loadProgram() {
        Optional<BlobRef> jar = context.spec.modelJar();
        if (isLoadingProgram || (jar.isPresent() && !context.worker.blobs.containsBlob(jar.get()))) {
            return;
        }
        isLoadingProgram = true;
        if (jar.isEmpty()) {
            configureProgram(new byte[0]);
        } else {
            readBlob(jar.get(), InputStream::readAllBytes, this::configureProgram, _ -> isLoadingProgram = false);
        }
    }

    private void configureProgram(byte[] jar) {
        context.scope.submit(
                Environment.Lane.COMPUTE,
                () -> context.worker.engine.loadProgram(
                        context.spec.resolveScenarioJson(), context.graph.manifestJson(), jar),
                loaded -> {
                    program = loaded;
                    onChange.run();
                },
                failure -> {
                    if (failure instanceof OutOfMemoryError || failure.getCause() instanceof OutOfMemoryError) {
                        // The model fitted in a smaller heap at submission, so another run is the cause.
                        context.scope.schedule(SECOND_NANOS, () -> isLoadingProgram = false);
                    } else if (failure instanceof InvalidInputException) {
                        context.reportFault(new Report.Fault(
                                -1,
                                context.committedTick + 1,
                                String.valueOf(failure.getMessage()),
                                Report.Fault.Kind.PERMANENT));
                    } else {
                        context.reportFault(-1, context.committedTick + 1, "cannot load the model: " + failure);
                    }
                });
    }

    private void importSnapshot(int shard, BlobRef blob, LogPosition position) {
        if (importingShards.get(shard)
                || !store.getReplica(shard).fileOperations.isEmpty()
                || !context.worker.blobs.containsBlob(blob)) {
            return;
        }
        importingShards.set(shard);
        String path = store.createTemporaryPath();
        readBlob(
                blob,
                input -> {
                    CheckpointFile.Reader reader =
                            CheckpointFile.openReader(input, CheckpointFile.SNAPSHOT_RUN_KEY, shard);
                    try (DiskFile file = context.worker.disk.createFile(path)) {
                        CheckpointFile.writeCheckpoint(
                                DiskStreams.openOutput(file),
                                reader.header().withRunKey(context.runKey),
                                reader.state()::transferTo);
                        return CheckpointFile.sealFile(file);
                    }
                },
                layout -> {
                    importingShards.clear(shard);
                    store.installCheckpoint(shard, path, position, layout, false);
                },
                failure -> {
                    context.reportStorageError(failure);
                    context.discardFile(path, null);
                    context.scope.schedule(SECOND_NANOS, () -> importingShards.clear(shard));
                });
    }

    private interface BlobReader<T> {
        T read(InputStream input) throws IOException;
    }

    private <T> void readBlob(
            BlobRef blob, BlobReader<T> reader, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        // The file may have been damaged since it was stored.
        context.worker.blobs.invalidateVerification(blob);
        context.scope.<MappedFile>startOperation(
                (success, failure) -> context.worker.blobs.mapBlob(blob, success, failure),
                mapping -> context.scope.submit(
                        Environment.Lane.DISK,
                        () -> {
                            try (mapping) {
                                return reader.read(DiskStreams.openInput(mapping));
                            }
                        },
                        onSuccess,
                        onFailure),
                onFailure);
    }
}
