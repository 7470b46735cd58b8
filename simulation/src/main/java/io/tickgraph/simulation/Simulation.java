package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Stall;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;

/** One seeded experiment: a random cluster, workload and fault schedule, after which every run must finish correctly. */
public final class Simulation {
    private static final long COMPLETION_TIMEOUT_NANOS = 400 * SECOND_NANOS;

    private Simulation() {}

    /** What one seed exercised. Equal seeds give equal results. */
    public record Result(long traceHash, long eventCount, Map<String, Long> pathCounts) {}

    /**
     * Throws {@link AssertionError} if a promise or an invariant is violated. The runs of a negative seed replay all ticks,
     * like those of a jar.
     */
    public static Result runSeed(long seed) {
        return runSeed(seed, IntUnaryOperator.identity());
    }

    /** {@code mapVariant} replaces the variant of the workload that the seed draws. */
    static Result runSeed(long seed, IntUnaryOperator mapVariant) {
        return runSeed(seed, variant -> Workload.getVariant(mapVariant.applyAsInt(variant), seed < 0), false);
    }

    /**
     * Adds one miscalculation to the faults of a negative seed. It may fail a run, like an irreproducible jar, but no wrong
     * tick may be committed. Without it, the same seed checks that every run finishes.
     */
    static Result runSeedWithMiscalculation(long seed) {
        return runSeed(seed, variant -> Workload.getVariant(variant, seed < 0), true);
    }

    /**
     * Runs a seed with the default {@code verify} of built-in models. A miscalculation must fail no run, and may be committed
     * only as a deferred tick, which must then become suspect.
     */
    static Result runSeedWithStandbys(long seed, boolean hasMiscalculation) {
        return runSeed(seed, Workload::getDefaultModeVariant, hasMiscalculation);
    }

    static Result runSeedWithStandbys(long seed, int variant) {
        return runSeed(seed, _ -> Workload.getDefaultModeVariant(variant), false);
    }

    /** Runs light ticks on a pool of 16 machines, so that the primaries are concentrated on a part of it. */
    static Result runSeedOnWidePool(long seed) {
        return runSeed(
                seed,
                _ -> seed % 4 == 3
                        ? Workload.getVariant(Workload.WIDE_VARIANT)
                        : Workload.getDefaultModeVariant(Workload.WIDE_VARIANT),
                cluster -> cluster.admitOnAllWorkers(1));
    }

    /** Adds two upgrades to the faults of a seed. The second often interrupts the recomputation after the first. */
    static Result runSeedWithUpgrades(long seed) {
        IntFunction<Workload> getWorkload =
                seed % 2 == 0 ? Workload::getDefaultModeVariant : variant -> Workload.getVariant(variant, seed < 0);
        return runSeed(seed, getWorkload, cluster -> {
            Runnable upgrade = () -> cluster.installUpgrade().forEach(Host::start);
            long delayNanos = cluster.world.drawNanos(500, 10_000);
            cluster.world.queue.schedule(delayNanos, upgrade);
            cluster.world.queue.schedule(delayNanos + cluster.world.drawNanos(3000, 20_000), upgrade);
        });
    }

    /** Runs heavy shards in scarce memory, so that ticks are deferred. Half of the seeds also miscalculate a tick. */
    static Result runSeedWithDeferredTicks(long seed) {
        return runSeed(seed, _ -> Workload.getDefaultModeVariant(Workload.ALL_HEAVY_VARIANT), seed % 4 < 2);
    }

    /** Like {@link #runSeedWithDeferredTicks}, with a barrier so slow that the standbys of heavy shards rotate. */
    static Result runSeedWithRotation(long seed) {
        return runSeed(seed, _ -> Workload.getDefaultModeVariant(Workload.ALL_HEAVY_VARIANT), cluster -> {
            cluster.slowDownBarrier();
            if (seed % 4 < 2) {
                cluster.world.queue.schedule(cluster.world.drawNanos(100, 5000), () -> miscalculateTick(cluster));
            }
        });
    }

    private static Result runSeed(long seed, IntFunction<Workload> getWorkload, boolean hasMiscalculation) {
        return runSeed(seed, getWorkload, cluster -> {
            if (hasMiscalculation) {
                cluster.world.queue.schedule(cluster.world.drawNanos(100, 5000), () -> miscalculateTick(cluster));
            }
        });
    }

