package io.tickgraph.protocol.run;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.run.health.FailureDetector;
import io.tickgraph.protocol.run.health.WorkerPoller;
import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.EvacuationMonitor;
import io.tickgraph.protocol.run.placement.HeapShortage;
import io.tickgraph.protocol.run.placement.LoadMonitor;
import io.tickgraph.protocol.run.placement.MigrationPolicy;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.Planner;
import io.tickgraph.protocol.run.placement.ReserveRule;
import io.tickgraph.protocol.run.placement.RotationRule;
import io.tickgraph.protocol.run.placement.ShardSize;
import io.tickgraph.protocol.run.placement.StandbyMonitor;
import io.tickgraph.protocol.run.tick.Routing;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.run.tick.TickMeasurement;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Stall;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Supplier;

/** Gives the {@link Planner} its inputs, and carries out each plan. */
final class PlacementDriver {
    private final Environment environment;
    private final RunServices services;
    private final RunUpdateProposer proposer;
    private final TickWindow window;
    private final WorkerPoller poller;
    private final FailureDetector detector;
    private final ClusterObserver observer;
    private final WorkerPool pool;
    private final LoadMonitor loads;
    private final UsageMonitor usages;
    private final PlacementPublisher publisher;
    private final ActivityRecorder activity;
    private final StallMonitor stalls;
    private final StrandedPrimaries strandedPrimaries = new StrandedPrimaries();
    private final EvacuationMonitor evacuations = new EvacuationMonitor();
    private final StandbyMonitor standbys = new StandbyMonitor();
    private Optional<Round> lastRound = Optional.empty();
    private long nextMaintenanceNanos;
    private long nextExhaustiveNanos;
    private long nextLayoutNanos;

    /** The immutable inputs of a plan. */
    record Request(ClusterView view, Placement previous, Planner.Options options, ReserveRule.Usage usage) {
        /** May run on any thread. */
        Round computeRound() {
            Planner.Plan plan = ReserveRule.planWithReserves(view, previous, options, usage);
            return new Round(
                    view,
                    options.isMaintenanceDue() ? RotationRule.rotateStandbys(view, plan, usage.tickNanos()) : plan);
        }
    }

    /** A plan, and the view from which it was derived. */
    record Round(ClusterView view, Planner.Plan plan) {}

    PlacementDriver(
            RunServices services,
            Order.Descriptor descriptor,
            RunUpdateProposer proposer,
            TickWindow window,
            WorkerPoller poller,
            FailureDetector detector,
            StallMonitor stalls) {
        this.services = services;
        this.proposer = proposer;
        this.window = window;
        this.poller = poller;
        this.detector = detector;
        this.stalls = stalls;
        environment = services.environment();
        nextMaintenanceNanos = environment.getNanos();
        nextExhaustiveNanos = nextMaintenanceNanos;
        nextLayoutNanos = nextMaintenanceNanos;
        observer = new ClusterObserver(services, descriptor, window, poller, detector);
        pool = new WorkerPool(services, proposer, poller, detector);
        loads = new LoadMonitor(ShardSize.listSizes(descriptor.spec(), descriptor.graph()), environment.getNanos());
        publisher = new PlacementPublisher(
                environment, descriptor.run(), descriptor.spec().getShardCount());
        usages = new UsageMonitor(services.directory(), descriptor.run().runId());
        activity = new ActivityRecorder(proposer);
    }

    Placement getPlacement() {
        return publisher.getPlacement();
    }

    Routing createRouting() {
        return publisher.createRouting(this::isAvailable);
    }

    /** Returns whether a worker's primaries have outgrown its heap, so that a plan must precede the next release. */
    boolean recordTick(TickMeasurement measurement) {
        loads.recordTick(measurement);
        return measurement.arrivals().stream()
                .anyMatch(arrival -> lastRound
                        .map(round -> round.view().workersByName().get(arrival.getWorkerName()))
                        .filter(worker -> LoadMonitor.estimateHeapBytes(arrival.report())
                                > worker.resources().heapBytes())
                        .isPresent());
    }

    void forgetSpeed(String workerName) {
        loads.forgetSpeed(workerName);
        standbys.forgetSpeed(workerName);
    }

