package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Archive;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.Submission;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns lasting shortages into a paused run, and recomputes shards that have no replica left. */
final class StallMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(StallMonitor.class);

    /** A shorter shortage stops releases and commits too, but is not shown as a pause. */
    private static final long REPORT_DELAY_NANOS = SECOND_NANOS;

    private static final long RECOMPUTE_DELAY_NANOS = 5 * SECOND_NANOS;
    private static final long YIELD_DELAY_NANOS = 5 * SECOND_NANOS;
    private static final int MAX_NAMED_SHARDS = 32;

    private final RunLedger ledger;
    private final ToLongFunction<Integer> heapBytesOfShard;
    private Optional<Stall> reported;
    private long lastHealthyNanos;
    private long lastReplicatedNanos;
    private long nextCommandNanos;
    private long nextSizeCheckNanos;
    private boolean exceedsSizeLimit;

    StallMonitor(RunLedger ledger, ToLongFunction<Integer> heapBytesOfShard) {
        this.heapBytesOfShard = heapBytesOfShard;
        this.ledger = ledger;
        reported = ledger.run.lifecycle().stall();
        lastHealthyNanos = ledger.getNanos();
        lastReplicatedNanos = lastHealthyNanos;
        nextCommandNanos = lastHealthyNanos;
        nextSizeCheckNanos = lastHealthyNanos;
    }

    long getStalledNanos() {
        return reported.isPresent() ? ledger.getNanos() - lastHealthyNanos : 0;
    }

    /** Returns whether the run must commit no further tick. A recomputation is bounded by its target. */
    boolean isCommitLogFull() {
        RunRecord run = ledger.run;
        if (ledger.getNanos() - nextSizeCheckNanos >= 0) {
            nextSizeCheckNanos = ledger.getNanos() + SECOND_NANOS / 2;
            exceedsSizeLimit = run.estimateSizeBytes() > RunRecord.MAX_SIZE_BYTES
                    || ledger.cluster.estimateSizeBytes() > ClusterState.MAX_SIZE_BYTES;
        }
        return exceedsSizeLimit
                && !run.isInternal()
                && run.lifecycle().acceptsCommits()
                && run.getCommittedTick() < ledger.spec.finalTick();
    }

    /**
     * Returns whether this paused run should free its executors for another that lacks memory. Runs that fit in the
     * cluster precede those that do not, then older runs, and a recomputation precedes its target.
     */
    boolean shouldYieldMemory() {
        Comparator<RunRecord> precedence = Comparator.comparing(this::exceedsClusterMemory)
                .thenComparingLong(this::findUserRunId)
                .thenComparingLong(run -> -run.id());
        return getStalledNanos() > YIELD_DELAY_NANOS
                && ledger.cluster.getLiveRuns().stream()
                        .filter(other -> other.id() != ledger.run.id()
                                && other.lifecycle()
                                        .stall()
                                        .filter(stall -> stall.resource() == Stall.Resource.MEMORY)
                                        .isPresent())
                        .anyMatch(other -> precedence.compare(other, ledger.run) < 0);
    }

    /** Returns whether the usable workers, even if idle, have room for fewer executors than {@code run} needs. */
    private boolean exceedsClusterMemory(RunRecord run) {
        RunSpec spec = run.getSpec();
        long meanShardBytes = Math.max(1, Arrays.stream(spec.memoryBytes()).sum() / spec.getShardCount());
        var slotCountsByMachine = new HashMap<String, Long>();
        for (WorkerView worker : ledger.services.directory().getUsableWorkers()) {
            long machineSlotCount = worker.capacity().machineMemoryBytes() / meanShardBytes;
            String machine = worker.identity().machine();
            slotCountsByMachine.put(
                    machine,
                    Math.min(
                            machineSlotCount,
                            slotCountsByMachine.getOrDefault(machine, 0L)
                                    + worker.capacity().memoryLimitBytes() / meanShardBytes));
        }
        return slotCountsByMachine.values().stream().mapToLong(Long::longValue).sum()
                < spec.getShardCount() * (spec.verifiesAll() ? 2L : 1L);
    }

    /** Returns the id of the user's run that {@code run} is or serves. */
    private long findUserRunId(RunRecord run) {
        return run.submission()
                .recomputation()
                .flatMap(purpose -> ledger.cluster.findRun(purpose.targetRunId()))
                .map(this::findUserRunId)
                .orElse(run.id());
    }

    /** Records the shards that lack each resource now. */
    void recordShortages(Map<Stall.Resource, List<Integer>> shortages) {
        long nowNanos = ledger.getNanos();
        if (shortages.isEmpty()) {
            lastHealthyNanos = nowNanos;
            reportStall(Optional.empty());
        } else if (nowNanos - lastHealthyNanos >= REPORT_DELAY_NANOS) {
            String reason = shortages.entrySet().stream()
                    .map(entry -> describeShortage(entry.getKey(), entry.getValue()))
                    .collect(Collectors.joining(" "));
            reportStall(Optional.of(new Stall(shortages.keySet().iterator().next(), reason)));
        }
        boolean isLost = shortages.containsKey(Stall.Resource.REPLICA);
        if (!isLost) {
            lastReplicatedNanos = nowNanos;
        }
        if (nowNanos - nextCommandNanos >= 0 && ledger.isIdle()) {
            nextCommandNanos = nowNanos + SECOND_NANOS;
            if (nowNanos - lastReplicatedNanos > RECOMPUTE_DELAY_NANOS) {
                requestRecomputation();
            } else if (shortages.isEmpty()) {
                ledger.cluster.getRecomputations(ledger.run.id()).stream()
                        .filter(run -> run.submission().hasGoal(Submission.Goal.RECOVERY))
                        .forEach(run -> proposeCommand(new Command.DeleteRun(run.id())));
            }
        }
    }

    /** First drops the snapshots that were lost with the replicas, since a recomputation would start from them. */
    private void requestRecomputation() {
        long runId = ledger.run.id();
        for (Archive.Snapshot snapshot : ledger.run.archive().snapshots()) {
            if (snapshot.shards().stream().anyMatch(ledger::isBlobLost)) {
                proposeCommand(new Command.DropSnapshot(runId, snapshot.getTick()));
                return;
            }
        }
        proposeCommand(new Command.Recompute(
                new Submission.Recomputation(runId, Submission.Goal.RECOVERY, 0), ledger.run.getCommittedTick()));
    }

    private void proposeCommand(Command command) {
        ledger.services.commitLog().propose(command, _ -> {});
    }

    private void reportStall(Optional<Stall> stall) {
        if (stall.equals(reported)) {
            return;
        }
        if (stall.isPresent() != reported.isPresent()) {
            int tick = ledger.run.getCommittedTick();
            String reason = stall.map(Stall::reason).orElse("");
            LOGGER.info("runId={} is {}. {}", ledger.run.id(), stall.isPresent() ? "paused" : "resumed", reason);
            ledger.addEvent(stall.isPresent() ? RunEvent.Type.PAUSE : RunEvent.Type.RESUME, -1, tick, tick, "", reason);
        }
        reported = stall;
        ledger.addChange(new RunChange.SetStall(stall));
    }

    private String describeShortage(Stall.Resource resource, List<Integer> shards) {
        String names = (shards.size() == 1 ? "shard " : "shards ")
                + shards.stream().limit(MAX_NAMED_SHARDS).map(String::valueOf).collect(Collectors.joining(", "))
                + (shards.size() > MAX_NAMED_SHARDS ? " and " + (shards.size() - MAX_NAMED_SHARDS) + " more" : "");
        RunSpec spec = ledger.spec;
        return switch (resource) {
            case REPLICA ->
                "No reachable worker has a current replica of " + names
                        + ". The run resumes when one returns, or when the state has been recomputed.";
            case INPUT ->
                "No reachable process has the graph file or model jar of " + names
                        + ". Restart one that has it, or upload it again.";
            case MEMORY ->
                "No worker has the memory to execute " + names + " ("
                        + formatSize(shards, shard -> spec.memoryBytes()[shard])
                        + (shards.stream().mapToLong(heapBytesOfShard).sum() == 0
                                ? ""
                                : ", and " + formatSize(shards, heapBytesOfShard) + " of heap for signals")
                        + "). Add a worker or end another run.";
            case DISK ->
                "Too few workers have a working disk with space for a replica of " + names + " ("
                        + formatSize(
                                shards,
                                shard -> spec.getReplicaDiskBytes(shard)
                                        + ledger.graph.shards().get(shard).sizeBytes())
                        + "). Add a worker or free disk space.";
            case COMMIT_LOG ->
                ledger.run.estimateSizeBytes() > RunRecord.MAX_SIZE_BYTES
                        ? "The run's tick summaries exceed the limit of " + (RunRecord.MAX_SIZE_BYTES >> 20)
                                + " MiB in the commit log. Cancel it; its committed ticks remain available."
                        : "The commit log exceeds the limit of " + (ClusterState.MAX_SIZE_BYTES >> 20)
                                + " MiB. Delete other runs.";
            case MACHINE ->
                "Too few machines have a reachable worker to execute and replicate " + names
                        + ". Start a worker on another machine.";
        };
    }

    private static String formatSize(List<Integer> shards, ToLongFunction<Integer> sizeBytes) {
        return Math.ceilDiv(shards.stream().mapToLong(sizeBytes).sum(), 1L << 20) + " MiB";
    }
}
