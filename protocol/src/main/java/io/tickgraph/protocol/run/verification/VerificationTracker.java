package io.tickgraph.protocol.run.verification;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.tick.CommitRule;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gives each shard a second execution: its standby, or else a local replay on its primary's worker. If the policy allows
 * deferral, a commit waits for it only for a bounded time, and the ticks are then verified afterwards from the logs.
 *
 * <p>Invariant: no checkpoint is installed and no snapshot is registered beyond a shard's verified tick. Every executor thus
 * starts from a verified state, and a tick that two executors have reached is verified together with all earlier ones.
 */
public final class VerificationTracker {
    private static final long MIN_TIMEOUT_NANOS = 10 * SECOND_NANOS;

    /** Replaces {@link #MIN_TIMEOUT_NANOS} while a heavy shard has no second executor at its committed position. */
    private static final long MIN_LAGGING_TIMEOUT_NANOS = 400 * MILLISECOND_NANOS;

    /** A second executor starts a tick when its primary has finished it, and shares its cores with other executors. */
    private static final int TICK_TIME_FACTOR = 4;

    /** A longer interval between two updates is a pause of the run or of the coordinator, and no delay by an executor. */
    private static final long MAX_ELAPSED_NANOS = SECOND_NANOS;

    /** Twice the time of restoring a checkpoint; see journal/heavy-recovery.md. */
    private static final long LOAD_NANOS_PER_STATE_BYTE = 20;

    /** The interval between the rebuilds of heavy shards, which keeps their restoring near a tenth of the execution time. */
    private static final long REBUILD_INTERVAL_NANOS_PER_STATE_BYTE = 100;

    /** A rebuild stops the barrier, so it waits this many intervals for standbys that are still being copied or restored. */
    private static final int STANDBY_INTERVAL_COUNT = 8;

    /** A rebuild replays the ticks of under two intervals, and a cancelled run waits for it for this many. */
    private static final int RETIREMENT_INTERVAL_COUNT = 3;

    private static final int[] NO_TICKS = {};

    private final Environment environment;
    private final RunUpdateProposer proposer;
    private final RunSpec spec;
    private final VerificationPolicy policy;
    private final TickWindow window;
    private final CommitRule commitRule;
    private final Reports reports;
    private final ShardVerification[] shards;
    private final long rebuildIntervalNanos;

    private BitSet localReplayShards = new BitSet();
    private long lastUpdateNanos;
    private long elapsedNanos;
    private long timeoutNanos;
    private long laggingTimeoutNanos;

    /** For how long second executions have held up the next commit. The timeouts of several shards must not follow each other. */
    private long blockedNanos;

    /** Whether the last verification event has announced deferred ticks. Only such an event has a shard. */
    private boolean isDeferring;

    /** The tick that the rebuilds of heavy shards must verify, and the time since they last had. */
    private int dueTick = -1;

    private long nanosSinceRebuild;
    private int lastSettledTick = -1;
    private long nanosSinceEnd;

    /** The workers' last reports. */
    public interface Reports {
        List<CommitRule.Confirmation> listConfirmations(int shard);

        /** Returns whether the local replay of {@code shard} is a rebuild of its heavy primary, which no commit waits for. */
        boolean defersReplay(int shard);
    }

    public VerificationTracker(
            Environment environment,
            RunUpdateProposer proposer,
            TickWindow window,
            CommitRule commitRule,
            Reports reports) {
        this.environment = environment;
        this.proposer = proposer;
        this.window = window;
        this.commitRule = commitRule;
        this.reports = reports;
        spec = proposer.getRun().getSpec();
        policy = spec.getPolicy();
        shards = new ShardVerification[spec.getShardCount()];
        Arrays.setAll(shards, shard -> new ShardVerification(spec.isHeavy(shard)));
        long maxStateBytes = Arrays.stream(spec.stateBytes()).max().orElse(0);
        rebuildIntervalNanos = Math.max(MIN_TIMEOUT_NANOS, maxStateBytes * REBUILD_INTERVAL_NANOS_PER_STATE_BYTE);
        lastUpdateNanos = environment.getNanos();
        // This differs from hasDeferredTicks() after a recomputation, which verifies ticks without an event.
        isDeferring = proposer.getRun().activity().events().reversed().stream()
                .filter(event -> event.type() == RunEvent.Type.VERIFICATION)
                .findFirst()
                .filter(event -> event.shard() >= 0)
                .isPresent();
    }

    /** Returns whether committed ticks await their second execution. */
    public boolean hasDeferredTicks() {
        return proposer.getRun().progress().deferredTickCount() > 0;
    }

