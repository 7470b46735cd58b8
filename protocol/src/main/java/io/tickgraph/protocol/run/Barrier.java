package io.tickgraph.protocol.run;

import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.LogPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Releases a tick once every awake shard has reported the previous one. It waits for no disk. */
final class Barrier {
    /** Bounds the time for which ticks in which all shards sleep occupy the event loop. */
    private static final int MAX_TICKS_PER_CALL = 512;

    /** Sending a larger frame twice costs more than the packets that relaying saves. */
    private static final long MAX_RELAYED_FRAME_BYTES = 6 << 10;

    final TickTimes tickTimes;

    private final Planning planning;
    private final RunLedger ledger;
    private final TickWindow window;
    private final Jobs jobs;
    /** Returns whether the next tick may be released now, and if so counts it as released. */
    private final BooleanSupplier tryRelease;

    private final GlobalPlan plan;

    /** The completed frontier, with the globals that the next tick receives. */
    private Frontier next;

    private @Nullable OpenTick open;
    private boolean isInSetup;
    private long lastReleaseNanos;
    private long lastReportNanos;

    Barrier(Planning planning, Jobs jobs, GlobalPlan plan, BooleanSupplier tryRelease) {
        this.planning = planning;
        this.jobs = jobs;
        this.plan = plan;
        this.tryRelease = tryRelease;
        ledger = planning.ledger();
        window = planning.window();
        tickTimes = new TickTimes(ledger.services.environment());
        lastReleaseNanos = ledger.getNanos();
        lastReportNanos = lastReleaseNanos;
        Frontier committed = window.getCommitted();
        next = ledger.spec
                .origin()
                .filter(origin -> origin.tick() == committed.tick())
                .map(origin ->
                        ledger.services.engine().decodeGlobalPlan(origin.spec().globalPlan()))
                .map(parentPlan ->
                        committed.withGlobals(plan.inheritGlobals(parentPlan, committed.globals(), committed.tick())))
                .orElse(committed);
    }

    /** Releases as many ticks as it may. */
    void releaseTicks() {
        for (int count = 0;
                count < MAX_TICKS_PER_CALL
                        && open == null
                        && !isInSetup
                        && next.tick() < ledger.spec.finalTick()
                        && tryRelease.getAsBoolean();
                count++) {
            if (plan.needsSetup(next.globals())) {
                startSetupRound();
                return;
            }
            var tick = new OpenTick(next, plan.wakesAllShards(next.tick() + 1, next.globals()), ledger.getNanos());
            open = tick;
            planning.capacity().forgetSleepingTraffic(tick.pendingShards);
            if (tick.pendingShards.isEmpty()) {
                completeTick(tick);
            } else {
                lastReleaseNanos = ledger.getNanos();
                sendReleases(
                        () -> tick.manifests, member -> tick.pendingShards.get(member.shard), selectRelayVersion(tick));
            }
        }
    }

    void handleReport(WorkerLink link, Report.TickReport report) {
        OpenTick tick = open;
        boolean isForOpenTick = tick != null && tick.tick == report.tick();
        for (Report.ShardReport shard : report.shards()) {
            link.recordExecutedTick(shard.shard(), report.tick());
            if (tick != null && isForOpenTick) {
                planning.costs().addWork(shard.shard(), shard.workUnits());
                planning.capacity().recordTraffic(shard);
                if (!tick.addReport(shard)) {
                    reportMismatch(link, shard.shard(), report.tick());
                }
            } else {
                checkPosition(link, shard.shard(), shard.result().position());
            }
        }
        planning.capacity().checkHeap(link);
        long waitNanos = ledger.getNanos() - lastReportNanos;
        lastReportNanos += waitNanos;
        if (tick != null && isForOpenTick && tick.pendingShards.isEmpty() && !ledger.hasFault()) {
            // A worker that waits for a batch is not at fault.
            StragglerDetector.recordDelay(link, waitNanos - report.exchangeNanos());
            tick.recordLastReport(report, ledger.getNanos());
            completeTick(tick);
            releaseTicks();
        }
    }

    /** Stops the run if {@code position} lies in the uncommitted window and differs from the reported one. */
    void checkPosition(WorkerLink link, int shard, LogPosition position) {
        if (position.tick() > window.getRequired().tick()
                && position.tick() <= window.getCompleted().tick()
                && !window.contains(shard, position)) {
            reportMismatch(link, shard, position.tick());
        }
    }

