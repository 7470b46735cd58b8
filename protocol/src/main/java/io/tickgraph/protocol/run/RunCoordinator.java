package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.GlobalsLimitException;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.artifact.ArtifactWriter;
import io.tickgraph.protocol.run.health.FailureDetector;
import io.tickgraph.protocol.run.health.WorkerHealth;
import io.tickgraph.protocol.run.health.WorkerPoller;
import io.tickgraph.protocol.run.health.WorkerReports;
import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.EvacuationPacer;
import io.tickgraph.protocol.run.placement.ShardMember;
import io.tickgraph.protocol.run.placement.ShardSize;
import io.tickgraph.protocol.run.tick.Barrier;
import io.tickgraph.protocol.run.tick.CommitRule;
import io.tickgraph.protocol.run.tick.CommitTracker;
import io.tickgraph.protocol.run.tick.Jobs;
import io.tickgraph.protocol.run.tick.ReleaseGate;
import io.tickgraph.protocol.run.tick.Routing;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.protocol.run.verification.Auditor;
import io.tickgraph.protocol.run.verification.FaultHandler;
import io.tickgraph.protocol.run.verification.GraphChecks;
import io.tickgraph.protocol.run.verification.StandbyLag;
import io.tickgraph.protocol.run.verification.VerificationTracker;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.FaultyMachines;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Coordinates one epoch of one run. All of its state is soft: a successor starts from the committed frontier and from
 * what the workers report.
 */
public final class RunCoordinator {
    /** Bounds the time for which ticks in which all shards sleep occupy the event loop. */
    private static final int MAX_TICKS_PER_CALL = 512;

    /** For how long wrong signal totals, which name no shard, wait for a standby to report the shard that differs. */
    private static final long STANDBY_REPORT_TIMEOUT_NANOS = 2 * SECOND_NANOS;

    private final TaskScope scope;
    private final RunSpec spec;
    private final RunEpoch epoch;
    private final RunUpdateProposer proposer;
    private final TickWindow window;
    private final Barrier barrier;
    private final Jobs jobs;
    private final ReleaseGate gate;
    private final CommitRule commitRule;
    private final VerificationTracker verification;
    private final GraphChecks graphChecks;
    private final FaultHandler faults;
    private final CommitTracker commits;
    private final FailureDetector detector;
    private final WorkerPoller poller;
    private final PlacementDriver placements;
    private final PlanScheduler plans;
    private final StallMonitor stalls;
    private final Auditor auditor;
    private final ArtifactWriter artifactWriter;
    private final TickTimes tickTimes;
    private final TickTrace trace;
    private final EvacuationPacer evacuationPacer = new EvacuationPacer();
    private RunPhase phase = RunPhase.DISCOVERING;

    private boolean hasWrongTotals;
    private boolean hasNewStatus;
    private long lastReleaseNanos;

