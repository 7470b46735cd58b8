package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import java.util.List;

/**
 * Coordinates one epoch of one run. All of its state is soft: a successor starts from the committed frontier and from
 * what the workers report.
 */
public final class RunCoordinator {
    private static final long STEP_INTERVAL_NANOS = 10 * MILLISECOND_NANOS;

    private static final long LAYOUT_INTERVAL_NANOS = 500 * MILLISECOND_NANOS;

    private final RunLedger ledger;
    private final Planning planning;
    private final PlacementPlanner planner;
    private final Jobs jobs;
    private final Barrier barrier;
    private final CommitTracker commits;
    private final Archiver archiver;
    private final LogThrottle logThrottle;
    private long lastCommitNanos;
    private long nextLayoutNanos;
    private boolean isPlanScheduled;

    public RunCoordinator(RunServices services, ClusterState cluster, RunRecord run) {
        ledger = new RunLedger(services, cluster, run);
        GlobalPlan plan = services.engine().decodeGlobalPlan(ledger.spec.globalPlan());
        Frontier committed = run.progress()
                .frontier()
                .orElseGet(() -> Frontier.createInitial(ledger.spec.getShardCount(), plan.createInitialGlobals()));
        planning = Planning.create(ledger, committed, this::schedulePlan);
        jobs = new Jobs(planning);
        planner = new PlacementPlanner(planning, jobs);
        barrier = new Barrier(planning, jobs, plan, this::tryRelease);
        commits = new CommitTracker(planning);
        logThrottle = new LogThrottle(planning);
        archiver = new Archiver(planning, jobs, planner);
        lastCommitNanos = ledger.getNanos();
        nextLayoutNanos = lastCommitNanos;
    }

    public int getEpoch() {
        return ledger.epoch.epoch();
    }

    public List<TickTime> listTickTimes(long firstTick) {
        return barrier.tickTimes.listTimesFrom(firstTick);
    }

    public void start() {
        planning.links().pollWorkers();
        ledger.scope.scheduleRepeatedly(WorkerLinks.POLL_INTERVAL_NANOS, () -> {
            planning.links().pollWorkers();
            logThrottle.updateRate();
            planPlacement();
        });
        ledger.scope.scheduleRepeatedly(STEP_INTERVAL_NANOS, this::advanceRun);
    }

    public void stop() {
        ledger.scope.close(() -> {});
    }

    /** Handles a newer state in which this epoch is still current. */
    public void handleState(ClusterState cluster, RunRecord run) {
        ledger.cluster = cluster;
        ledger.run = run;
        if (ledger.isIdle()) {
            commits.handleApplied();
        }
        barrier.releaseTicks();
    }

    public void handleReport(Report report) {
        WorkerLink link =
                report.sender().run().equals(ledger.epoch) ? planning.links().acceptReport(report) : null;
        if (link == null) {
            return;
        }
        switch (report) {
            case Report.DescriptorRequest _ -> {}
            case Report.TickReport tickReport -> barrier.handleReport(link, tickReport);
            case Report.Status status -> handleStatus(link, status);
            case Report.JobResult result -> jobs.handleResult(result);
            case Report.Corruption corruption ->
                ledger.addEvent(
                        RunEvent.Type.CORRUPTION,
                        corruption.shard(),
                        corruption.tick(),
                        corruption.tick(),
                        link.name,
                        corruption.detail());
        }
    }

    public void handleDisconnect(String address) {
        planning.links().handleDisconnect(address);
    }

    private void handleStatus(WorkerLink link, Report.Status status) {
        if (planning.links().recordStatus(link, status)) {
            commits.recordStatus(status);
            status.replicas().forEach(replica -> barrier.checkPosition(link, replica.shard(), replica.durable()));
            status.fault()
                    .filter(fault ->
                            fault.kind() != Report.Fault.Kind.UNCONFIRMED || concernsCommittedHistory(link, fault))
                    .ifPresent(fault -> ledger.reportFault(fault, planning.describeExecutors(link, fault.shard())));
        }
    }

    /** A former primary may hold its own version of a tick that others have committed. That replica gets replaced. */
    private boolean concernsCommittedHistory(WorkerLink link, Report.Fault fault) {
        Report.ReplicaStatus replica = link.findReplica(fault.shard());
        return replica == null
                || fault.tick() > planning.window().getRequired().tick()
                || planning.window().contains(fault.shard(), replica.durable());
    }

    private boolean mayCommit() {
        return planner.isOperational()
                && !isPlanScheduled
                && !ledger.hasFault()
                && ledger.run.lifecycle().acceptsCommits();
    }

    private boolean tryRelease() {
        if (!mayCommit() || archiver.blocksRelease()) {
            return false;
        }
        boolean hasLogCapacity = getWindowFill() < 1 && logThrottle.tryRelease();
        if (!hasLogCapacity) {
            planning.window().recordDelayedRelease();
        }
        return hasLogCapacity;
    }

    private double getWindowFill() {
        return planning.window().getFillFraction(planning.links().getAll().size());
    }

    private void schedulePlan() {
        if (!isPlanScheduled) {
            isPlanScheduled = true;
            ledger.scope.schedule(0, this::planPlacement);
        }
    }

    private void planPlacement() {
        isPlanScheduled = false;
        if (!ledger.hasFault() && planner.planRound()) {
            barrier.resendReleases();
            nextLayoutNanos = ledger.getNanos();
        }
        barrier.releaseTicks();
    }

    private void advanceRun() {
        barrier.releaseTicks();
        barrier.resendOverdueReleases();
        jobs.resendOverdueRequests();
        long nowNanos = ledger.getNanos();
        boolean isUrgent =
                getWindowFill() > 0.5 || planning.window().getCompleted().tick() == ledger.spec.finalTick();
        boolean isCommitDue = isUrgent || nowNanos - lastCommitNanos >= commits.getIntervalNanos();
        if (!ledger.isIdle() || (!isCommitDue && commits.isRateLimited())) {
            return;
        }
        boolean raisesReplicaCount = false;
        if (planner.hasStarted() && !ledger.hasFault()) {
            if (nowNanos - nextLayoutNanos >= 0) {
                nextLayoutNanos = nowNanos + LAYOUT_INTERVAL_NANOS;
                raisesReplicaCount = recordLayout();
            }
            archiver.startDueJobs();
        }

        if (isCommitDue && !raisesReplicaCount && mayCommit() && commits.addCommit()) {
            lastCommitNanos = nowNanos;
        }
        ledger.proposeChanges();
    }

    /** Returns whether the change raises the replica count, which a commit in the same update would not meet. */
    private boolean recordLayout() {
        Activity recorded = ledger.run.activity();
        var layout = new RunChange.SetLayout(
                planner.pool.getPoolNames(), planning.assignments().createLayout());
        if (layout.equals(new RunChange.SetLayout(recorded.workerNames(), recorded.shards()))) {
            return false;
        }
        ledger.addChange(layout);
        return Math.min(layout.workerNames().size(), Submission.FULL_REPLICA_COUNT)
                > ledger.run.submission().replicaCount();
    }
}
