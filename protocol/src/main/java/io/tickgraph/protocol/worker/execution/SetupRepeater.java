package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.message.SetupLog;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Repeats the setup rounds of one run's ticks. Only few large terms exist at a time. All methods run in tasks. */
final class SetupRepeater {
    private final Semaphore freeTermBytes = new Semaphore(SetupRunner.MAX_RUNNING_TERM_BYTES);
    private volatile @Nullable GlobalPlan plan;

    /** Must precede {@link #repeatRounds}. */
    void loadPlan(ShardProgram program) {
        if (plan == null) {
            plan = program.getGlobalPlan();
        }
    }

    /** Throws a {@link SetupLog.TermMismatchException} if {@code executor} has intact memory and computes another term. */
    void repeatRounds(long[] setupLog, ShardExecutor executor) {
        SetupLog.visitRounds(setupLog, (globals, expectedHash) -> {
            if (!reproducesTerm(globals, expectedHash, executor)) {
                executor.verifyState();
                throw new SetupLog.TermMismatchException();
            }
        });
    }

    private boolean reproducesTerm(long[] globals, long expectedHash, ShardExecutor executor) {
        int reservedBytes = Math.clamp(
                Objects.requireNonNull(plan).estimateSetupTermBytes(globals), 0, SetupRunner.MAX_RUNNING_TERM_BYTES);
        freeTermBytes.acquireUninterruptibly(reservedBytes);
        try {
            // An executor whose tick number has a flipped bit takes the round for a stale one, and returns no term.
            long[] term = executor.computeSetup(globals);
            return term.length > 0 && SetupTerm.hashTerm(term) == expectedHash;
        } finally {
            freeTermBytes.release(reservedBytes);
        }
    }
}