    /** Returns whether a run that has ended keeps its logs, from which its deferred ticks are about to be verified. */
    public boolean delaysRetirement() {
        return hasDeferredTicks() && nanosSinceEnd < RETIREMENT_INTERVAL_COUNT * rebuildIntervalNanos;
    }

    /** Returns the lag as of {@link #updateShards}, or no value if the policy defers no tick and so bounds it. */
    public Optional<StandbyLag> findStandbyLag() {
        if (!policy.allowsDeferral()) {
            return Optional.empty();
        }
        int tickCount = 0;
        for (int shard = 0; shard < shards.length; shard++) {
            tickCount = Math.max(
                    tickCount,
                    shards[shard].countLagTicks(
                            window.getCompleted().getPosition(shard).tick()));
        }
        return Optional.of(new StandbyLag(tickCount, localReplayShards.cardinality()));
    }

    /** Selects the shards that need a local replay under {@code placement}. */
    public void handlePlacement(ClusterView view, Placement placement) {
        if (policy.checksDeterminism()) {
            BitSet repeatedShards = placement.findUnaccompaniedShards();
            if (spec.repeatsFirstShard()) {
                repeatedShards.set(0);
            }
            commitRule.setRepeatedShards(repeatedShards);
            localReplayShards = policy.requiresTwoMachines() ? new BitSet() : view.findShardsWithoutStandby(placement);
            localReplayShards.or(repeatedShards);
        } else if (policy.allowsDeferral()) {
            BitSet standbyShards = view.findShardsWithSecondExecutor(placement);
            for (int shard = 0; shard < shards.length; shard++) {
                shards[shard].hasStandby = standbyShards.get(shard);
            }
            selectLocalReplays();
        }
    }

    /** Returns the part of a poll that tells the workers what to verify. */
    public Order.Verification createOrder(GraphChecks graphChecks) {
        int settledTick = proposer.getRun().progress().getSettledTick();
        int[] verifiedTicks = settledTick >= window.getCommitted().tick()
                ? NO_TICKS
                : Arrays.stream(shards)
                        .mapToInt(shard -> Math.max(shard.verifiedTick, settledTick))
                        .toArray();
        return new Order.Verification(
                localReplayShards,
                graphChecks.selectShards(localReplayShards, hasDeferredTicks()),
                verifiedTicks,
                dueTick,
                Math.max(0, rebuildIntervalNanos - nanosSinceRebuild) / MILLISECOND_NANOS);
    }

    /** Reads the workers' reports. Called before the methods below, when no update is in flight. */
    public void updateShards() {
        if (!policy.allowsDeferral()) {
            return;
        }
        long nowNanos = environment.getNanos();
        elapsedNanos = Math.min(nowNanos - lastUpdateNanos, MAX_ELAPSED_NANOS);
        lastUpdateNanos = nowNanos;
        timeoutNanos = MIN_TIMEOUT_NANOS + TICK_TIME_FACTOR * window.findMaxComputeNanos();
        laggingTimeoutNanos = MIN_LAGGING_TIMEOUT_NANOS + TICK_TIME_FACTOR * window.findMinComputeNanos();
        for (int shard = 0; shard < shards.length; shard++) {
            updateShard(shard, shards[shard]);
        }
        selectLocalReplays();
        scheduleRebuilds();
    }

    /** Returns the last tick of a commit that {@link CommitRule} allows up to {@code durableTick}. */
    public int limitCommit(int durableTick) {
        int lastTick = durableTick;
        for (int shard = 0; shard < shards.length && policy.allowsDeferral(); shard++) {
            ShardVerification state = shards[shard];
            int committedTick = window.getCommitted().getPosition(shard).tick();
            boolean isInCommit =
                    window.getFrontierAt(durableTick).getPosition(shard).tick() > committedTick;
            if (isInCommit && !reports.defersReplay(shard)) {
                int limitTick = findLimitTick(shard, committedTick);
                lastTick = window.getLastCoveredTick(shard, Math.max(limitTick, state.verifiedTick), lastTick);
            } else if (state.getSecondTick() >= committedTick) {
                state.wait = new StandbyWait(spec.isHeavy(shard));
            }
        }
        boolean isBlocked = lastTick == window.getCommitted().tick() && durableTick > lastTick;
        blockedNanos = isBlocked ? blockedNanos + elapsedNanos : 0;
        return lastTick;
    }

    /** Restoring and replaying a heavy shard outlasts any timeout, so a commit waits only briefly for that, and only once. */
    private int findLimitTick(int shard, int committedTick) {
        ShardVerification state = shards[shard];
        boolean isLagging = spec.isHeavy(shard) && Math.max(-1, state.getSecondTick()) < committedTick;
        long shardTimeoutNanos = isLagging ? laggingTimeoutNanos : timeoutNanos;
        long inheritedNanos = isLagging && hasDeferredTicks() ? shardTimeoutNanos : blockedNanos;
        return state.wait.findLimitTick(
                committedTick,
                state.getSecondTick(),
                state.wait.isWaiting() ? elapsedNanos : inheritedNanos + elapsedNanos,
                shardTimeoutNanos);
    }