    void resendOverdueReleases() {
        if (ledger.getNanos() - lastReleaseNanos >= WorkerLinks.RESEND_INTERVAL_NANOS) {
            resendReleases();
        }
    }

    /** Sends each primary the uncommitted ticks that its log lacks, and the open tick if its report is missing. */
    void resendReleases() {
        lastReleaseNanos = ledger.getNanos();
        Frontier completed = window.getCompleted();
        int oldestLastTick = completed.tick();
        for (Assignments.Shard shard : planning.assignments().shards) {
            Member primary = shard.findPrimary();
            if (primary != null
                    && primary.link.getLastTick(shard.index)
                            < completed.getPosition(shard.index).tick()) {
                oldestLastTick = Math.min(oldestLastTick, primary.link.getLastTick(shard.index));
            }
        }
        for (TickWindow.CompletedTick past : window.getTicks()) {
            int tick = past.after().tick();
            if (tick > oldestLastTick && past.summary().executedShardCount() > 0) {
                sendReleases(
                        () -> new Manifests(past.before()),
                        member -> member.link.getLastTick(member.shard) < tick
                                && past.after().getPosition(member.shard).tick() == tick,
                        Order.Release.NO_RELAY);
            }
        }
        OpenTick tick = open;
        if (tick != null) {
            // A new primary must also execute an open tick that its predecessor has reported.
            sendReleases(
                    () -> tick.manifests,
                    member -> tick.pendingShards.get(member.shard)
                            || (tick.hasReport(member.shard) && member.link.getLastTick(member.shard) < tick.tick),
                    Order.Release.NO_RELAY);
        }
    }

    /** Frames are relayed if they are small and every worker with primaries, being a relay, takes part in the tick. */
    private int selectRelayVersion(OpenTick tick) {
        long workerCount = 0;
        for (WorkerLink link : planning.links().getAll()) {
            boolean hasPrimary = false;
            boolean isAwake = false;
            for (Member member : link.members) {
                hasPrimary |= member.role == Role.PRIMARY;
                isAwake |= member.role == Role.PRIMARY && tick.pendingShards.get(member.shard);
            }
            if (hasPrimary && !isAwake) {
                return Order.Release.NO_RELAY;
            }
            workerCount += hasPrimary ? 1 : 0;
        }
        return window.getLastTickLogBytes() <= MAX_RELAYED_FRAME_BYTES * workerCount * workerCount
                ? planning.assignments().getVersion()
                : Order.Release.NO_RELAY;
    }

    private void sendReleases(Supplier<Manifests> manifestsSupplier, Predicate<Member> isReleased, int relayVersion) {
        Manifests manifests = null;
        var shards = new ArrayList<Integer>();
        for (WorkerLink link : planning.links().getAll()) {
            shards.clear();
            for (Member member : link.members) {
                if (member.role == Role.PRIMARY && isReleased.test(member)) {
                    shards.add(member.shard);
                }
            }
            if (!shards.isEmpty() && link.isAvailable) {
                manifests = manifests == null ? manifestsSupplier.get() : manifests;
                planning.links().sendOrder(link, manifests.createRelease(ledger.epoch, shards, relayVersion));
            }
        }
    }

    private void completeTick(OpenTick tick) {
        if (!tick.isDeliveryExact()) {
            ledger.reportFault(
                    -1,
                    tick.tick,
                    "",
                    "the signals that the shards consumed are not those that were sent in the previous tick");
            return;
        }
        window.addTick(tick.complete(plan, ledger.getNanos()));
        tickTimes.recordTick(tick.tick);
        next = window.getCompleted();
        open = null;
    }

    private void startSetupRound() {
        isInSetup = true;
        jobs.startJob(new Job.Setup(next.globals()), next, results -> {
            var sums = new long[results.getFirst().values().length];
            results.forEach(result -> Arrays.setAll(sums, index -> sums[index] + result.values()[index]));
            next = next.withGlobals(plan.applySetup(next.globals(), sums));
            isInSetup = false;
            releaseTicks();
        });
    }

    private void reportMismatch(WorkerLink link, int shard, int tick) {
        ledger.reportFault(
                shard,
                tick,
                planning.describeExecutors(link, shard),
                "two executions produced different results; the model is not deterministic, or a worker's memory is faulty");
    }
}
