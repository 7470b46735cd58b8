package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.PlacementTiming;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.admission.AdmissionPlanner;
import io.tickgraph.protocol.directory.WorkerSelector;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.run.health.FailureDetector;
import io.tickgraph.protocol.run.health.WorkerPoller;
import io.tickgraph.protocol.run.health.WorkerReports;
import io.tickgraph.protocol.run.placement.LoadEstimate;
import io.tickgraph.protocol.run.placement.Planner;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides which of the cluster's workers the run polls and uses. */
final class WorkerPool {
    private static final long RESERVE_RETENTION_NANOS = 10 * SECOND_NANOS;
    private static final int RESERVES_PER_ROUND = 32;

    /** Pools do not shrink, so a burst of work must not enlarge one. */
    private static final long MIN_MEASURED_NANOS = 15 * SECOND_NANOS;

    /** With two thirds of the useful machines, a tick takes only 8% longer. */
    private static final double MIN_GROWTH_FACTOR = 1.5;

    private final RunServices services;
    private final RunUpdateProposer proposer;
    private final WorkerPoller poller;
    private final FailureDetector detector;
    private final PlacementTiming timing;
    private final GraphRecord graph;
    private final Set<String> poolNames;
    private final long startNanos;
    private long lastShortageNanos;

    WorkerPool(RunServices services, RunUpdateProposer proposer, WorkerPoller poller, FailureDetector detector) {
        this.services = services;
        this.proposer = proposer;
        this.poller = poller;
        this.detector = detector;
        timing = services.environment().getSettings().placement();
        graph = getGraph(proposer.getRun());
        Activity activity = proposer.getRun().activity();
        poolNames = new TreeSet<>(activity.workerNames());
        startNanos = services.environment().getNanos();
        lastShortageNanos = startNanos;
        pollRecordedWorkers();
    }

    /** Polls the workers of the recorded layout, as far as they have sent this coordinator a heartbeat. */
    private void pollRecordedWorkers() {
        proposer.getRun().activity().shards().forEach(shard -> shard.replicas().forEach(poller::addWorker));
        poolNames.forEach(poller::addWorker);
    }

    Set<String> getNames() {
        return Collections.unmodifiableSet(poolNames);
    }

    /** Counts only machines that are live at the same time, since a new one may be the replacement of an absent one. */
    int countLiveMachines() {
        return (int) poolNames.stream()
                .flatMap(name -> services.directory().findWorker(name).stream())
                .filter(WorkerView::isLive)
                .map(worker -> worker.identity().machine())
                .distinct()
                .limit(Submission.FULL_REPLICA_COUNT)
                .count();
    }

    /** Polls the workers that have appeared since the last call, and returns whether the first plan should wait for more. */
    boolean awaitsWorkers() {
        pollRecordedWorkers();
        long nowNanos = services.environment().getNanos();
        return nowNanos - startNanos < timing.getMaxDiscoveryNanos()
                && (awaitsFirstStatuses(nowNanos) || awaitsRestartingHolders(nowNanos));
    }

    /**
     * After a restart of the whole cluster, a plan for the first workers would make them replay and copy all shards, although
     * no tick can be committed before further holders are back.
     */
    private boolean awaitsRestartingHolders(long nowNanos) {
        List<String> availableNames = poller.getWorkers().stream()
                .map(WorkerReports::getName)
                .filter(name -> detector.getHealth(name).isAvailable())
                .toList();
        long nanosSinceArrival = availableNames.stream()
                .mapToLong(name -> nowNanos - detector.getHealth(name).availabilityChangeNanos())
                .reduce(nowNanos - startNanos, Math::min);
        return nanosSinceArrival < timing.discoveryNanos()
                && findWorkersWithExecutors().findAny().isEmpty()
                && !listShardsWithoutHolders(availableNames::contains).isEmpty();
    }

    /** Returns the shards of which too few recorded holders send heartbeats for a commit. */
    List<Integer> listShardsWithoutLiveHolders() {
        return listShardsWithoutHolders(name ->
                services.directory().findWorker(name).filter(WorkerView::isLive).isPresent());
    }

    private List<Integer> listShardsWithoutHolders(Predicate<String> isCounted) {
        RunRecord run = proposer.getRun();
        return IntStream.range(0, run.activity().shards().size())
                .filter(shard -> {
                    List<String> names = run.activity().shards().get(shard).replicas();
                    return names.stream().filter(isCounted).count()
                            < Math.min(names.size(), run.submission().getRequiredCopyCount());
                })
                .boxed()
                .toList();
    }

    /** Returns whether to wait for workers that have sent heartbeats but not answered a poll. */
    private boolean awaitsFirstStatuses(long nowNanos) {
        List<WorkerReports> workers = poller.getWorkers();
        long silentCount = workers.stream()
                .filter(worker -> worker.getStatus().isEmpty()
                        && services.directory()
                                .findWorker(worker.getName())
                                .orElseThrow()
                                .isLive())
                .count();
        if (silentCount == 0) {
            return false;
        }
        if (!proposer.getRun().activity().shards().isEmpty() && 4 * silentCount <= workers.size()) {
            // Only the coordinator has changed.
            return nowNanos - startNanos < detector.getTimeoutNanos();
        }
        // Restarted workers answer one by one, once they have read their logs. The first must not get all shards.
        return workers.stream()
                .anyMatch(worker ->
                        nowNanos - detector.getHealth(worker.getName()).availabilityChangeNanos()
                                < timing.discoveryNanos());
    }

