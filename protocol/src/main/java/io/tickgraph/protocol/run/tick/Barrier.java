package io.tickgraph.protocol.run.tick;

import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.GlobalsLimitException;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.LogPosition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Completes a released tick once every awake shard has reported it. It waits for no disk. */
public final class Barrier {
    /** Sending a larger frame twice costs more than the packets that relaying saves. */
    private static final long MAX_RELAYED_FRAME_BYTES = 6 << 10;

    private final Environment environment;
    private final RunEpoch epoch;
    private final GlobalPlan plan;
    private final TickWindow window;
    private final int formatVersion;
    private final Host host;
    private final SetupRounds setupRounds = new SetupRounds();
    private Routing routing = Routing.EMPTY;
    private State state;
    private long lastReleaseNanos;

    /** What the barrier needs from the run's coordinator. None of these methods calls the barrier. */
    public interface Host {
        /** Returns the last tick that the worker has reported in its log of {@code shard}, or -1. */
        int getLastTick(String workerName, int shard);

        void handleCompletedTick(TickMeasurement measurement);

        /** Stops the epoch. {@code shard} is -1 and {@code workerName} empty if no single one is concerned. */
        void handleMismatch(int shard, int tick, String workerName, String observation);

        /** Fails the run, because the globals after {@code tick} would be too large. */
        void handleLimit(int tick, GlobalsLimitException cause);
    }

    /** {@code Idle} leads to {@code InSetup} or an {@link OpenTick}, and each of those back to {@code Idle}. */
    sealed interface State permits Idle, InSetup, OpenTick, Stopped {}

    /** {@code next} is the completed frontier, with the globals that the next tick receives. */
    record Idle(Frontier next) implements State {}

    record InSetup() implements State {}

    /** The open tick cannot be completed. */
    record Stopped() implements State {}

    /** {@code globals} are those that the tick after the committed one receives. */
    public Barrier(
            Environment environment,
            RunEpoch epoch,
            GlobalPlan plan,
            TickWindow window,
            long[] globals,
            int formatVersion,
            Host host) {
        this.formatVersion = formatVersion;
        this.environment = environment;
        this.epoch = epoch;
        this.plan = plan;
        this.window = window;
        this.host = host;
        state = new Idle(window.getCommitted().withGlobals(globals));
        lastReleaseNanos = environment.getNanos();
    }

    public boolean isIdle() {
        return state instanceof Idle;
    }

    /** Returns the shards whose report of the open tick is missing. */
    public BitSet getPendingShards() {
        return state instanceof OpenTick open ? (BitSet) open.pendingShards.clone() : new BitSet();
    }

    /** Releases the next tick, or first runs the conversion or setup round that it needs. Requires {@link #isIdle}. */
    public void releaseNextTick(Jobs jobs) {
        Frontier next = ((Idle) state).next();
        if (next.formatVersion() != formatVersion) {
            state = new InSetup();
            FrontierConversion.convertFrontier(jobs, next, formatVersion, converted -> state = new Idle(converted));
            return;
        }
        if (plan.needsSetup(next.globals())) {
            state = new InSetup();
            jobs.startJob(
                    new Job.Setup(
                            plan.selectShardGlobals(next.globals()),
                            plan.estimateSetupTermBytes(next.globals()),
                            next.shards().size()),
                    next,
                    results -> finishSetup(next, results));
            return;
        }
        var open = new OpenTick(
                next,
                plan.selectShardGlobals(next.globals()),
                plan.wakesAllShards(next.tick() + 1, next.globals()),
                environment.getNanos());
        state = open;
        if (open.pendingShards.isEmpty()) {
            completeTick(open);
        } else {
            lastReleaseNanos = environment.getNanos();
            int relayVersion = selectRelayVersion(open);
            routing.targets()
                    .forEach(target -> sendRelease(target, open.manifests, open.pendingShards::get, relayVersion));
        }
    }

    public void handleReport(Report.TickReport report) {
        String workerName = report.sender().workerName();
        if (!(state instanceof OpenTick open) || open.tick != report.tick()) {
            report.shards()
                    .forEach(shard -> checkPosition(
                            workerName, shard.shard(), shard.result().position()));
            return;
        }
        OptionalInt mismatchedShard = open.addReport(report, environment.getNanos());
        if (mismatchedShard.isPresent()) {
            reportMismatch(workerName, mismatchedShard.getAsInt(), open.tick);
        } else if (open.pendingShards.isEmpty()) {
            completeTick(open);
        }
    }

    /** Stops the epoch if {@code position} lies in the uncommitted window and differs from the reported one. */
    public void checkPosition(String workerName, int shard, LogPosition position) {
        if (position.tick() > window.getRequired().tick()
                && position.tick() <= window.getCompleted().tick()
                && !window.contains(shard, position)) {
            reportMismatch(workerName, shard, position.tick());
        }
    }

