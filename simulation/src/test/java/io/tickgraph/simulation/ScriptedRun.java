package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Ownership;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** A cluster without random faults, on which run 1 has been submitted. */
final class ScriptedRun implements AutoCloseable {

    final World world;
    final SimulatedCluster cluster;
    final SimulatedClient client;

    ScriptedRun(long seed, int variant, int machineCount) {
        this(seed, Workload.getVariant(variant), machineCount, SimulatedCluster.AMPLE_MEMORY_BYTES);
    }

    ScriptedRun(long seed, Workload workload, int machineCount, long workerMemoryBytes) {
        world = new World(seed);
        cluster = new SimulatedCluster(world, workload);
        for (int machine = 0; machine < machineCount; machine++) {
            cluster.addWorker("machine-" + machine, workerMemoryBytes);
        }
        client = new SimulatedClient(cluster, -1, -1);
        cluster.getHosts().forEach(Host::start);
        client.start();
        runUntil("the submission", () -> client.findRun().isPresent());
    }

    RunRecord getRun(long runId) {
        return cluster.commitLog.getState().findRun(runId).orElseThrow();
    }

    /** Starts a run of the workload on {@code pool}, whose shards have the estimate {@code shardBytes}. */
    long admitRun(VerificationPolicy policy, long shardBytes, List<Host> pool) {
        long runId = cluster.commitLog.getState().nextRunId();
        var memoryBytes = new long[cluster.workload.spec.getShardCount()];
        Arrays.fill(memoryBytes, shardBytes);
        cluster.commitLog.applyDirectly(new Command.Batch(List.of(
                new Command.SubmitRun("run-" + runId, 0, createSpec(policy, memoryBytes), 3, Optional.empty()),
                new Command.AdmitRun(runId, pool.stream().map(host -> host.name).toList()))));
        return runId;
    }

    RunSpec createSpec(VerificationPolicy policy, long[] memoryBytes) {
        RunSpec spec = cluster.workload.spec;
        return new RunSpec(
                spec.graphId(),
                spec.scenarioJson(),
                spec.modelJar(),
                spec.globalPlan(),
                spec.finalTick(),
                spec.snapshotTicks(),
                policy,
                spec.stateBytes(),
                memoryBytes,
                spec.origin(),
                spec.tickLogBytes(),
                spec.resultSchema());
    }

    /** Pauses the run once it has committed a tick, and lets its placement settle. */
    void pauseAfterFirstCommit(long runId) {
        runUntil("a commit of run " + runId, () -> getRun(runId).getCommittedTick() >= 0);
        cluster.commitLog.applyDirectly(new Command.SetPaused(runId, true));
        runFor(5 * SECOND_NANOS);
    }

    List<RunEvent> listEvents(long runId, RunEvent.Type type) {
        return getRun(runId).activity().events().stream()
                .filter(event -> event.type() == type)
                .toList();
    }

    long forkRun(int tick) {
        long forkId = cluster.commitLog.getState().nextRunId();
        cluster.commitLog.applyDirectly(new Command.SubmitRun(
                "fork", 0, cluster.workload.spec, cluster.workers.size(), Optional.of(new Command.ForkPoint(1, tick))));
        return forkId;
    }

    void damageBlobsOnTwoWorkers(List<BlobRef> blobs) {
        cluster.workers.subList(0, 2).forEach(worker -> damageBlobs(worker, blobs));
    }

    static void damageBlobs(Host host, List<BlobRef> blobs) {
        for (BlobRef blob : blobs) {
            Inode inode =
                    Objects.requireNonNull(host.disk.getDurableFiles("blobs").get(BlobFiles.getPath(blob)));
            inode.content[inode.sizeBytes / 2] ^= 1;
        }
    }

    /** Restarts every process without its copies of {@code blobs}. */
    void destroyBlobs(List<BlobRef> blobs) throws IOException {
        for (Host host : cluster.getHosts()) {
            host.kill();
            for (BlobRef blob : blobs) {
                host.disk.deletePath(BlobFiles.getPath(blob));
            }
            host.start();
        }
    }

    /** Flips a bit in the primary of {@code shard} of run 1. */
    void flipStateBit(int shard, long bitIndex) {
        for (Host coordinator : cluster.coordinators) {
            if (coordinator.name.equals(
                    getRun(1).ownership().coordinator().orElseThrow().name())) {
                ((ClusterService) Objects.requireNonNull(coordinator.process).node).injectBitFlip(1, shard, bitIndex);
            }
        }
    }

    /** Applies {@code change} to run 1 as if its coordinator had proposed it. */
    void applyChange(RunChange change) {
        Ownership ownership = getRun(1).ownership();
        cluster.commitLog.applyDirectly(
                new Command.UpdateRun(1, ownership.epoch(), ownership.updateSequence() + 1, List.of(change)));
    }

    void deleteRun() {
        client.submitsRun = false;
        cluster.commitLog.applyDirectly(new Command.DeleteRun(1));
    }

    void pauseRun() {
        client.pausesRun = true;
        cluster.commitLog.applyDirectly(new Command.SetPaused(1, true));
    }

    void resumeRun() {
        client.pausesRun = false;
    }

    void runUntilTick(int tick) {
        runUntil("tick " + tick, () -> getRun(1).getCommittedTick() >= tick);
    }

    void runFor(long durationNanos) {
        world.queue.runUntil(() -> false, durationNanos);
    }

    void finishRuns() {
        runUntil(
                "the end of all runs",
                () -> cluster.commitLog.getState().runs().stream().allMatch(ScriptedRun::hasEnded));
        client.checkOutputs();
    }

    /** A successful recomputation remains until its ticks are compared, and only then does its target get its result. */
    private static boolean hasEnded(RunRecord run) {
        return run.lifecycle().isRetired()
                && (!run.isInternal() || run.lifecycle().hasFailure());
    }

    void runUntil(String description, BooleanSupplier condition) {
        assertTrue(world.queue.runUntil(condition, 400 * SECOND_NANOS), "Timeout while waiting for " + description);
    }

    @Override
    public void close() {
        cluster.close();
    }
}