    /**
     * Replaces expired workers, takes on new machines, and polls further workers while the pool does not suffice.
     *
     * @param hasBlockedPrimary whether a primary must leave its worker, and no polled worker can take it
     */
    void adjustPool(Planner.Plan plan, boolean hasBlockedPrimary) {
        boolean hasShortage = hasBlockedPrimary || !plan.shortages().isEmpty();
        long nowNanos = services.environment().getNanos();
        poolNames.removeIf(name -> isExpired(name, nowNanos));
        poolNames.forEach(poller::addWorker);
        int usefulCount = Math.max(
                WorkerSelector.getUsefulMachineCount(graph),
                2 * proposer.getRun().getSpec().countHeavyShards());
        // The machine of a worker that has sent this coordinator no heartbeat is unknown, and must not count twice.
        if ((poolNames.size() < usefulCount || WorkerSelector.lacksRack(services.directory(), poolNames))
                && poolNames.stream().allMatch(poller::containsWorker)) {
            extendPool();
            poolNames.forEach(poller::addWorker);
        }
        if (hasShortage || plan.isUnderReplicated()) {
            lastShortageNanos = nowNanos;
            // Any worker may have a missing replica, memory or disk, but only a further machine adds a copy.
            Set<String> excludedMachines = poller.getWorkers().stream()
                    .filter(worker ->
                            !hasShortage && detector.getHealth(worker.getName()).isHealthy())
                    .map(worker -> worker.getIdentity().machine())
                    .collect(Collectors.toSet());
            createSelector()
                    .selectWorkers(
                            graph,
                            worker -> !poller.containsWorker(worker.name())
                                    && !excludedMachines.contains(worker.machine()),
                            RESERVES_PER_ROUND)
                    .forEach(poller::addWorker);
            // A drained worker may have the missing replica. Its drain waits until the run knows that.
            findWorkers(_ -> true).filter(services.directory()::isDrained).forEach(poller::addWorker);
        } else if (nowNanos - lastShortageNanos > RESERVE_RETENTION_NANOS) {
            poller.getWorkers().stream()
                    .filter(worker -> !poolNames.contains(worker.getName())
                            && worker.getReplicas().isEmpty())
                    .map(WorkerReports::getName)
                    .filter(name -> plan.placement().shards().stream()
                            .allMatch(
                                    assignment -> assignment.findMemberOn(name).isEmpty()))
                    .forEach(poller::removeWorker);
        }
        // A worker keeps the executors of an earlier epoch until it gets a placement, even if no recorded layout names
        // it.
        findWorkersWithExecutors().filter(name -> !poller.containsWorker(name)).forEach(poller::addWorker);
    }

    /**
     * Adds idle machines if the measured ticks are heavier than the graph's size predicted. The runs in the queue come first,
     * since a machine gains them more.
     */
    void growPool(LoadEstimate load) {
        int usefulCount = WorkerSelector.getUsefulMachineCount(
                graph, Arrays.stream(load.shardNanos()).sum());
        if (load.measuredNanos() >= MIN_MEASURED_NANOS
                && usefulCount > MIN_GROWTH_FACTOR * poolNames.size()
                && poolNames.stream().allMatch(poller::containsWorker)
                && !AdmissionPlanner.hasWaitingRuns(proposer.getCluster())
                && isOldestRun()) {
            addWorkers(createSelector().selectIdleWorkers(graph, poolNames, usefulCount - poolNames.size()));
        }
    }

    /** Two runs that grow at once would take the same machines. */
    private boolean isOldestRun() {
        return proposer.getCluster().getLiveRuns().stream()
                .noneMatch(run -> run.id() < proposer.getRun().id()
                        && !run.lifecycle().phase().isTerminal());
    }

    private Stream<String> findWorkersWithExecutors() {
        return findWorkers(usage -> usage.memoryBytes() > 0);
    }

    /** Returns the live workers that have files or executors of the run, and whose use of them satisfies {@code condition}. */
    private Stream<String> findWorkers(Predicate<WorkerCapacity.RunUsage> condition) {
        long runId = proposer.getRun().id();
        return services.directory().getWorkerViews().stream()
                .filter(worker -> worker.isLive()
                        && worker.capacity().runs().stream()
                                .anyMatch(usage -> usage.runId() == runId && condition.test(usage)))
                .map(worker -> worker.identity().name());
    }

    private boolean isExpired(String name, long nowNanos) {
        return services.directory().isDrained(name)
                || (poller.containsWorker(name)
                        ? detector.getHealth(name).isAbsentFor(timing.expiryNanos(), nowNanos)
                        : nowNanos - startNanos > timing.expiryNanos());
    }

    /** Repeats the choices of the older runs first, so that several runs do not take the same idle machine. */
    private void extendPool() {
        WorkerSelector selector = createSelector();
        for (RunRecord run : proposer.getCluster().getLiveRuns()) {
            if (run.id() < proposer.getRun().id()) {
                selector.extendPool(run, getGraph(run), run.activity().workerNames());
            }
        }
        addWorkers(selector.extendPool(proposer.getRun(), graph, poolNames));
    }

    private void addWorkers(List<String> addedNames) {
        if (!addedNames.isEmpty()) {
            int maxCount = AdmissionPlanner.limitMachineCount(
                    proposer.getCluster(),
                    services.directory().getUsableWorkers(),
                    proposer.getRun(),
                    poolNames.size() + addedNames.size());
            poolNames.addAll(addedNames.subList(0, Math.max(0, maxCount - poolNames.size())));
        }
    }

    private GraphRecord getGraph(RunRecord run) {
        return proposer.getCluster().findGraph(run.getSpec().graphId()).orElseThrow();
    }

    private WorkerSelector createSelector() {
        return new WorkerSelector(services.directory(), services.blobs(), proposer.getCluster());
    }
}