    /** Sends the workers that have gained a shard what they must execute. They must have been sent the placement. */
    public void setRouting(Routing newRouting) {
        List<Routing.Target> previous = routing.targets();
        routing = newRouting;
        if (!previous.equals(routing.targets())) {
            if (state instanceof OpenTick open) {
                open.markRerouted();
            }
            Map<NodeIdentity, List<Integer>> previousShards =
                    previous.stream().collect(Collectors.toMap(Routing.Target::worker, Routing.Target::shards));
            resendReleases(routing.targets().stream()
                    .filter(target -> !previousShards
                            .getOrDefault(target.worker(), List.of())
                            .containsAll(target.shards()))
                    .toList());
        }
    }

    public void resendOverdueReleases() {
        if (environment.getNanos() - lastReleaseNanos
                >= environment.getSettings().run().resendIntervalNanos()) {
            lastReleaseNanos = environment.getNanos();
            resendReleases(routing.targets());
        }
    }

    /** Sends each primary the uncommitted ticks that its log lacks, and the open tick if its report is missing. */
    private void resendReleases(List<Routing.Target> targets) {
        List<Routing.Target> lagging = targets.stream()
                .filter(target -> target.shards().stream()
                        .anyMatch(shard -> lacksTick(
                                target,
                                shard,
                                window.getCompleted().getPosition(shard).tick())))
                .toList();
        int lastCommonTick = lagging.stream()
                .flatMapToInt(target -> target.shards().stream()
                        .mapToInt(shard -> host.getLastTick(target.worker().name(), shard)))
                .min()
                .orElse(Integer.MAX_VALUE);
        for (TickWindow.CompletedTick past : window.getTicks()) {
            int tick = past.after().tick();
            if (tick > lastCommonTick && past.summary().executedShardCount() > 0) {
                var manifests = new Manifests(past.before());
                lagging.forEach(target -> sendRelease(
                        target,
                        manifests,
                        shard -> past.after().getPosition(shard).tick() == tick && lacksTick(target, shard, tick),
                        Order.Release.NO_RELAY));
            }
        }
        if (state instanceof OpenTick open) {
            // A new primary must also execute an open tick that its predecessor has reported.
            targets.forEach(target -> sendRelease(
                    target,
                    open.manifests,
                    shard -> open.pendingShards.get(shard)
                            || (open.hasReport(shard) && lacksTick(target, shard, open.tick)),
                    Order.Release.NO_RELAY));
        }
    }

    private boolean lacksTick(Routing.Target target, int shard, int tick) {
        return host.getLastTick(target.worker().name(), shard) < tick;
    }

    /** Frames are relayed if they are small and every worker with primaries, being a relay, takes part in the tick. */
    private int selectRelayVersion(OpenTick open) {
        long workerCount = routing.targets().size();
        boolean isRelayed = window.getLastTickLogBytes() <= MAX_RELAYED_FRAME_BYTES * workerCount * workerCount
                && routing.targets().stream()
                        .allMatch(target -> target.shards().stream().anyMatch(open.pendingShards::get));
        return isRelayed ? routing.relayVersion() : Order.Release.NO_RELAY;
    }

    private void sendRelease(Routing.Target target, Manifests manifests, IntPredicate isReleased, int relayVersion) {
        List<Integer> shards = target.selectShards(isReleased);
        if (!shards.isEmpty()) {
            environment.send(
                    target.worker().address(),
                    manifests.createRelease(epoch, plan::selectShardGlobals, setupRounds, shards, relayVersion));
        }
    }

    private void completeTick(OpenTick open) {
        if (!open.isDeliveryExact()) {
            host.handleMismatch(
                    -1,
                    open.tick,
                    "",
                    "the signals that the shards consumed are not those that were sent in the previous tick");
            return;
        }
        try {
            window.addTick(open.complete(plan, environment.getNanos()));
        } catch (GlobalsLimitException exception) {
            state = new Stopped();
            host.handleLimit(open.tick, exception);
            return;
        }
        state = new Idle(window.getCompleted());
        host.handleCompletedTick(open.getMeasurement());
    }

    private void finishSetup(Frontier next, List<Report.JobResult> results) {
        setupRounds.removeThrough(window.getCommitted().tick());
        setupRounds.addRound(next.tick() + 1, plan.selectShardGlobals(next.globals()), results);
        long[] term = SetupTerm.mergeTerms(
                results.stream().map(Report.JobResult::values).toList());
        state = new Idle(next.withGlobals(plan.applySetup(next.globals(), term)));
    }

    private void reportMismatch(String workerName, int shard, int tick) {
        host.handleMismatch(shard, tick, workerName, "two executions produced different results");
    }
}