    /** Returns the inputs of the next plan, unless the workers have yet to say what they hold. */
    Optional<Request> createRequest(Optional<Planner.Audit> audit, boolean mayBalance, long tickNanos) {
        if (lastRound.isEmpty() && pool.awaitsWorkers()) {
            stalls.recordAbsentHolders(pool.listShardsWithoutLiveHolders());
            return Optional.empty();
        }
        boolean wasStalled =
                lastRound.filter(round -> !round.plan().shortages().isEmpty()).isPresent();
        detector.checkImpairments(
                poller.getWorkers(),
                pool.getNames(),
                services.directory().getDrainedNames(),
                wasStalled,
                !wasStalled
                        && lastRound
                                .filter(round -> round.view().hasRebuildingPrimary(getPlacement()))
                                .isPresent());
        long nowNanos = environment.getNanos();
        RunRecord run = proposer.getRun();
        boolean isMaintenanceDue = nowNanos - nextMaintenanceNanos >= 0;
        boolean isExhaustive = (isMaintenanceDue && nowNanos - nextExhaustiveNanos >= 0)
                || lastRound.filter(round -> round.plan().isOperational()).isEmpty();
        if (isExhaustive) {
            nextExhaustiveNanos =
                    nowNanos + environment.getSettings().placement().exhaustiveIntervalNanos();
        }
        if (isExhaustive && isMaintenanceDue) {
            observer.refreshTopologyHolders();
        }
        if (isMaintenanceDue) {
            usages.updateUsage(proposer.getCluster(), tickNanos, nowNanos);
        }
        boolean hasNewLoads = isMaintenanceDue
                && loads.updateEstimate(
                        name -> observer.getResources(name, run.id()).coreCount(), nowNanos);
        poller.getWorkers().stream()
                .filter(worker -> isAvailable(worker.getName()))
                .forEach(worker -> worker.getReplicas().forEach(loads::recordRefusedSignals));
        ClusterView view = observer.createView(
                run,
                pool.getNames(),
                loads.getEstimate().withSlowStandbys(standbys.getSlowWorkerNames()),
                publisher.getVersion() + 1);
        return Optional.of(new Request(
                view,
                lastRound.isEmpty() ? Planner.adoptReplicas(view, activity::getInheritedPrimaryName) : getPlacement(),
                new Planner.Options(
                        audit,
                        isExhaustive,
                        isMaintenanceDue,
                        Optional.of(MigrationPolicy.DEFAULT).filter(_ -> hasNewLoads && mayBalance)),
                usages.getUsage()));
    }

    /** Publishes the plan. Since its request, no other may have been published and no commit proposed. */
    void applyRound(Round round) {
        lastRound = Optional.of(round);
        ClusterView view = round.view();
        Planner.Plan plan = round.plan();
        Placement previous = getPlacement();
        long nowNanos = view.nowNanos();

        if (view.isRestarting(plan.placement())) {
            detector.renewLoadingTimeout();
        }
        Optional<Stall> storageStall = strandedPrimaries.findStall();
        boolean isPauseDue = plan.shortages().isEmpty() ? storageStall.isPresent() : stalls.hasStallDelayElapsed();
        // Avoiding a machine after a model exception is only a preference, so the run tries it instead of pausing.
        if (isPauseDue && detector.stopAvoidingThrowingMachine()) {
            stalls.restartStallDelay();
        }
        stalls.recordShortages(
                plan.shortages(),
                storageStall,
                () -> HeapShortage.describeShortage(view).orElse(""));
        publisher.publishPlacement(plan.placement(), poller.getWorkers(), this::isAvailable, window.getCommitted());

        detector.setPrimaryNames(plan.placement().findPrimaryNames());
        if (activity.recordPromotions(
                view, previous, plan, window.getCompleted().tick())) {
            nextLayoutNanos = nowNanos;
        }
        if (nowNanos - nextMaintenanceNanos >= 0) {
            nextMaintenanceNanos = nowNanos + view.timing().maintenanceIntervalNanos();
            pool.growPool(view.load());
            pool.adjustPool(
                    plan,
                    strandedPrimaries.hasStrandedPrimary() || EvacuationMonitor.lacksTarget(view, plan.placement()));
            if (view.requirements().policy().allowsDeferral()) {
                standbys.recordPlacement(view, plan.placement(), window.computeMeanTickNanos());
            }
        }
    }

    /** Returns whether the change raises the replica count, which a commit in the same update would not meet. */
    boolean recordLayoutIfDue(Supplier<BitSet> pendingShards, long waitNanos) {
        if (lastRound.isEmpty() || environment.getNanos() - nextLayoutNanos < 0) {
            return false;
        }
        ClusterView view = lastRound.get().view();
        nextLayoutNanos = environment.getNanos() + view.timing().maintenanceIntervalNanos();
        BitSet shards = pendingShards.get();
        Lifecycle lifecycle = proposer.getRun().lifecycle();
        strandedPrimaries.recordPlacement(
                view,
                getPlacement(),
                window.getCompleted().tick(),
                shards.isEmpty()
                        && lastRound.get().plan().isOperational()
                        && (lifecycle.acceptsCommits() || lifecycle.phase().isTerminal()));
        String waitReason = ActivityRecorder.describeWait(
                view, getPlacement(), window.getCompleted().tick() + 1, shards, waitNanos);
        if (!waitReason.isEmpty()) {
            waitReason += poller.getWorkers().stream()
                    .filter(worker -> isAvailable(worker.getName())
                            && !worker.getExecutorError().isEmpty())
                    .findFirst()
                    .map(worker -> " On " + worker.getName() + ": " + worker.getExecutorError())
                    .orElse("");
        }
        return activity.recordLayout(
                view, getPlacement(), pool, waitReason, evacuations.awaitsMemory(view, getPlacement()));
    }

    private boolean isAvailable(String workerName) {
        return poller.containsWorker(workerName)
                && detector.getHealth(workerName).isAvailable();
    }
}
