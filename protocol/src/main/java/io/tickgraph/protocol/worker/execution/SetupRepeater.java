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
            if (computeTermHash(globals, executor) != expectedHash) {
                executor.verifyState();
                throw new SetupLog.TermMismatchException();
            }
        });
    }

    private long computeTermHash(long[] globals, ShardExecutor executor) {
        int reservedBytes = Math.clamp(
                Objects.requireNonNull(plan).estimateSetupTermBytes(globals), 0, SetupRunner.MAX_RUNNING_TERM_BYTES);
        freeTermBytes.acquireUninterruptibly(reservedBytes);
        try {
            return SetupTerm.hashTerm(executor.computeSetup(globals));
        } finally {
            freeTermBytes.release(reservedBytes);
        }
    }
}