    public RunCoordinator(RunServices processServices, ClusterState cluster, RunRecord run) {
        scope = new TaskScope(
                processServices.environment(),
                processServices
                        .environment()
                        .getSettings()
                        .scaleForRun(run.getSpec().getShardCount()));
        RunServices services = processServices.withEnvironment(scope);
        spec = run.getSpec();
        epoch = new RunEpoch(run.id(), run.ownership().epoch());
        var descriptor = new Order.Descriptor(
                epoch,
                spec,
                cluster.findGraph(spec.graphId()).orElseThrow(),
                run.progress().discards());
        GlobalPlan plan = services.engine().decodeGlobalPlan(spec.globalPlan());
        Frontier committed = run.progress()
                .frontier()
                .orElseGet(() -> Frontier.createInitial(spec.getShardCount(), plan.createInitialGlobals()));
        proposer = new RunUpdateProposer(scope, services.commitLog(), cluster, run);
        long[] globals = committed.globals();
        try {
            globals = spec.origin()
                    .filter(origin -> origin.tick() == committed.tick())
                    .map(origin ->
                            services.engine().decodeGlobalPlan(origin.spec().globalPlan()))
                    .map(parentPlan -> plan.inheritGlobals(parentPlan, committed.globals(), committed.tick()))
                    .orElse(globals);
        } catch (GlobalsLimitException exception) {
            proposer.failRun(committed.tick() + 1, exception.getMessage());
        }
        window = new TickWindow(committed);
        barrier = new Barrier(scope, epoch, plan, window, globals, cluster.formatVersion(), new BarrierHost());
        jobs = new Jobs(scope, epoch);
        gate = new ReleaseGate(window, scope.getNanos());
        commitRule = new CommitRule(window, spec.getPolicy());
        verification = new VerificationTracker(scope, proposer, window, commitRule, new MemberReports());
        graphChecks = new GraphChecks(scope, spec.getPolicy(), window, commitRule, this::listConfirmations);
        faults = new FaultHandler(proposer);
        commits = new CommitTracker(scope, window, cluster.hasReproduciblePositions(run));
        detector = new FailureDetector(scope, run.id(), this::requestPlan);
        FaultyMachines faultyMachines =
                FaultyMachines.findInDiscards(run.progress().discards());
        commitRule.setUntrustedMachines(faultyMachines.getUntrusted());
        detector.setFaultyMachines(
                faultyMachines,
                FaultyMachines.findIdentified(cluster, run),
                run.submission().replicaCount());
        updateThrowingMachine(run);
        poller = new WorkerPoller(scope, services.directory(), detector, descriptor);
        stalls = new StallMonitor(services, proposer, faults);
        placements = new PlacementDriver(services, descriptor, proposer, window, poller, detector, stalls);
        auditor = new Auditor(scope, this::startPrimaryReplay);
        artifactWriter = new ArtifactWriter(scope, proposer, window, jobs, services.blobs(), services.directory());
        tickTimes = new TickTimes(scope);
        trace = new TickTrace(processServices.environment(), run.id());
        plans = new PlanScheduler(
                scope,
                this::createPlanRequest,
                () -> getPhase() == RunPhase.OPERATIONAL && !barrier.isIdle(),
                this::applyPlan);
    }

    public int getEpoch() {
        return epoch.epoch();
    }

    public List<TickTime> listTickTimes(long firstTick) {
        return tickTimes.listTimesFrom(firstTick);
    }

    public Optional<StandbyLag> findStandbyLag() {
        return phase == RunPhase.DISCOVERING ? Optional.empty() : verification.findStandbyLag();
    }

    public void start() {
        sendDuePolls(false);
        scope.scheduleRepeatedly(scope.getSettings().run().stepIntervalNanos(), this::runStep);
    }

    public void stop() {
        trace.flushLines();
        artifactWriter.cancelReplication();
        scope.close(() -> {});
    }

    /** Handles a newer state in which this epoch is still current. */
    public void handleState(ClusterState cluster, RunRecord run) {
        if (run.getCommittedTick() > proposer.getRun().getCommittedTick()) {
            trace.recordCommit(run.getCommittedTick());
            updateThrowingMachine(run);
        }
        proposer.handleState(cluster, run);
        if (proposer.isIdle()) {
            commits.handleApplied(run.getCommittedTick());
        }
        releaseTicks();
    }

    public void handleReport(Report report) {
        if (!poller.acceptReport(report)) {
            return;
        }
        switch (report) {
            case Report.DescriptorRequest _ -> {}
            case Report.TickReport tickReport -> barrier.handleReport(tickReport);
            case Report.Status status -> checkStatus(status);
            case Report.JobResult result -> jobs.handleResult(result);
            case Report.Corruption corruption -> faults.handleCorruption(corruption);
        }
        releaseTicks();
    }

    public void handleDisconnect(String address) {
        poller.handleDisconnect(address);
    }

    private void updateThrowingMachine(RunRecord run) {
        detector.setThrowingMachine(
                FaultyMachines.findThrowingMachine(run.progress().discards(), run.getCommittedTick()));
    }

