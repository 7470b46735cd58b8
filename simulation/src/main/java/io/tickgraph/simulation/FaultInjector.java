package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.state.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Injects overlapping faults. Each seed enables a random subset of the kinds, so that rare combinations get their turn. */
final class FaultInjector {
    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private final World world;
    private final List<Kind> kinds = new ArrayList<>();
    private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
    private final Map<String, NavigableMap<String, Inode>> oldImages = new HashMap<>();
    private final double meanGapMillis;
    private boolean isStopped;

    private int remainingFlipCount = 12;

    private enum Kind {
        KILL,
        POWER_LOSS,
        ARMED_POWER_LOSS,
        MACHINE_POWER_LOSS,
        CLUSTER_POWER_LOSS,
        EMPTY_DISK,
        OLD_DISK,
        ALL_REPLICAS_DESTROYED,
        PAUSE,
        PARTITION,
        ONE_WAY_PARTITION,
        LINK_CUT,
        CONNECTION_RESET,
        UNRELIABLE_NETWORK,
        CLOCK_JUMP,
        FILE_DAMAGE,
        FULL_DISK,
        FAILED_FSYNC,
        SLOW_DISK,
        SLOW_CPU,
        CONGESTED_NETWORK,
        STATE_BIT_FLIP,
        MISCALCULATION,
        USER_PAUSE,
        DRAIN,
        SMALL_HEAP,
        BLOCKED_TASKS,
        EXECUTOR_START_FAILURE
    }

    FaultInjector(SimulatedCluster cluster, SimulatedClient client) {
        this.cluster = cluster;
        this.client = client;
        world = cluster.world;
        double enabledFraction = world.random.nextDouble(0.05, 0.8);
        kinds.add(world.drawElement(List.of(Kind.values())));
        Arrays.stream(Kind.values())
                .filter(_ -> world.drawChance(enabledFraction))
                .forEach(kinds::add);
        meanGapMillis = world.random.nextDouble(200, 2000);
    }

    void start() {
        world.queue.schedule(world.drawNanos(meanGapMillis / 100, meanGapMillis * 6), () -> {
            if (!isStopped) {
                injectFault();
                start();
            }
        });
    }

    /** Ends all faults and starts every process. */
    void stop() {
        isStopped = true;
        world.recordPath("faults stopped", "");
        pendingRepairs.forEach(Runnable::run);
        pendingRepairs.clear();
        cluster.getHosts().forEach(Host::start);
    }

    private void injectFault() {
        Kind kind = world.drawElement(kinds);
        Host host = world.drawChance(0.7) ? world.drawElement(cluster.workers) : drawCoordinator();
        long durationNanos = world.drawNanos(20, 12_000);
        world.recordPath("fault: " + kind, host.name + " for " + durationNanos / MILLISECOND_NANOS + " ms");
        Runnable repair = startFault(kind, host);
        pendingRepairs.add(repair);
        world.queue.schedule(durationNanos, () -> {
            if (pendingRepairs.remove(repair)) {
                repair.run();
            }
        });
    }

    private Host drawCoordinator() {
        Optional<String> owner = client.findRun()
                .flatMap(run -> run.ownership().coordinator())
                .map(NodeIdentity::name)
                .filter(_ -> world.drawChance(0.6));
        return cluster.coordinators.stream()
                .filter(host -> owner.equals(Optional.of(host.name)))
                .findFirst()
                .orElseGet(() -> world.drawElement(cluster.coordinators));
    }

    /** Returns the action that ends the fault. */
    private Runnable startFault(Kind kind, Host host) {
        SimulatedNetwork network = cluster.network;
        return switch (kind) {
            case KILL -> stopHosts(List.of(host), Host::kill);
            case POWER_LOSS -> stopHosts(List.of(host), Host::cutPower);
            case ARMED_POWER_LOSS ->
                enableFault(isOn -> {
                    host.disk.operationsUntilPowerLoss = isOn ? world.random.nextInt(1, 40) : 0;
                    host.start();
                });
            case MACHINE_POWER_LOSS ->
                stopHosts(
                        cluster.getHosts().stream()
                                .filter(other -> other.machine.equals(host.machine))
                                .toList(),
                        Host::cutPower);
            case CLUSTER_POWER_LOSS -> stopHosts(cluster.getHosts(), Host::cutPower);
            case EMPTY_DISK -> stopHosts(List.of(host), other -> replaceDisk(other, new TreeMap<>()));
            case OLD_DISK -> stopHosts(List.of(host), this::saveOrRestoreDisk);
            case ALL_REPLICAS_DESTROYED -> stopHosts(findReplicaHosts(), other -> replaceDisk(other, new TreeMap<>()));
            case PAUSE -> {
                Optional<SimulatedProcess> process = Optional.ofNullable(host.process);
                yield enableFault(isOn -> process.ifPresent(running -> running.setPaused(isOn)));
            }
            case PARTITION, ONE_WAY_PARTITION -> partitionNetwork(host, kind == Kind.PARTITION);
            case LINK_CUT ->
                network.cutRoutes(Stream.of(world.drawElement(cluster.workers))
                        .filter(other -> !other.equals(host))
                        .map(other -> new SimulatedNetwork.Route(host.name, other.name))
                        .toList());
            case CONNECTION_RESET -> enableFault(_ -> network.resetConnections(host.name));
            case UNRELIABLE_NETWORK ->
                enableFault(isOn -> {
                    network.lossProbability = isOn ? world.random.nextDouble(0.15) : 0;
                    network.duplicateProbability = isOn ? world.random.nextDouble(0.3) : 0;
                    network.delayProbability = isOn ? world.random.nextDouble(0.2) : 0;
                });
            case CLOCK_JUMP -> enableFault(_ -> host.wallClockOffsetMillis = world.random.nextInt());
            case FILE_DAMAGE -> stopHosts(List.of(host), this::damageFile);
            case FULL_DISK -> enableFault(isOn -> host.disk.isFull = isOn);
            case FAILED_FSYNC ->
                enableFault(isOn -> host.disk.syncFailureProbability = isOn ? world.random.nextDouble() : 0);
            case SLOW_DISK -> enableFault(isOn -> host.diskSlowness = isOn ? 500 : 1);
            case SLOW_CPU -> enableFault(isOn -> host.computeSlowness = isOn ? 8 : 1);
            case BLOCKED_TASKS -> blockTasks(host);
            case EXECUTOR_START_FAILURE -> enableFault(isOn -> host.cannotStartExecutors = isOn);
            case CONGESTED_NETWORK ->
                enableFault(isOn -> network.nanosPerBatchByte = isOn ? world.drawNanos(0.1, 10) : 0);
            case STATE_BIT_FLIP -> enableFault(_ -> flipStateBit());
            case MISCALCULATION -> enableFault(_ -> miscalculateTick());
            case SMALL_HEAP ->
                enableFault(isOn -> {
                    host.heapBytes = isOn ? world.random.nextLong(10_000) : SimulatedCluster.AMPLE_MEMORY_BYTES;
                    host.kill();
                    host.start();
                });
            case USER_PAUSE -> enableFault(isOn -> client.pausesRun = isOn);
            case DRAIN -> enableFault(isOn -> cluster.commitLog.applyDirectly(new Command.SetDrained(host.name, isOn)));
        };
    }

