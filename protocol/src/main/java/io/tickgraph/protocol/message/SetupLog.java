package io.tickgraph.protocol.message;

import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.ShardExecutor;
import java.util.Arrays;

/**
 * The setup rounds before one tick of one shard, in a run that replays all ticks. They are part of the tick's release and
 * log record, so every execution of the tick repeats them. A round is the hash of the shard's term, the number of globals,
 * and the globals.
 */
public final class SetupLog {
    @SuppressWarnings("MutablePublicArray") // It has no elements.
    public static final long[] EMPTY = {};

    private static final int HEADER_WORD_COUNT = 2;

    private SetupLog() {}

    /** An executor has completed a setup round with another term than the recorded one. */
    public static final class TermMismatchException extends ModelException {
        private static final long serialVersionUID = 1L;

        private TermMismatchException() {
            super(
                    "two executions found different candidates for a sample, selection or census; its predicate or "
                            + "classifier is not deterministic",
                    null);
        }
    }

    public static long[] appendRound(long[] log, long[] globals, long termHash) {
        long[] extended = Arrays.copyOf(log, log.length + HEADER_WORD_COUNT + globals.length);
        extended[log.length] = termHash;
        extended[log.length + 1] = globals.length;
        System.arraycopy(globals, 0, extended, log.length + HEADER_WORD_COUNT, globals.length);
        return extended;
    }

    /** Throws a {@link TermMismatchException} if {@code executor} has intact memory and computes another term. Runs in a task. */
    public static void repeatRounds(long[] log, ShardExecutor executor) {
        for (int offset = 0; offset < log.length; ) {
            int endOffset = offset + HEADER_WORD_COUNT + (int) log[offset + 1];
            long[] term = executor.computeSetup(Arrays.copyOfRange(log, offset + HEADER_WORD_COUNT, endOffset));
            if (SetupTerm.hashTerm(term) != log[offset]) {
                executor.verifyState();
                throw new TermMismatchException();
            }
            offset = endOffset;
        }
    }
}