    private static Result runSeed(
            long seed, IntFunction<Workload> getWorkload, Consumer<SimulatedCluster> scheduleFaults) {
        var world = new World(seed);
        if (world.drawChance(0.7)) {
            world.settings = RandomSettings.drawSettings(world.random.split());
        }
        Workload workload = getWorkload.apply(world.random.nextInt(Workload.VARIANT_COUNT));
        try (var cluster = new SimulatedCluster(world, workload)) {
            cluster.residentValueBytes *=
                    seed & 1; // With 0, every scenario and snapshot manifest leaves the commit log.
            addWorkers(cluster);
            IntSupplier optionalTick =
                    () -> world.drawChance(0.2) ? world.random.nextInt(workload.spec.finalTick() + 1) : -1;
            var client = new SimulatedClient(
                    cluster, world.drawChance(0.1) ? 40 : optionalTick.getAsInt(), optionalTick.getAsInt());
            cluster.getHosts().forEach(Host::start);
            client.start();
            world.checkInvariant(
                    world.queue.runUntil(() -> client.findRun().isPresent(), 20 * SECOND_NANOS),
                    () -> "The submission was not accepted");
            if (world.drawChance(0.3)) {
                world.queue.schedule(
                        world.drawNanos(100, 10_000),
                        cluster.addWorker("joining-machine", SimulatedCluster.AMPLE_MEMORY_BYTES)::start);
            }
            var faults = new FaultInjector(cluster, client);
            faults.start();
            scheduleFaults.accept(cluster);
            BooleanSupplier hasEnded = () -> client.isFinished()
                    || (cluster.checker.hasFailedOnDifference
                            && cluster.checker.hasMarkedWrongTicks(cluster.commitLog.getState()));
            world.queue.runUntil(hasEnded, world.drawNanos(5000, 40_000));
            faults.stop();
            world.checkInvariant(
                    world.queue.runUntil(hasEnded, COMPLETION_TIMEOUT_NANOS),
                    () -> "Liveness: " + describeRuns(cluster.commitLog.getState()));
            if (!cluster.checker.hasFailedOnDifference) {
                client.checkOutputs();
            }
            return new Result(world.getTraceHash(), world.queue.getEventCount(), world.pathCounts);
        }
    }

    private static void miscalculateTick(SimulatedCluster cluster) {
        World world = cluster.world;
        cluster.checker.hasMiscalculation = true;
        cluster.engine.miscalculation = world.drawElement(List.of(TrackingEngine.Miscalculation.values()));
        cluster.engine.miscalculatingShard = world.random.nextInt(cluster.workload.spec.getShardCount());
        world.recordPath("fault: miscalculation of " + cluster.engine.miscalculation, "");
    }

    private static void addWorkers(SimulatedCluster cluster) {
        World world = cluster.world;
        RunSpec spec = cluster.workload.spec;
        if (spec.getShardCount() == Workload.WIDE_SHARD_COUNT) {
            cluster.addFastMachines(Workload.WIDE_SHARD_COUNT / 2, world.random.nextInt(1, 4));
            return;
        }
        int machineCount = world.random.nextInt(spec.getPolicy().requiresTwoMachines() ? 2 : 1, 7);
        long shardBytes = Arrays.stream(spec.memoryBytes()).max().orElseThrow();
        // With scarce memory the run fits only while every machine is up, and only one run fits at a time.
        boolean defersTicks = spec.getPolicy().allowsDeferral() && spec.countHeavyShards() > 1;
        long memoryBytes = (world.drawChance(0.2) || defersTicks)
                        && !spec.getPolicy().requiresTwoMachines()
                ? (Math.ceilDiv(spec.getShardCount(), machineCount) + drawSpareShardCount(world, spec)) * shardBytes
                : SimulatedCluster.AMPLE_MEMORY_BYTES;
        int rackCount = world.random.nextInt(1, 5);
        for (int machine = 0; machine < machineCount; machine++) {
            do {
                cluster.addWorker("machine-" + machine, memoryBytes).rack = "rack-" + machine % rackCount;
            } while (world.drawChance(0.15));
        }
        world.recordPath(
                "cluster",
                cluster.workers.stream().map(host -> host.machine).toList() + " memory for " + memoryBytes / shardBytes
                        + " of " + spec.getShardCount() + " shards, " + spec.scenarioJson());
    }

    /** Leaves room for some standbys only. */
    private static int drawSpareShardCount(World world, RunSpec spec) {
        return spec.getPolicy().allowsDeferral() ? world.random.nextInt(3) : 0;
    }

    static String describeRuns(ClusterState state) {
        return state.runs().stream()
                .map(run -> "run " + run.id()
                        + run.submission()
                                .recomputation()
                                .map(purpose -> " (" + purpose.goal() + ")")
                                .orElse("") + " is " + run.lifecycle().getState()
                        + (run.lifecycle().isRetired() ? ", retired," : "") + " at tick " + run.getCommittedTick()
                        + " of " + run.getSpec().finalTick() + " "
                        + run.lifecycle().stall().map(Stall::reason).orElse(""))
                .collect(Collectors.joining("; "));
    }
}
