package io.tickgraph.protocol.directory;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LiveNodes;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.worker.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A coordinator's soft state about the other processes, built from their heartbeats. */
public final class NodeDirectory implements LiveNodes {
    public static final long COORDINATOR_TIMEOUT_NANOS = 700 * MILLISECOND_NANOS;

    private static final int TIMEOUT_HEARTBEAT_COUNT = 4;
    private static final int WORKERS_PER_INTERVAL_STEP = 512;
    private static final int MAX_INTERVAL_STEP_COUNT = 4;

    private final Environment environment;
    private final NodeIdentity self;
    private final Map<String, Received<ClusterMessage.WorkerHeartbeat>> workers = new TreeMap<>();
    private final Map<String, Received<ClusterMessage.CoordinatorHeartbeat>> coordinators = new TreeMap<>();
    private final Map<String, Set<String>> workerNamesByMachine = new HashMap<>();
    private final Set<String> disconnectedAddresses = new HashSet<>();

    /** When the first heartbeat was ignored of each worker whose name another has. */
    private final Map<NodeIdentity, Long> conflictStartNanos = new HashMap<>();

    private List<String> drainedWorkerNames = List.of();

    private List<NodeIdentity> liveWorkers = List.of();

    /** Until this time, no worker in {@link #liveWorkers} can time out. */
    private long liveWorkersExpiryNanos;

    private record Received<T>(T heartbeat, long nanos) {}

    public NodeDirectory(Environment environment, NodeIdentity self) {
        this.environment = environment;
        this.self = self;
        liveWorkersExpiryNanos = environment.getNanos();
    }

    /** Returns false, and ignores {@code heartbeat}, while a live worker at another address has the sender's name. */
    public boolean handleHeartbeat(ClusterMessage.WorkerHeartbeat heartbeat) {
        NodeIdentity worker = heartbeat.worker();
        var owner = workers.get(worker.name());
        if (owner != null
                && isLive(owner)
                && !owner.heartbeat().worker().address().equals(worker.address())) {
            conflictStartNanos.putIfAbsent(worker, environment.getNanos());
            return false;
        }
        conflictStartNanos.remove(worker);
        var previous = workers.put(worker.name(), new Received<>(heartbeat, environment.getNanos()));
        if (previous == null
                || !previous.heartbeat().worker().equals(worker)
                || previous.heartbeat().intervalNanos() != heartbeat.intervalNanos()
                || !isLive(previous)) {
            workerNamesByMachine
                    .computeIfAbsent(worker.machine(), _ -> new TreeSet<>())
                    .add(worker.name());
            disconnectedAddresses.remove(worker.address());
            liveWorkersExpiryNanos = environment.getNanos();
        }
        return true;
    }

    /** Returns the worker with the name of {@code worker} that has kept sending heartbeats, so that it is no predecessor. */
    public Optional<NodeIdentity> findNameOwner(NodeIdentity worker) {
        Long startNanos = conflictStartNanos.get(worker);
        return Optional.ofNullable(workers.get(worker.name()))
                .filter(owner -> startNanos != null && owner.nanos() - startNanos > getTimeoutNanos(owner.heartbeat()))
                .map(owner -> owner.heartbeat().worker());
    }

    public void handleHeartbeat(ClusterMessage.CoordinatorHeartbeat heartbeat) {
        coordinators.put(heartbeat.coordinator().name(), new Received<>(heartbeat, environment.getNanos()));
        disconnectedAddresses.remove(heartbeat.coordinator().address());
    }

    /** Returns whether a live coordinator with the name of {@code coordinator} has a configured address, while it has none. */
    public boolean isReplaced(NodeIdentity coordinator, List<String> configuredAddresses) {
        return !configuredAddresses.contains(coordinator.address())
                && getCoordinators().stream()
                        .anyMatch(other -> other.name().equals(coordinator.name())
                                && configuredAddresses.contains(other.address()));
    }

    public void handleDisconnect(String address) {
        if (disconnectedAddresses.add(address)) {
            liveWorkersExpiryNanos = environment.getNanos();
        }
    }

    public void setDrainedWorkerNames(List<String> names) {
        drainedWorkerNames = names;
    }