    /** Returns how many of the first ticks of a commit up to {@code lastTick} two machines have executed. */
    public int countAgreedTicks(int lastTick) {
        int agreedTick =
                policy.allowsDeferral() ? lastTick : window.getCommitted().tick();
        for (int shard = 0; shard < shards.length; shard++) {
            int committedTick = window.getCommitted().getPosition(shard).tick();
            agreedTick =
                    window.getLastCoveredTick(shard, Math.max(committedTick, shards[shard].standbyTick), agreedTick);
        }
        return agreedTick - window.getCommitted().tick();
    }

    /** Adds the change that marks ticks as verified. It follows the commit, if the next update has one. */
    public void proposeVerifiedTicks() {
        if (!policy.allowsDeferral()) {
            return;
        }
        int lastTick = window.getRequired().tick();
        int laggingShard = 0;
        for (int shard = 1; shard < shards.length; shard++) {
            laggingShard = shards[shard].verifiedTick < shards[laggingShard].verifiedTick ? shard : laggingShard;
        }
        int verifiedTick = Math.min(lastTick, shards[laggingShard].verifiedTick);
        if (verifiedTick > proposer.getRun().progress().getSettledTick()) {
            proposer.addChange(new RunChange.VerifyTicks(verifiedTick));
        }
        if (isDeferring != (verifiedTick < lastTick)) {
            isDeferring = !isDeferring;
            String detail = isDeferring
                    ? "Ticks are committed before their second execution, because shard " + laggingShard
                            + describeLag(laggingShard)
                    : "Every committed tick has been executed twice";
            int eventShard = isDeferring ? laggingShard : -1;
            proposer.addEvent(RunEvent.Type.VERIFICATION, eventShard, verifiedTick + 1, verifiedTick + 1, "", detail);
        }
    }

    private String describeLag(int shard) {
        if (reports.defersReplay(shard)) {
            return " is heavy and has no spare memory for a second executor";
        }
        return shards[shard].hasStandby
                ? " has a standby that has not caught up"
                : " has no standby, and its local replay has not caught up";
    }

    private void updateShard(int shard, ShardVerification state) {
        List<CommitRule.Confirmation> confirmations = reports.listConfirmations(shard);
        // The local replay of a light shard thus starts before the commit's timeout.
        long stallTimeoutNanos = timeoutNanos / 2 + spec.stateBytes()[shard] * LOAD_NANOS_PER_STATE_BYTE;
        state.recordStandbyTick(
                commitRule.findTwiceExecutedTick(shard, confirmations),
                window.getCompleted().getPosition(shard).tick(),
                elapsedNanos,
                stallTimeoutNanos);
        state.localTick = commitRule.findLocallyReproducedTick(shard, confirmations);
        int tick = Math.max(
                Math.max(state.verifiedTick, proposer.getRun().progress().getSettledTick()),
                Math.max(state.standbyTick, state.localTick));
        // Until its next position, the shard sleeps.
        state.verifiedTick = tick < window.getCommitted().getPosition(shard).tick()
                ? tick
                : window.getLastCoveredTick(shard, tick, window.getCompleted().tick());
    }

    private void selectLocalReplays() {
        localReplayShards = new BitSet();
        for (int shard = 0; shard < shards.length; shard++) {
            localReplayShards.set(shard, shards[shard].needsLocalReplay());
        }
    }

    /** All heavy shards are rebuilt together, so that the barrier waits once, and only if standbys have verified no further tick. */
    private void scheduleRebuilds() {
        RunRecord run = proposer.getRun();
        int settledTick = run.progress().getSettledTick();
        boolean isStalled = hasDeferredTicks() && settledTick >= dueTick && settledTick == lastSettledTick;
        lastSettledTick = settledTick;
        boolean lacksStandby = IntStream.range(0, shards.length)
                .anyMatch(shard -> isStalled && !shards[shard].hasStandby && reports.defersReplay(shard));
        nanosSinceRebuild =
                isStalled ? nanosSinceRebuild + elapsedNanos / (lacksStandby ? 1 : STANDBY_INTERVAL_COUNT) : 0;
        nanosSinceEnd += run.lifecycle().phase().isTerminal() ? elapsedNanos : 0;
        boolean isAtRest = !run.lifecycle().acceptsCommits() || run.getCommittedTick() == spec.finalTick();
        if (isAtRest || nanosSinceRebuild > rebuildIntervalNanos) {
            dueTick = run.getCommittedTick();
        }
    }
}
