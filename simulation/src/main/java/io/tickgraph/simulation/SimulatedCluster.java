package io.tickgraph.simulation;

import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.protocol.Node;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.coordinator.Coordinator;
import io.tickgraph.protocol.coordinator.CoordinatorSettings;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.worker.Worker;
import io.tickgraph.protocol.worker.WorkerSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** The production workers and coordinators, on a simulated clock, network, disk and commit log. */
final class SimulatedCluster implements AutoCloseable {
    static final long CLUSTER_ID = 7;
    static final long AMPLE_MEMORY_BYTES = 1L << 40;

    final World world;
    final Workload workload;
    final List<Host> coordinators = new ArrayList<>();
    final List<Host> workers = new ArrayList<>();
    final SimulatedNetwork network;
    final SimulatedCommitLog commitLog;
    final PromiseChecker checker;
    final Set<Integer> selfAuditedShards = new TreeSet<>();

    /** For each run, the tick of the latest request to store a shard's snapshot. */
    final Map<Long, Integer> lastSnapshotTickByRun = new HashMap<>();

    final Map<String, String> lastExecutorErrorByWorker = new HashMap<>();

    WorkerListener workerListener = (_, _, _) -> {};
    int minRelayWorkerCount;

    int residentRunCount = CoordinatorSettings.DEFAULT_RESIDENT_RUN_COUNT;
    long residentValueBytes = CoordinatorSettings.DEFAULT_RESIDENT_VALUE_BYTES;
    long checkpointBytesPerSecond = WorkerSettings.DEFAULT_CHECKPOINT_BYTES_PER_SECOND;

    private final Set<String> replayingWorkerNames = new TreeSet<>();
    private final Map<String, Host> hosts = new TreeMap<>();
    private final UpgradedEngine upgradedEngine = new UpgradedEngine(new ShardedEngine());
    final TrackingEngine engine;

    /** Called for each start of a worker, before its first event. */
    interface WorkerListener {
        void handleWorker(Host host, SimulatedProcess process, Worker worker);
    }

    SimulatedCluster(World world, Workload workload) {
        this.world = world;
        this.workload = workload;
        minRelayWorkerCount = world.drawChance(0.7) ? 3 : WorkerSettings.DEFAULT_MIN_RELAY_WORKER_COUNT;
        engine = new TrackingEngine(upgradedEngine, world.nativeResources);
        var durability = new DurabilityOracle(world);
        network = new SimulatedNetwork(world, hosts, (host, message) -> {
            if (message instanceof Report.Status status) {
                durability.checkStatus(host, status);
                if (status.replicas().stream().anyMatch(replica -> replica.reproducedTick() >= 0)
                        && replayingWorkerNames.add(host.name)) {
                    world.recordPath("observed: local replay", host.name);
                }
                lastExecutorErrorByWorker.put(host.name, status.executorError());
            } else if (message instanceof Order.Descriptor descriptor) {
                durability.recordDescriptor(descriptor);
            } else if (message instanceof PeerMessage.Bundle bundle
                    && bundle.relayVersion() == Order.Release.NO_RELAY) {
                world.recordPath("observed: frames relayed", host.name);
            } else if (message instanceof Order.JobRequest request && request.job() instanceof Job.Replay) {
                world.recordPath("observed: primary audits itself", request.shards());
                selfAuditedShards.addAll(request.shards());
            } else if (message instanceof Order.JobRequest request && request.job() instanceof Job.StoreSnapshot) {
                lastSnapshotTickByRun.put(
                        request.run().runId(), request.positionTicks().getFirst());
            } else if (message instanceof PeerMessage.RejectCursor) {
                world.recordPath("recovery: forked replica rejected", message);
            }
        });
        checker = new PromiseChecker(world, workload, durability, engine);
        commitLog = new SimulatedCommitLog(world, network, coordinators, checker);
        for (int index = 0; index < 4; index++) {
            addHost(
                    coordinators,
                    "coordinator-" + index,
                    "coordinator-machine-" + index,
                    (host, process) -> new Coordinator(
                            process,
                            host.disk,
                            engine,
                            commitLog.createView(process),
                            new CoordinatorSettings(
                                    process.identity,
                                    listCoordinatorAddresses(),
                                    coordinators.size(),
                                    0,
                                    residentRunCount,
                                    residentValueBytes)));
        }
    }