    private RunPhase getPhase() {
        return proposer.hasFault() || hasWrongTotals || graphChecks.holdsFault() ? RunPhase.FAULTED : phase;
    }

    private boolean mayAdvance() {
        return getPhase() == RunPhase.OPERATIONAL
                && proposer.getRun().lifecycle().acceptsCommits();
    }

    private void runStep() {
        proposer.recordElection();
        poller.detectRestarts(placements::forgetSpeed);
        int poolSize = Math.max(1, proposer.getRun().activity().workerNames().size());
        detector.checkTimeouts(
                window.getCompleted().tick() < 1,
                window.getLastTickLogBytes() / poolSize * ShardSize.TRANSFER_NANOS_PER_BYTE);
        sendDuePolls(false);
        plans.planIfOverdue();
        releaseTicks();
        barrier.resendOverdueReleases();
        jobs.resendOverdueRequests();
        if (proposer.isIdle()) {
            proposeUpdate();
        }
    }

    private void releaseTicks() {
        for (int count = 0; count < MAX_TICKS_PER_CALL && canRelease() && gate.tryRelease(scope.getNanos()); count++) {
            lastReleaseNanos = scope.getNanos();
            barrier.releaseNextTick(jobs);
            if (!barrier.isIdle()) {
                sendDuePolls(true);
                plans.handleRelease();
            }
        }
    }

    private boolean canRelease() {
        return barrier.isIdle()
                && window.getCompleted().tick() < spec.finalTick()
                && mayAdvance()
                && !artifactWriter.blocksRelease();
    }

    private void proposeUpdate() {
        boolean isCommitDue = commits.isCommitDue()
                || gate.isWindowHalfFull()
                || window.getCompleted().tick() == spec.finalTick();
        if (!isCommitDue && commits.isRateLimited()) {
            return;
        }
        boolean raisesReplicaCount = false;
        if (getPhase() == RunPhase.OPERATIONAL || getPhase() == RunPhase.BLOCKED) {
            raisesReplicaCount =
                    placements.recordLayoutIfDue(this::getPendingShards, scope.getNanos() - lastReleaseNanos);
            boolean isVerified =
                    spec.getPolicy().verifiesEveryTick() ? !verification.hasDeferredTicks() : auditor.isFinished();
            artifactWriter.startDueJobs(isVerified, verification.delaysRetirement(), stalls.getStalledNanos());
        }
        if (isCommitDue
                && hasNewStatus
                && !raisesReplicaCount
                && !proposer.hasLargeSnapshot()
                && !plans.isComputing()) {
            if (mayAdvance() || (verification.hasDeferredTicks() && getPhase() != RunPhase.FAULTED)) {
                hasNewStatus = false;
                verification.updateShards();
                if (mayAdvance()) {
                    proposeCommit();
                }
                verification.proposeVerifiedTicks();
            }
        }
        proposer.proposeChanges();
    }

    private void proposeCommit() {
        int copyCount = proposer.getRun().submission().getRequiredCopyCount();
        int tick = graphChecks.limitCommit(verification.limitCommit(commitRule.findCommittableTick(
                this::listConfirmations, copyCount, detector.getTimeoutNanos(), scope.getNanos())));
        if (tick > window.getCommitted().tick()) {
            proposer.addChange(commits.startCommit(
                    tick,
                    verification.countAgreedTicks(tick),
                    spec.getPolicy().allowsDeferral(),
                    proposer.getLiveRunCount(),
                    tickTimes.computeNormalNanos()));
        }
    }

    private BitSet getPendingShards() {
        BitSet shards = barrier.getPendingShards();
        shards.or(jobs.getPendingSetupShards());
        return shards;
    }

