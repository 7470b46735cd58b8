package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.message.ExecutorLimits;
import io.tickgraph.protocol.worker.common.OpenResources;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.heap.PinnedHeap;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.replica.RunDirectory;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ResidentBlobs;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** Creates the executors of one run from their checkpoints, within the worker's memory, and frees them. */
public final class ShardLoader {
    final RunDescription run;
    final Topologies topologies;
    final SignalHeap heap;
    final MemoryBudget memory;
    final MemoryBudget.Use use;
    private final RunDirectory directory;
    private final OpenResources resources;
    private final ProcessAssignment processes;
    private final SetupRepeater setupRepeater = new SetupRepeater();

    public ShardLoader(
            RunDescription run,
            Topologies topologies,
            RunDirectory directory,
            MemoryBudget memory,
            SignalHeap heap,
            OpenResources resources,
            ProcessAssignment processes,
            MemoryBudget.Use use) {
        this.run = run;
        this.topologies = topologies;
        this.directory = directory;
        this.heap = heap;
        this.memory = memory;
        this.resources = resources;
        this.processes = processes;
        this.use = use;
    }

    boolean hasInputs(int shard) {
        return processes.findProgram(shard, use) != null && topologies.isStored(shard);
    }

    /** Returns the part of the shard's memory estimate that is for signals, which assumes one on every edge. */
    long estimateSignalBytes(int shard) {
        return Math.max(
                0,
                run.spec().memoryBytes()[shard]
                        - run.spec().stateBytes()[shard]
                        - run.getTopology(shard).sizeBytes());
    }

    /** A checkpoint's outbox and rows are on the heap twice while they are decoded. Its state is streamed. */
    long estimateHeaderHeapBytes(int shard, long checkpointBytes) {
        return 2 * Math.max(0, checkpointBytes - run.spec().stateBytes()[shard]);
    }

    public ExecutorLimits computeExecutorLimits() {
        return heap.computeExecutorLimits(processes.estimateExecutorSize());
    }

    /** Keeps the heap of the executors that the placement needs, and releases the claim to any more. */
    public void updateHeapClaim() {
        heap.updatePinnedClaim(
                processes.countExecutors() * processes.estimateExecutorSize().totalBytes());
    }

    /** Returns whether this worker has the memory to take over {@code shard}, if the run's optional executors yield. */
    public boolean fitsBesidePrimaries(int shard) {
        long[] memoryBytes = run.spec().memoryBytes();
        long primaryBytes = Arrays.stream(processes.getPrimaryShards())
                .mapToLong(primary -> memoryBytes[primary])
                .sum();
        return primaryBytes + memoryBytes[shard] <= memory.getFreeBytes(use) + memory.getExecutorBytes(run.getId());
    }

    /** Requires {@link #hasInputs}. */
    boolean tryReserveMemory(int shard) {
        long sizeBytes = run.spec().memoryBytes()[shard];
        boolean fits = sizeBytes <= memory.getFreeBytes(use)
                && (use == MemoryBudget.Use.LOCAL_REPLAY
                        ? tryHoldReplayHeap()
                        : heap.tryClaimPinnedHeap(createPinnedRequest(shard)));
        memory.addExecutorBytes(use, run.getId(), fits ? sizeBytes : 0);
        return fits;
    }

    /** Returns whether the spare heap holds the executors of all {@link LocalReplays}, and otherwise releases their heap. */
    public boolean tryHoldReplayHeap() {
        long executorBytes = processes.estimateExecutorSize().totalBytes();
        return heap.tryHoldReplayHeap(
                processes.countExecutors() * executorBytes, processes.countLocalReplays() * executorBytes);
    }

    /** An executor that the run can do without must leave the heap for its primaries, in whichever order they load. */
    private PinnedHeap.Request createPinnedRequest(int shard) {
        boolean isOptional = run.spec().getPolicy().allowsDeferral() && processes.isStandby(shard);
        return new PinnedHeap.Request(
                processes.estimateExecutorSize(),
                isOptional ? processes.countExecutors() : processes.getPrimaryShards().length,
                isOptional);
    }

    /** Releases the reserved memory, and closes the executor if its loading succeeded. */
    void releaseShard(int shard, @Nullable LoadedShard loaded) {
        memory.addExecutorBytes(use, run.getId(), -run.spec().memoryBytes()[shard]);
        if (loaded != null) {
            loaded.releaseHeap(); // The next load may start before the executor is closed.
            resources.closeResource(loaded);
        }
    }

    /** Returns the task that creates an executor from the shard's checkpoint file, or in the initial state. */
    Callable<LoadedShard> createLoadTask(int shard, boolean hasCheckpoint) {
        ShardProgram model = Objects.requireNonNull(processes.findProgram(shard, use));
        PinnedHeap.Request pinnedRequest = createPinnedRequest(shard);
        return () -> {
            PinnedHeap.Reservation pinned = heap.createPinnedReservation();
            ResidentBlobs.Copy topology = topologies.loadCopy(shard);
            try {
                if (use == MemoryBudget.Use.MEMBER) {
                    pinned.addBytes(pinnedRequest);
                }
                setupRepeater.loadPlan(model);
                return resources.addResource(
                        hasCheckpoint
                                ? restoreWithRetry(model, shard, topology, pinned)
                                : createInitial(model, shard, topology, pinned));
            } catch (IOException | RuntimeException | Error failure) {
                pinned.releaseBytes();
                topology.close();
                throw failure;
            }
        };
    }

    private LoadedShard createInitial(
            ShardProgram model, int shard, ResidentBlobs.Copy topology, PinnedHeap.Reservation pinned) {
        BatchSet outbox = BatchSet.EMPTY;
        var header = new CheckpointFile.Header(run.runKey(), shard, LogPosition.INITIAL, 0, outbox, List.of());
        return new LoadedShard(
                model.createExecutor(shard, topology.getSegment()), setupRepeater, topology, pinned, header);
    }

    /** The first failure may have been a transient read error. */
    private LoadedShard restoreWithRetry(
            ShardProgram model, int shard, ResidentBlobs.Copy topology, PinnedHeap.Reservation pinned)
            throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return restoreExecutor(model, shard, topology, pinned);
            } catch (IOException exception) {
                try (StoredCheckpoint checkpoint = directory.openCheckpoint(shard)) {
                    checkpoint.verifyBlocks(run.runKey(), shard);
                }
                if (attempt == 2 && exception instanceof StateDecodingException) {
                    throw exception;
                }
                if (attempt == 2) {
                    // No IOException, which would replace the replica by an equal copy without end.
                    throw new ExecutorLostException(
                            "Cannot restore a checkpoint with valid checksums; check the worker's disk: "
                                    + exception.getMessage(),
                            ExecutorLostException.Kind.LOCAL);
                }
            }
        }
    }

    private LoadedShard restoreExecutor(
            ShardProgram model, int shard, ResidentBlobs.Copy topology, PinnedHeap.Reservation pinned)
            throws IOException {
        ShardExecutor executor = model.createExecutor(shard, topology.getSegment());
        try (StoredCheckpoint checkpoint = directory.openCheckpoint(shard)) {
            CheckpointFile.Reader reader = checkpoint.openReader(run.runKey(), shard);
            StateDecodingException.restoreState(executor, reader.state());
            return new LoadedShard(executor, setupRepeater, topology, pinned, reader.header());
        } catch (IOException | RuntimeException | Error failure) {
            executor.close();
            throw failure;
        }
    }
}