    /** Adds machines with one worker and ample memory each, which are not started. */
    void addMachines(int machineCount) {
        for (int machine = 0; machine < machineCount; machine++) {
            addWorker("machine-" + machine, AMPLE_MEMORY_BYTES);
        }
    }

    /** Like {@link #addMachines}, with compute tasks that are far shorter than the transit of a message. */
    void addFastMachines(int machineCount, int rackCount) {
        addMachines(machineCount);
        for (int index = 0; index < machineCount; index++) {
            workers.get(index).computeSlowness = 0.002;
            workers.get(index).rack = "rack-" + index % rackCount;
        }
    }

    /** Makes the executors' time a small part of a tick, as in a cluster of hundreds of machines. */
    void slowDownBarrier() {
        network.nanosPerBatchByte = 1_000_000;
        workers.forEach(worker -> worker.computeSlowness = 0.02);
    }

    /** Gives a queued run a larger pool than the size of its graph would. */
    void admitOnAllWorkers(long runId) {
        commitLog.applyDirectly(new Command.AdmitRun(
                runId,
                workers.stream()
                        .filter(host -> host.process != null)
                        .map(host -> host.name)
                        .toList()));
    }

    /** Adds a worker, which is not started. */
    Host addWorker(String machine, long memoryBytes) {
        return addHost(workers, "worker-" + workers.size(), machine, (host, process) -> {
            var worker = new Worker(
                    process,
                    host.disk,
                    engine.bindToMachine(machine),
                    new WorkerSettings(
                            process.identity,
                            CLUSTER_ID,
                            listCoordinatorAddresses(),
                            2,
                            memoryBytes,
                            memoryBytes,
                            host.heapBytes,
                            checkpointBytesPerSecond,
                            minRelayWorkerCount,
                            true));
            workerListener.handleWorker(host, process, worker);
            return worker;
        });
    }

    /** Kills all processes, and installs a release with the next format version. Returns the hosts that were running. */
    List<Host> installUpgrade() {
        List<Host> runningHosts =
                getHosts().stream().filter(host -> host.process != null).toList();
        runningHosts.forEach(Host::kill);
        upgradedEngine.upgradeCount++;
        world.recordPath("fault: upgrade", upgradedEngine.upgradeCount);
        commitLog.applyDirectly(
                new Command.FromVersion(commitLog.getState().formatVersion() + 1, new Command.Batch(List.of())));
        return runningHosts;
    }

    List<Host> getHosts() {
        return List.copyOf(hosts.values());
    }

    /** Runs {@code action} on the event loop of a random coordinator, if that one is alive. */
    void callCoordinator(Consumer<ClusterService> action) {
        SimulatedProcess process = world.drawElement(coordinators).process;
        if (process != null) {
            process.deliverEvent(() -> action.accept((ClusterService) process.node));
        }
    }

    private List<String> listCoordinatorAddresses() {
        return coordinators.stream().map(host -> host.name).toList();
    }

    private Host addHost(
            List<Host> group, String name, String machine, BiFunction<Host, SimulatedProcess, Node> nodeFactory) {
        var added = new Host(
                world,
                name,
                machine,
                host -> new SimulatedProcess(world, network, host, process -> nodeFactory.apply(host, process)));
        group.add(added);
        hosts.put(name, added);
        return added;
    }

    /** Frees the native memory that killed processes left behind. */
    @Override
    public void close() {
        List.copyOf(world.nativeResources).reversed().forEach(Runnable::run);
    }
}
