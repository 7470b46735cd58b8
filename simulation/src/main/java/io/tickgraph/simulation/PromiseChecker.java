package io.tickgraph.simulation;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.SnapshotBlob;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Checks the five promises against every command that the commit log applies. */
final class PromiseChecker implements SimulatedCommitLog.Observer {
    /** The machines on which files were damaged behind a running process. They may hold copies that cannot be seen. */
    final Set<String> damagedMachines = new HashSet<>();

    /** False after a fault that the promises do not cover. */
    boolean isEnabled = true;

    /** A recomputation is executed once and compared afterwards, so a miscalculation may reach its ticks. */
    boolean hasMiscalculation;

    /** Whether a miscalculation has failed a user's run that replays all ticks, or was committed before its second execution. */
    boolean hasFailedOnDifference;

    private final Set<Long> wrongRecomputationIds = new HashSet<>();
    private final Set<List<BlobRef>> wrongSnapshots = new HashSet<>();

    /** By run, the first tick that was committed with a miscalculation, before its second execution. */
    private final Map<Long, Integer> wrongTicksByRun = new HashMap<>();

    private final World world;
    private final Workload workload;
    private final DurabilityOracle durability;
    private final TrackingEngine engine;

    /** For the first tick of a fork, whose predecessor may be in a stored segment. */
    private final Map<Integer, Long> signalsSentByTick = new HashMap<>();

    PromiseChecker(World world, Workload workload, DurabilityOracle durability, TrackingEngine engine) {
        this.world = world;
        this.workload = workload;
        this.durability = durability;
        this.engine = engine;
    }

    @Override
    public void handleCommand(ClusterState before, Command command, ClusterState after) {
        if (!isEnabled) {
            return;
        }
        for (RunRecord run : after.runs()) {
            RunRecord previous = before.findRun(run.id()).orElse(null);
            if (previous == null) {
                run.submission()
                        .recomputation()
                        .ifPresent(purpose -> world.recordPath(
                                "recovery: recomputation for " + purpose.goal(), run.id() + " for " + purpose));
                continue;
            }
            world.checkInvariant(
                    run.getCommittedTick() >= previous.getCommittedTick(),
                    () -> "P4: the committed tick went backward");
            world.checkInvariant(
                    run.getVerifiedTick() >= Math.min(previous.getVerifiedTick(), run.getLastTrustedTick()),
                    () -> "verified_tick went backward");
            if (isFailedByMiscalculation(run)) {
                hasFailedOnDifference = true;
                world.recordPath("observed: run failed on a difference", run.id());
            }
            world.checkInvariant(
                    run.lifecycle().phase() != RunState.FAILED || isRefutedRecomputation(run) || hasFailedOnDifference,
                    () -> "Run " + run.id() + " failed: " + run.lifecycle().failure());
            if (run.ownership().epoch() > Math.max(1, previous.ownership().epoch())) {
                world.recordPath("recovery: new run epoch", run.id() + " " + run.ownership());
            }
            checkVerifiedTick(previous, run);
            checkStoredSegments(previous, run);
            checkSnapshots(run);
            run.artifacts().snapshots().stream()
                    .filter(snapshot -> !previous.artifacts().snapshots().contains(snapshot))
                    .map(world::loadSnapshot)
                    .forEach(snapshot -> checkNewSnapshot(run, snapshot));
            if (command instanceof Command.UpdateRun update && update.runId() == run.id()) {
                checkUpdate(previous, update, run);
            }
        }
    }

    /** Returns whether no run still trusts a wrong tick that it has committed. */
    boolean hasMarkedWrongTicks(ClusterState state) {
        return state.runs().stream()
                .allMatch(run -> run.getLastTrustedTick() < wrongTicksByRun.getOrDefault(run.id(), Integer.MAX_VALUE));
    }

    private void checkSnapshots(RunRecord run) {
        for (Artifacts.Snapshot snapshot : run.artifacts().snapshots()) {
            if (wrongRecomputationIds.contains(run.id())
                    && snapshot.getTick() == run.getSpec().finalTick()) {
                wrongSnapshots.add(world.listShards(snapshot));
            } else {
                world.checkInvariant(
                        wrongSnapshots.isEmpty() || !wrongSnapshots.contains(world.listShards(snapshot)),
                        () -> "P1: the snapshot of a wrong recomputation was accepted");
            }
        }
    }