    /** Returns the interval at which up to 2,048 workers send a coordinator at most 1,024 heartbeats per second. */
    public long getWorkerHeartbeatIntervalNanos() {
        return Worker.HEARTBEAT_INTERVAL_NANOS
                * Math.clamp(Math.ceilDiv(liveWorkers.size(), WORKERS_PER_INTERVAL_STEP), 1, MAX_INTERVAL_STEP_COUNT);
    }

    public Optional<WorkerView> findWorker(String name) {
        return Optional.ofNullable(workers.get(name)).map(this::createView);
    }

    /** Returns every worker that has ever sent a heartbeat, sorted by name. */
    public List<WorkerView> getWorkerViews() {
        return workers.values().stream().map(this::createView).toList();
    }

    /** Returns the live workers that may be given work. */
    public List<WorkerView> getUsableWorkers() {
        return getWorkerViews().stream()
                .filter(worker ->
                        worker.isLive() && !isDrained(worker.identity().name()))
                .toList();
    }

    /** Returns the memory that runs other than {@code runId} use on the live workers of {@code machine}. */
    public long getMemoryBytesOfOtherRuns(String machine, long runId) {
        return getCapacitiesOn(machine)
                .mapToLong(capacity -> capacity.getMemoryBytesOfOtherRuns(runId))
                .sum();
    }

    /** Returns the number of live workers of {@code machine} that hold a run. */
    public int countBusyWorkers(String machine) {
        return (int) getCapacitiesOn(machine)
                .filter(capacity -> !capacity.runs().isEmpty())
                .count();
    }

    /** Returns the capacities of the live workers of {@code machine}. */
    public Stream<WorkerCapacity> getCapacitiesOn(String machine) {
        return workerNamesByMachine.getOrDefault(machine, Set.of()).stream()
                .flatMap(name -> findWorker(name).stream())
                .filter(worker -> worker.isLive() && worker.identity().machine().equals(machine))
                .map(WorkerView::capacity);
    }

    /** Returns the last heartbeat of each live coordinator. */
    public List<ClusterMessage.CoordinatorHeartbeat> getCoordinatorHeartbeats() {
        return coordinators.values().stream()
                .filter(received -> received.heartbeat().coordinator().equals(self)
                        || isLive(received.heartbeat().coordinator(), received.nanos(), COORDINATOR_TIMEOUT_NANOS))
                .map(Received::heartbeat)
                .toList();
    }

    /** Returns the same instance for as long as the live workers stay the same. */
    @Override
    public List<NodeIdentity> getWorkers() {
        if (environment.getNanos() - liveWorkersExpiryNanos >= 0) {
            liveWorkersExpiryNanos = environment.getNanos() + SECOND_NANOS;
            var current = new ArrayList<NodeIdentity>();
            for (var received : workers.values()) {
                if (isLive(received)) {
                    current.add(received.heartbeat().worker());
                    liveWorkersExpiryNanos += Math.min(
                            0, received.nanos() + getTimeoutNanos(received.heartbeat()) - liveWorkersExpiryNanos);
                }
            }
            if (!current.equals(liveWorkers)) {
                liveWorkers = List.copyOf(current);
            }
        }
        return liveWorkers;
    }

    @Override
    public List<NodeIdentity> getCoordinators() {
        return getCoordinatorHeartbeats().stream()
                .map(ClusterMessage.CoordinatorHeartbeat::coordinator)
                .toList();
    }

    @Override
    public List<String> getDrainedNames() {
        return drainedWorkerNames;
    }

    public boolean isDrained(String workerName) {
        return drainedWorkerNames.contains(workerName);
    }

    private WorkerView createView(Received<ClusterMessage.WorkerHeartbeat> received) {
        NodeIdentity worker = received.heartbeat().worker();
        return new WorkerView(worker, isLive(received), received.heartbeat().capacity());
    }

    private static long getTimeoutNanos(ClusterMessage.WorkerHeartbeat heartbeat) {
        return TIMEOUT_HEARTBEAT_COUNT * heartbeat.intervalNanos();
    }

    private boolean isLive(Received<ClusterMessage.WorkerHeartbeat> received) {
        return isLive(received.heartbeat().worker(), received.nanos(), getTimeoutNanos(received.heartbeat()));
    }

    private boolean isLive(NodeIdentity node, long receivedNanos, long timeoutNanos) {
        return environment.getNanos() - receivedNanos < timeoutNanos && !disconnectedAddresses.contains(node.address());
    }
}
