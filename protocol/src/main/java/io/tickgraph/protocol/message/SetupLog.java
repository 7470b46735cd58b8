package io.tickgraph.protocol.message;

import io.tickgraph.engine.ModelException;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * The setup rounds before one tick of one shard, in a run with a second execution. They are part of the tick's release and
 * log record, so every execution of the tick repeats them. A round is the hash of the shard's term, the number of globals,
 * and the globals.
 */
public final class SetupLog {
    private static final int HEADER_WORD_COUNT = 2;

    private SetupLog() {}

    /** An executor has completed a setup round with another term than the recorded one. */
    public static final class TermMismatchException extends ModelException {
        private static final long serialVersionUID = 1L;

        public TermMismatchException() {
            super(
                    "two executions found different candidates for a sample, selection or census; its predicate or "
                            + "classifier is not deterministic, or a processor has miscalculated",
                    null);
        }
    }

    /** Returns the log of a shard with {@code terms}, whose indexes refer to {@code globalsByRound}. */
    public static long[] encodeRounds(List<long[]> globalsByRound, List<Order.RoundTerm> terms) {
        var log = LongBuffer.allocate(terms.stream()
                .mapToInt(term -> HEADER_WORD_COUNT + globalsByRound.get(term.roundIndex()).length)
                .sum());
        for (Order.RoundTerm term : terms) {
            long[] globals = globalsByRound.get(term.roundIndex());
            log.put(term.hash()).put(globals.length).put(globals);
        }
        return log.array();
    }

    /** Passes each round's globals and the hash of its term to {@code visitor}. */
    public static void visitRounds(long[] log, ObjLongConsumer<long[]> visitor) {
        for (int offset = 0; offset < log.length; ) {
            int endOffset = offset + HEADER_WORD_COUNT + (int) log[offset + 1];
            visitor.accept(Arrays.copyOfRange(log, offset + HEADER_WORD_COUNT, endOffset), log[offset]);
            offset = endOffset;
        }
    }
}