    /** Checks that {@code snapshot} is a consistent cut: all blobs have the reference's state after one committed tick. */
    private void checkNewSnapshot(RunRecord run, Artifacts.Snapshot snapshot) {
        int tick = snapshot.getTick();
        world.checkInvariant(
                tick <= run.getCommittedTick(),
                () -> "Snapshots: tick " + tick + " was registered at committedTick=" + run.getCommittedTick());
        long digest = 0;
        for (int shard = 0; shard < snapshot.residentShards().size(); shard++) {
            CheckpointFile.Header header = readHeader(snapshot.residentShards().get(shard), shard);
            world.checkInvariant(
                    header.position().equals(snapshot.frontier().getPosition(shard)),
                    () -> "Snapshots: that of tick " + tick + " has shard " + header.shard() + " at "
                            + header.position());
            digest += header.digest();
        }
        world.checkInvariant(
                digest == workload.expectedDigests.get(tick) || wrongRecomputationIds.contains(run.id()),
                () -> "Snapshots: that of tick " + tick + " differs from the reference");
        if (snapshot.manifest().isPresent()) {
            world.recordPath("observed: snapshot manifest", run.id() + " " + tick);
        } else if (snapshot.isAutomatic(run.getSpec())) {
            world.recordPath("observed: automatic snapshot", run.id() + " " + tick);
        }
    }

