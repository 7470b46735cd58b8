package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.admission.DiskEstimate;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.run.verification.FaultHandler;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.verification.FaultKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns lasting shortages into a paused run, and recomputes shards that have no replica left. */
final class StallMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(StallMonitor.class);

    /** About this much accumulates while a run's tick summaries are being stored. */
    private static final long NORMAL_RECORD_BYTES = 8 << 20;

    private static final int MAX_NAMED_SHARDS = 32;

    private final RunServices services;
    private final Environment environment;
    private final RunUpdateProposer proposer;
    private final FaultHandler faults;
    private Optional<Stall> reported;
    private long lastHealthyNanos;
    private long lastReplicatedNanos;
    private long nextCommandNanos;
    private long nextSizeCheckNanos;
    private long adoptionSequence;
    private boolean exceedsSizeLimit;
    private boolean hasStorageStall;

    StallMonitor(RunServices services, RunUpdateProposer proposer, FaultHandler faults) {
        this.faults = faults;
        this.services = services;
        this.proposer = proposer;
        environment = services.environment();
        reported = proposer.getRun().lifecycle().stall();
        lastHealthyNanos = environment.getNanos();
        lastReplicatedNanos = lastHealthyNanos;
        nextCommandNanos = lastHealthyNanos;
        nextSizeCheckNanos = lastHealthyNanos;
    }

    long getStalledNanos() {
        return reported.isPresent() ? environment.getNanos() - lastHealthyNanos : 0;
    }

    /** Returns whether a shortage that the plan does not show stops the run. */
    boolean blocksCommits() {
        return hasStorageStall || isCommitLogFull();
    }

    /** Returns whether the run must commit no further tick until its summaries have left the commit log. */
    private boolean isCommitLogFull() {
        RunRecord run = proposer.getRun();
        if (environment.getNanos() - nextSizeCheckNanos >= 0) {
            nextSizeCheckNanos = environment.getNanos() + SECOND_NANOS / 2;
            exceedsSizeLimit = run.estimateSizeBytes() > RunRecord.MAX_SIZE_BYTES
                    || (run.estimateSizeBytes() > NORMAL_RECORD_BYTES
                            && proposer.getCluster().estimateSizeBytes() > ClusterState.MAX_SIZE_BYTES);
        }
        return exceedsSizeLimit
                && run.lifecycle().acceptsCommits()
                && run.getCommittedTick() < proposer.getRun().getSpec().finalTick();
    }

    /** Records the shards whose holders are absent while the first plan waits for them. Only a plan ends that stall. */
    void recordAbsentHolders(List<Integer> shards) {
        if (!shards.isEmpty() && !proposer.getRun().lifecycle().isSuspended() && hasStallDelayElapsed()) {
            reportStall(Optional.of(
                    new Stall(Stall.Resource.MACHINE, describeShortage(Stall.Resource.MACHINE, shards, () -> ""))));
        }
    }

    /**
     * Records the shards that lack each resource now.
     *
     * @param storageStall applies if no shard does
     * @param heapLimit describes a shortage of {@link Stall.Resource#HEAP}
     */
    void recordShortages(
            Map<Stall.Resource, List<Integer>> planned, Optional<Stall> storageStall, Supplier<String> heapLimit) {
        hasStorageStall = storageStall.isPresent();
        var shortages = new TreeMap<>(planned);
        if (isCommitLogFull()) {
            shortages.put(Stall.Resource.COMMIT_LOG, List.of());
        }
        long nowNanos = environment.getNanos();
        if (shortages.isEmpty()) {
            lastHealthyNanos = storageStall.isEmpty() ? nowNanos : lastHealthyNanos;
            reportStall(storageStall);
        } else if (hasStallDelayElapsed()) {
            String reason = shortages.entrySet().stream()
                    .map(entry -> describeShortage(entry.getKey(), entry.getValue(), heapLimit))
                    .collect(Collectors.joining(" "));
            reportStall(Optional.of(new Stall(shortages.keySet().iterator().next(), reason)));
        }
        boolean isLost = shortages.containsKey(Stall.Resource.REPLICA);
        if (isLost) {
            checkRecomputation(shortages.getOrDefault(Stall.Resource.REPLICA, List.of()));
        } else {
            lastReplicatedNanos = nowNanos;
        }
        if (nowNanos - nextCommandNanos >= 0 && proposer.isIdle()) {
            nextCommandNanos = nowNanos + SECOND_NANOS;
            if (nowNanos - lastReplicatedNanos > environment.getSettings().run().recomputeDelayNanos()) {
                requestRecomputation();
            } else if (shortages.isEmpty() && !proposer.getRun().lifecycle().isSuspended()) {
                deleteRecoveries(_ -> true);
            }
        }
    }

    /** Gives the next plans another {@code stallDelayNanos} to end a shortage before it pauses the run. */
    void restartStallDelay() {
        lastHealthyNanos = environment.getNanos();
    }

    boolean hasStallDelayElapsed() {
        return environment.getNanos() - lastHealthyNanos
                >= environment.getSettings().run().stallDelayNanos();
    }

    /** Handles a snapshot of the committed tick from which one of {@code lostShards} cannot start, since it has another position. */
    private void checkRecomputation(List<Integer> lostShards) {
        RunRecord run = proposer.getRun();
        Frontier committed = run.progress().frontier().orElse(null);
        Artifacts.Snapshot snapshot =
                run.artifacts().findSnapshot(run.getCommittedTick()).orElse(null);
        if (committed == null || snapshot == null || !snapshot.isResident()) {
            return;
        }
        int shard = lostShards.stream()
                .filter(lost -> !snapshot.frontier().getPosition(lost).equals(committed.getPosition(lost)))
                .findFirst()
                .orElse(-1);
        if (shard < 0) {
            return;
        }
        if (proposer.getCluster().hasReproduciblePositions(run)
                || !snapshot.frontier().hasSameDigests(committed)) {
            String cause = "a recomputation differs from the committed history; the model is not deterministic";
            faults.reportFault(
                    new Report.Fault(shard, committed.getPosition(shard).tick(), cause, FaultKind.DIFFERENCE),
                    "",
                    List.of());
        } else if (!services.isSnapshotMissing().test(snapshot) && proposer.isApplied(adoptionSequence)) {
            adoptionSequence = proposer.addChange(new RunChange.AdoptSnapshot(committed.tick()));
        }
    }

    private void requestRecomputation() {
        RunRecord run = proposer.getRun();
        deleteRecoveries(this::skipsAvailableSnapshot);
        var purpose = new Submission.Recomputation(run.id(), Submission.Goal.RECOVERY, 0);
        proposeCommand(new Command.Recompute(purpose, run.getCommittedTick())
                .skipMissingSnapshots(run, services.isSnapshotMissing()));
    }

    /** Returns whether {@code recovery} is still before a snapshot whose holders were absent at its start, and have returned. */
    private boolean skipsAvailableSnapshot(RunRecord recovery) {
        return recovery.submission().recomputation().orElseThrow().missingSnapshotTicks().stream()
                .filter(tick -> tick > recovery.getCommittedTick())
                .flatMap(tick -> proposer.getRun().artifacts().findSnapshot(tick).stream())
                .anyMatch(snapshot -> !services.isSnapshotMissing().test(snapshot));
    }

    private void deleteRecoveries(Predicate<RunRecord> isObsolete) {
        proposer.getCluster().getRecomputations(proposer.getRun().id()).stream()
                .filter(run -> run.submission().hasGoal(Submission.Goal.RECOVERY) && isObsolete.test(run))
                .forEach(run -> proposeCommand(new Command.DeleteRun(run.id())));
    }

    private void proposeCommand(Command command) {
        services.commitLog().propose(command, _ -> {});
    }

    private void reportStall(Optional<Stall> stall) {
        if (stall.equals(reported)) {
            return;
        }
        if (stall.isPresent() != reported.isPresent()) {
            int tick = proposer.getRun().getCommittedTick();
            String reason = stall.map(Stall::reason).orElse("");
            LOGGER.info("runId={} is {}. {}", proposer.getRun().id(), stall.isPresent() ? "paused" : "resumed", reason);
            proposer.addEvent(
                    stall.isPresent() ? RunEvent.Type.PAUSE : RunEvent.Type.RESUME, -1, tick, tick, "", reason);
        }
        reported = stall;
        proposer.addChange(new RunChange.SetStall(stall));
    }

    private String describeShortage(Stall.Resource resource, List<Integer> shards, Supplier<String> heapLimit) {
        String names = (shards.size() == 1 ? "shard " : "shards ")
                + shards.stream().limit(MAX_NAMED_SHARDS).map(String::valueOf).collect(Collectors.joining(", "))
                + (shards.size() > MAX_NAMED_SHARDS ? " and " + (shards.size() - MAX_NAMED_SHARDS) + " more" : "");
        RunSpec spec = proposer.getRun().getSpec();
        GraphRecord graph = proposer.getCluster().findGraph(spec.graphId()).orElseThrow();
        long[] replicaBytes = DiskEstimate.estimateReplicaBytes(spec);
        return switch (resource) {
            case REPLICA ->
                proposer.getCluster().awaitsUpgrade(proposer.getRun())
                        ? "An upgrade has discarded the run's logs and checkpoints. It resumes when its state at the committed tick has been recomputed from the latest snapshot."
                        : "No reachable worker has a current replica of " + names
                                + ". The run resumes when one returns, or when the state has been recomputed.";
            case INPUT ->
                "No reachable process has the graph file or model jar of " + names
                        + ". Restart one that has it, or upload it again.";
            case MEMORY ->
                "No worker has the memory to execute " + names + " ("
                        + formatSize(shards, shard -> spec.memoryBytes()[shard])
                        + "), or the heap for their executors and signals. Add a worker or end another run.";
            case HEAP -> "No worker has the memory to execute " + names + ". " + heapLimit.get();
            case DISK ->
                "Too few workers have a working disk with space for a replica of " + names + " ("
                        + formatSize(
                                shards,
                                shard -> replicaBytes[shard]
                                        + graph.shards().get(shard).sizeBytes())
                        + "). Add a worker or free disk space.";
            case COMMIT_LOG ->
                "The run's tick summaries or snapshot manifests have not yet left the commit log. If this lasts, free disk space on the coordinators.";
            case MACHINE ->
                "Too few machines have a reachable worker to execute and replicate " + names
                        + ". Start a worker on another machine, or drain the workers that will not return.";
        };
    }

    private static String formatSize(List<Integer> shards, ToLongFunction<Integer> sizeBytes) {
        return Math.ceilDiv(shards.stream().mapToLong(sizeBytes).sum(), 1L << 20) + " MiB";
    }
}