    private List<CommitRule.Confirmation> listConfirmations(int shard) {
        var confirmations = new ArrayList<CommitRule.Confirmation>();
        for (ShardMember member : placements.getPlacement().shards().get(shard).members()) {
            WorkerReports worker = poller.getWorker(member.workerName());
            WorkerHealth health = detector.getHealth(member.workerName());
            Report.ReplicaStatus replica = worker.findReplica(shard);
            if (replica != null && health.isAvailable() && worker.getPlacementVersion() >= member.firstVersion()) {
                int executorTick =
                        replica.executor().map(Report.ExecutorStatus::tick).orElse(Integer.MIN_VALUE);
                confirmations.add(new CommitRule.Confirmation(
                        worker.getIdentity().machine(),
                        replica.durable(),
                        executorTick,
                        replica.reproducedTick(),
                        replica.graphVerifiedTick(),
                        !health.hasImpairment(WorkerHealth.Impairment.DISK)));
            }
        }
        return confirmations;
    }

    private void sendDuePolls(boolean followsRelease) {
        poller.sendDuePolls(
                followsRelease,
                proposer.getLiveRunCount(),
                pollId -> new Order.Poll(
                        epoch,
                        pollId,
                        window.getCommitted().tick(),
                        window.getCompleted().tick(),
                        proposer.getRun().artifacts().sealedTick(),
                        verification.createOrder(graphChecks),
                        isBarrierAwaitingCommit()));
    }

    private boolean isBarrierAwaitingCommit() {
        return gate.isWindowFull() || window.getCompleted().tick() == spec.finalTick() || artifactWriter.awaitsSeal();
    }

    private void checkStatus(Report.Status status) {
        hasNewStatus = true;
        trace.recordReplays(status, window.getCommitted());
        WorkerReports worker = poller.getWorker(status.sender().workerName());
        status.replicas()
                .forEach(replica -> barrier.checkPosition(worker.getName(), replica.shard(), replica.durable()));
        status.fault()
                .filter(fault -> !fault.kind().isAmbiguous()
                        || spec.getPolicy().checksDeterminism()
                        || concernsCommittedHistory(worker, fault))
                .ifPresent(fault -> graphChecks.diagnoseFault(
                        fault,
                        worker.getName().equals(getPrimaryName(fault)),
                        () -> reportFault(fault, worker.getName())));
        graphChecks.handleStatus();
    }

    /** A former primary may hold its own version of a tick that others have committed. That replica gets replaced. */
    private boolean concernsCommittedHistory(WorkerReports worker, Report.Fault fault) {
        Report.ReplicaStatus replica = worker.findReplica(fault.shard());
        return replica == null
                || fault.tick() > window.getRequired().tick()
                || window.contains(fault.shard(), replica.durable());
    }

    private String getPrimaryName(Report.Fault fault) {
        return fault.shard() < 0 ? "" : placements.getPlacement().getPrimaryName(fault.shard());
    }

    private void reportFault(Report.Fault fault, String workerName) {
        String primaryName = getPrimaryName(fault);
        List<NodeIdentity> executors = Stream.of(workerName, primaryName)
                .distinct()
                .takeWhile(poller::containsWorker)
                .map(name -> poller.getWorker(name).getIdentity())
                .toList();
        faults.reportFault(
                fault,
                primaryName.isEmpty() || primaryName.equals(workerName)
                        ? workerName
                        : workerName + " and " + primaryName,
                executors);
    }

    private void startPrimaryReplay(int shard, Runnable onDone) {
        var shards = new BitSet();
        shards.set(shard);
        jobs.startJob(new Job.Replay(), window.getRequired(), shards, _ -> onDone.run());
    }

    private void requestPlan(boolean blocksRun) {
        phase = blocksRun && phase == RunPhase.OPERATIONAL ? RunPhase.BLOCKED : phase;
        // The barrier waits for a suspect worker, and the replays of its takeover start with the plan.
        plans.requestPlan(detector.hasSuspect());
    }

    private Optional<PlacementDriver.Request> createPlanRequest() {
        boolean mayBalance = !gate.isLogBound() && window.getCompleted().tick() < spec.finalTick();
        return getPhase() == RunPhase.FAULTED
                ? Optional.empty()
                : placements.createRequest(auditor.getAudit(), mayBalance, tickTimes.computeNormalNanos());
    }