    /** Some compute tasks do not return until the repair, while the process still answers polls. */
    private Runnable blockTasks(Host host) {
        double probability = world.random.nextDouble(0.02, 0.5);
        host.blocksTask = () -> world.drawChance(probability);
        return () -> {
            host.blocksTask = () -> false;
            Optional.ofNullable(host.process).ifPresent(SimulatedProcess::unblockTasks);
        };
    }

    private static Runnable enableFault(Consumer<Boolean> setFault) {
        setFault.accept(true);
        return () -> setFault.accept(false);
    }

    private static Runnable stopHosts(List<Host> hosts, Consumer<Host> stop) {
        hosts.forEach(stop);
        return () -> hosts.forEach(Host::start);
    }

    private void replaceDisk(Host host, NavigableMap<String, Inode> image) {
        host.cutPower();
        host.disk.restoreImage(image);
        client.diskLosses.add(host);
    }

    private void saveOrRestoreDisk(Host host) {
        NavigableMap<String, Inode> image = oldImages.remove(host.name);
        if (image != null) {
            replaceDisk(host, image);
        }
        cluster.getHosts().forEach(other -> oldImages.computeIfAbsent(other.name, _ -> other.disk.createCrashImage()));
    }

    private void damageFile(Host host) {
        world.recordPath("fault: damaged file", host.disk.damageFile());
        client.diskLosses.add(host);
        if (world.random.nextBoolean()) {
            host.kill();
        } else {
            host.hasDamagedFiles = true;
            cluster.checker.damagedMachines.add(host.machine);
        }
    }

    private List<Host> findReplicaHosts() {
        List<String> names = client.findRun()
                .map(run -> run.activity().shards())
                .filter(shards -> !shards.isEmpty() && world.drawChance(0.3))
                .map(shards -> world.drawElement(shards).replicas())
                .orElse(List.of());
        return cluster.workers.stream()
                .filter(host -> names.contains(host.name))
                .toList();
    }

    private Runnable partitionNetwork(Host host, boolean isTwoWay) {
        double sideFraction = world.random.nextBoolean() ? 0 : 0.4;
        List<Host> side = cluster.getHosts().stream()
                .filter(other -> other.equals(host) || world.drawChance(sideFraction))
                .toList();
        boolean isOutbound = world.random.nextBoolean();
        var routes = new ArrayList<SimulatedNetwork.Route>();
        for (Host inside : side) {
            for (Host outside : cluster.getHosts()) {
                if (!side.contains(outside) && (isTwoWay || isOutbound)) {
                    routes.add(new SimulatedNetwork.Route(inside.name, outside.name));
                }
                if (!side.contains(outside) && (isTwoWay || !isOutbound)) {
                    routes.add(new SimulatedNetwork.Route(outside.name, inside.name));
                }
            }
        }
        return cluster.network.cutRoutes(routes);
    }

    /** Only {@code verify = "all"} promises to catch this before its commit, and a recurring fault fails the run. */
    private void miscalculateTick() {
        if (cluster.workload.spec.getPolicy().requiresTwoMachines()
                && !cluster.workload.spec.getPolicy().checksDeterminism()
                && !cluster.checker.hasMiscalculation) {
            cluster.checker.hasMiscalculation = true;
            cluster.engine.miscalculatingShard = world.random.nextInt(cluster.workload.spec.getShardCount());
        }
    }

    /** The number of flips is limited, because a run fails if memory is corrupt in every attempt. */
    private void flipStateBit() {
        if (remainingFlipCount-- > 0) {
            client.findRun()
                    .ifPresent(run -> cluster.callCoordinator(service -> service.injectBitFlip(
                            run.id(),
                            world.random.nextInt(run.getSpec().getShardCount()),
                            world.random.nextLong(Long.MAX_VALUE))));
        }
    }
}