    private CheckpointFile.Header readHeader(BlobRef blob, int shard) {
        byte[] content = Objects.requireNonNull(world.blobContents.get(BlobFiles.getPath(blob)));
        try {
            return SnapshotBlob.openReader(new ByteArrayInputStream(content), shard)
                    .header();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** The first difference in a replay fails a run that replays all ticks, but that of a recomputation marks none. */
    private boolean isFailedByMiscalculation(RunRecord run) {
        return hasMiscalculation
                && engine.miscalculatingShard < 0
                && !run.isInternal()
                && run.getSpec().getPolicy().checksDeterminism()
                && run.lifecycle().failure().contains("the model is not deterministic");
    }

    /** An audit may find the miscalculation first. The recomputation then fails, and its target starts another. */
    private boolean isRefutedRecomputation(RunRecord run) {
        return hasMiscalculation
                && run.lifecycle().firstSuspectTick().isPresent()
                && run.submission()
                        .recomputation()
                        .filter(purpose -> !purpose.isRetry())
                        .isPresent();
    }

    private void checkStoredSegments(RunRecord previous, RunRecord run) {
        TickHistory history = run.progress().history();
        int addedCount = history.storedSegments().size()
                - previous.progress().history().storedSegments().size();
        if (addedCount != 0) {
            world.recordPath(
                    run.isInternal() ? "recovery: stored history compared" : "observed: history stored", run.id());
            checkTicks(run, history.getFirstResidentTick() + 1);
        }
    }

    private void checkUpdate(RunRecord previous, Command.UpdateRun update, RunRecord run) {
        if (update.epoch() != previous.ownership().epoch()) {
            world.checkInvariant(
                    run.equals(previous),
                    () -> "Fencing: an update of the old epoch " + update.epoch() + " was applied");
            world.recordPath("recovery: stale coordinator fenced", run.id());
        } else if (update.sequence() > previous.ownership().updateSequence()) {
            update.changes().forEach(change -> recordChange(run, change));
        }
        if (run.getCommittedTick() > previous.getCommittedTick()) {
            world.checkInvariant(
                    run.lifecycle().getState() != RunState.PAUSED, () -> "P5: a paused run committed a tick");
            checkTicks(run, previous.getCommittedTick() + 1);
            checkVerificationEvents(run);
            run.progress()
                    .frontier()
                    .filter(_ -> run.getSpec().getPolicy().verifiesBeforeCommit()
                            || (run.getSpec().getPolicy().allowsDeferral()
                                    && run.progress().deferredTickCount() == 0))
                    .ifPresent(frontier -> checkSecondExecution(previous.getCommittedTick(), frontier));
            run.progress()
                    .frontier()
                    .ifPresent(frontier -> checkDurability(run, previous.getCommittedTick(), frontier));
        }
    }

    /** The events alternate between the start and the end of a deferral, and the last one describes the new commit. */
    private void checkVerificationEvents(RunRecord run) {
        List<RunEvent> events = run.activity().events().stream()
                .filter(event -> event.type() == RunEvent.Type.VERIFICATION)
                .toList();
        for (int index = 0; index < events.size(); index++) {
            world.checkInvariant(
                    events.get(index).detail().contains("before their second execution") == (index % 2 == 0),
                    () -> "The verification events do not alternate: " + events);
        }
        int settledTick = run.progress().getSettledTick();
        boolean isAnnounced = events.size() % 2 == 1 && events.getLast().fromTick() <= settledTick + 1;
        world.checkInvariant(
                isAnnounced == (settledTick < run.getCommittedTick()),
                () -> "settledTick=" + settledTick + " and committedTick=" + run.getCommittedTick()
                        + " contradict the events " + events);
    }

    /** A committed tick is verified or deferred, a deferred one has no snapshot, and a completed run has none. */
    private void checkVerifiedTick(RunRecord previous, RunRecord run) {
        int settledTick = run.progress().getSettledTick();
        boolean hasDeferredTicks = settledTick < run.getCommittedTick();
        world.checkInvariant(
                previous.getVerifiedTick() < previous.progress().getSettledTick()
                        || !run.getSpec().getPolicy().verifiesEveryTick()
                        || run.getVerifiedTick() == Math.min(settledTick, run.getLastTrustedTick()),
                () -> "Ticks after verified_tick=" + run.getVerifiedTick() + " will never be verified");
        world.checkInvariant(
                !hasDeferredTicks || run.lifecycle().phase() != RunState.COMPLETED,
                () -> "The run completed with verified_tick=" + run.getVerifiedTick());
        world.checkInvariant(
                run.artifacts().snapshots().stream().allMatch(snapshot -> snapshot.getTick() <= settledTick),
                () -> "A snapshot is later than verified_tick=" + run.getVerifiedTick());
        world.checkInvariant(
                run.getVerifiedTick() < wrongTicksByRun.getOrDefault(run.id(), Integer.MAX_VALUE),
                () -> "P1: verified_tick=" + run.getVerifiedTick() + " covers a tick that differs from the reference");
        if (hasDeferredTicks) {
            world.recordPath("observed: deferred verification", run.id());
        }
        for (int tick = previous.getVerifiedTick() + 1; tick <= run.getVerifiedTick(); tick++) {
            for (int shard = 0; shard < run.getSpec().getShardCount(); shard++) {
                String position = "tick " + tick + " of shard " + shard;
                world.checkInvariant(
                        !workload.isExecuted(shard, tick) || engine.countPrograms(shard, tick) >= 2,
                        () -> "verified_tick covers " + position + ", which was executed once");
            }
        }
    }

    private void checkSecondExecution(int previousCommittedTick, Frontier frontier) {
        for (int shard = 0; shard < frontier.shards().size(); shard++) {
            LogPosition position = frontier.getPosition(shard);
            world.checkInvariant(
                    position.tick() <= previousCommittedTick || engine.countPrograms(shard, position.tick()) >= 2,
                    () -> position + " was committed after one execution");
        }
    }

    private void recordChange(RunRecord run, RunChange change) {
        if (change instanceof RunChange.AddEvents added) {
            added.events()
                    .forEach(event -> world.recordPath(
                            "event: " + event.type()
                                    + (event.type() == RunEvent.Type.REPLAY ? " " + event.detail() : ""),
                            run.id() + " " + event));
        } else if (change instanceof RunChange.SetStall(Optional<Stall> stall) && stall.isPresent()) {
            world.recordPath(
                    "recovery: pause for " + stall.get().resource(),
                    run.id() + " " + stall.get().reason());
        }
    }

    private void checkTicks(RunRecord run, int firstTick) {
        long signalsSent = signalsSentByTick.getOrDefault(firstTick - 1, 0L);
        for (TickSummary summary : run.progress().history().getRange(firstTick - 1, run.getCommittedTick())) {
            int tick = summary.tick();
            boolean isExpected = summary.digest() == workload.expectedDigests.get(tick)
                    && Arrays.equals(summary.counters(), workload.expectedCounters.get(tick));
            boolean isInjectedError = engine.miscalculation == TrackingEngine.Miscalculation.DIGEST
                    ? summary.digest() != workload.expectedDigests.get(tick)
                    : !isExpected;
            if (hasMiscalculation && run.isInternal() && isInjectedError) {
                world.recordPath("observed: wrong recomputation", run.id());
                wrongRecomputationIds.add(run.id());
                return;
            }
            if (hasMiscalculation && !isExpected && tick > run.progress().getSettledTick()) {
                world.recordPath("observed: miscalculation committed before its second execution", run.id());
                wrongTicksByRun.merge(run.id(), tick, Math::min);
                hasFailedOnDifference = true;
            } else {
                world.checkInvariant(isExpected, () -> "P1: tick " + tick + " differs from the reference");
            }
            world.checkInvariant(
                    tick < firstTick || summary.signalsApplied() == signalsSent,
                    () -> "P2: tick " + tick + " applied other signals than were sent");
            signalsSent = summary.signalsSent();
            signalsSentByTick.putIfAbsent(tick, signalsSent);
        }
    }

    private void checkDurability(RunRecord run, int previousCommittedTick, Frontier frontier) {
        for (int shard = 0; shard < frontier.shards().size(); shard++) {
            LogPosition position = frontier.getPosition(shard);
            int copyCount = durability.countMachines(run.id(), shard, position) + damagedMachines.size();
            world.checkInvariant(
                    position.tick() <= previousCommittedTick
                            || copyCount >= run.submission().getRequiredCopyCount(),
                    () -> "P3: " + position + " was committed while durable on " + copyCount + " machines");
        }
    }
}