    private void applyPlan(PlacementDriver.Round round, long loopNanos) {
        long startNanos = scope.getNanos();
        placements.applyRound(round);
        phase = round.plan().isOperational() && !stalls.blocksCommits() ? RunPhase.OPERATIONAL : RunPhase.BLOCKED;
        verification.handlePlacement(round.view(), round.plan().placement());
        Routing routing = placements.createRouting();
        barrier.setRouting(routing);
        jobs.setRouting(routing);
        updateReleaseGate(round.view());
        gate.setLastTick(evacuationPacer.computeLastTick(
                round.view(), round.plan().placement(), window.getCompleted().tick()));
        gate.setExecutedTick(round.view().findLastExecutedTick(round.plan().placement()));
        if (mayAdvance() && !spec.getPolicy().verifiesEveryTick()) {
            auditor.advanceAudit(
                    round.view(),
                    round.plan().placement(),
                    window.getCommitted().tick() == spec.finalTick());
        }
        trace.recordPlan(round.view(), round.plan().placement(), loopNanos + scope.getNanos() - startNanos);
        releaseTicks();
    }

    private void updateReleaseGate(ClusterView view) {
        gate.setHeadrooms(poller.getWorkers().stream()
                .filter(worker -> detector.getHealth(worker.getName()).isHealthy()
                        && !worker.getReplicas().isEmpty())
                .mapToLong(worker -> worker.getStatus().orElseThrow().logHeadroomBytes()));
        gate.setFreeDiskSpace(view.getWorkers().stream()
                .filter(worker ->
                        worker.health().isHealthy() && !worker.replicas().isEmpty())
                .mapToLong(worker -> worker.resources().freeDiskBytes()));
        artifactWriter.setFreeDiskBytes(gate.getFreeDiskBytesPerCopy());
        view.getWorkers().stream()
                .filter(worker ->
                        worker.health().isAvailable() && !worker.replicas().isEmpty())
                .mapToLong(worker -> worker.resources().heapBytes())
                .min()
                .ifPresent(artifactWriter::setHeapBytes);
    }

    private final class MemberReports implements VerificationTracker.Reports {
        @Override
        public List<CommitRule.Confirmation> listConfirmations(int shard) {
            return RunCoordinator.this.listConfirmations(shard);
        }

        @Override
        public boolean defersReplay(int shard) {
            String primaryName = placements.getPlacement().getPrimaryName(shard);
            Report.ReplicaStatus replica =
                    primaryName.isEmpty() ? null : poller.getWorker(primaryName).findReplica(shard);
            return replica != null && replica.defersReplay();
        }
    }

    private final class BarrierHost implements Barrier.Host {
        @Override
        public int getLastTick(String workerName, int shard) {
            return poller.getWorker(workerName).getLastTick(shard);
        }

        @Override
        public void handleCompletedTick(TickMeasurement measurement) {
            tickTimes.recordTick(measurement.tick());
            trace.recordTick(measurement);
            artifactWriter.handleCompletedTick(measurement);
            if (placements.recordTick(measurement)) {
                requestPlan(true);
            }
        }

        @Override
        public void handleLimit(int tick, GlobalsLimitException cause) {
            proposer.failRun(tick, cause.getMessage());
        }

        @Override
        public void handleMismatch(int shard, int tick, String workerName, String observation) {
            Report.Fault fault = Report.Fault.createDifference(shard, tick, observation);
            if (shard < 0 && spec.getPolicy().attributesDifferencesToMachines()) {
                hasWrongTotals = true;
                scope.schedule(
                        STANDBY_REPORT_TIMEOUT_NANOS,
                        () -> graphChecks.diagnoseFault(fault, false, () -> reportFault(fault, workerName)));
            } else {
                reportFault(fault, workerName);
            }
        }
    }
}
