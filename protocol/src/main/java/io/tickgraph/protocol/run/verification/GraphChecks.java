package io.tickgraph.protocol.run.verification;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.tick.CommitRule;
import io.tickgraph.protocol.run.tick.TickWindow;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a tick that was computed from a corrupt graph copy from being committed. An executor must have reached the tick before
 * its copy was found intact, or executors on two machines must have reached it, each from its own copy. So a primary whose
 * standby keeps up is not asked for checks, and only its checkpoints scrub its copy. See journal/graph-copy-check.md.
 */
public final class GraphChecks {
    /** For how long a disagreement waits for the primary's check. */
    private static final long DIAGNOSIS_TIMEOUT_NANOS = 2 * SECOND_NANOS;

    private final Environment environment;
    private final VerificationPolicy policy;
    private final TickWindow window;
    private final CommitRule commitRule;
    private final IntFunction<List<CommitRule.Confirmation>> confirmationsOfShard;
    private final int shardCount;
    private @Nullable Diagnosis diagnosis;

    /** The shards for which only the lack of a check has limited the last commit. */
    private final BitSet uncoveredShards = new BitSet();

    /** A disagreement that waits for the check of its shard's primary, and the action that reports it. */
    private record Diagnosis(Report.Fault fault, Runnable reportFault) {}

    public GraphChecks(
            Environment environment,
            VerificationPolicy policy,
            TickWindow window,
            CommitRule commitRule,
            IntFunction<List<CommitRule.Confirmation>> confirmationsOfShard) {
        this.environment = environment;
        this.policy = policy;
        this.window = window;
        this.commitRule = commitRule;
        this.confirmationsOfShard = confirmationsOfShard;
        shardCount = window.getCommitted().shards().size();
    }

    /** Returns the last tick up to {@code allowedTick} that no corrupt graph copy can have changed. */
    public int limitCommit(int allowedTick) {
        int lastTick = allowedTick;
        for (int shard = 0;
                shard < shardCount
                        && hasChecks()
                        && allowedTick > window.getCommitted().tick();
                shard++) {
            List<CommitRule.Confirmation> confirmations = confirmationsOfShard.apply(shard);
            int coveredTick = Math.max(
                    commitRule.findTwiceExecutedTick(shard, confirmations),
                    commitRule.findGraphVerifiedTick(shard, confirmations));
            int positionTick = Math.max(window.getCommitted().getPosition(shard).tick(), coveredTick);
            int shardTick = window.getLastCoveredTick(shard, positionTick, allowedTick);
            uncoveredShards.set(shard, shardTick < allowedTick);
            lastTick = Math.min(lastTick, shardTick);
        }
        return lastTick;
    }

    /** Returns whether a fault has stopped the run, but has not been reported yet. */
    public boolean holdsFault() {
        return diagnosis != null;
    }

    /**
     * Runs {@code reportFault}. If another worker disagrees with the primary's uncommitted tick, that waits until the primary has
     * checked its copy: a corrupt one is reported as such, and makes no machine a suspect.
     */
    public void diagnoseFault(Report.Fault fault, boolean isFromPrimary, Runnable reportFault) {
        if (diagnosis != null && fault.kind().isAmbiguous()) {
            return;
        }
        if (hasChecks() && fault.kind().isDisagreement() && !isFromPrimary && !isChecked(fault)) {
            diagnosis = new Diagnosis(fault, reportFault);
            environment.schedule(DIAGNOSIS_TIMEOUT_NANOS, reportFault);
        } else {
            reportFault.run();
        }
    }

    /** Called after a status and its fault have been handled. */
    public void handleStatus() {
        if (diagnosis != null && isChecked(diagnosis.fault())) {
            diagnosis.reportFault().run();
        }
    }

    /**
     * Returns the shards whose primaries must verify their copies.
     *
     * @param localReplayShards the shards whose second executor shares the primary's copy
     * @param hasDeferredTicks whether commits are ahead of the second executions
     */
    BitSet selectShards(BitSet localReplayShards, boolean hasDeferredTicks) {
        var shards = new BitSet();
        if (hasChecks()) {
            shards.set(0, shardCount, hasDeferredTicks || !policy.verifiesEveryTick());
            shards.or(localReplayShards);
            shards.or(uncoveredShards);
        }
        if (diagnosis != null) {
            shards.set(diagnosis.fault().shard());
        }
        return shards;
    }

    /** A jar's tick verifies the copy in its own task. */
    private boolean hasChecks() {
        return !policy.checksDeterminism();
    }

    /** The tick need not have passed the barrier, so the window cannot confirm its position. */
    private boolean isChecked(Report.Fault fault) {
        int shard = fault.shard();
        return shard < 0
                || fault.tick() <= window.getRequired().tick()
                || confirmationsOfShard.apply(shard).stream()
                        .anyMatch(replica -> fault.tick() <= replica.graphVerifiedTick());
    }
}
