package io.tickgraph.protocol.message;

import io.tickgraph.engine.ModelException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/**
 * The setup rounds before one tick of one shard, in a run with a second execution. They are part of the tick's log record, so
 * every execution of the tick repeats them. A round is the hash of the shard's term, a header, the number of globals and the
 * entries of a {@link GlobalsChange}. The header is the complement of the number of those words, plus 1 if the round has no hash.
 * Format version 3 has the hash, the number of globals and all globals instead.
 */
public final class SetupLog {
    private static final int HEADER_WORD_COUNT = 3;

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

    /** Returns the log of a shard with {@code terms}, whose ascending indexes refer to {@code changes}. */
    public static long[] encodeRounds(List<GlobalsChange> changes, List<Order.RoundTerm> terms) {
        LongStream.Builder log = LongStream.builder();
        int roundIndex = 0;
        for (Order.RoundTerm term : terms) {
            for (; roundIndex <= term.roundIndex(); roundIndex++) {
                GlobalsChange change = changes.get(roundIndex);
                boolean hasHash = roundIndex == term.roundIndex();
                log.add(hasHash ? term.hash() : 0)
                        .add(~(change.entries().length + (hasHash ? 0L : 1L)))
                        .add(change.length());
                Arrays.stream(change.entries()).forEach(log);
            }
        }
        return log.build().toArray();
    }

    /** Passes the globals and the hash of each round that has one to {@code visitor}. */
    public static void visitRounds(long[] log, ObjLongConsumer<long[]> visitor) {
        var globals = new long[0];
        for (int offset = 0; offset < log.length; ) {
            long hash = log[offset];
            int header = (int) log[offset + 1];
            if (header >= 0) {
                offset += HEADER_WORD_COUNT - 1 + header;
                visitor.accept(Arrays.copyOfRange(log, offset - header, offset), hash);
                continue;
            }
            int startOffset = offset + HEADER_WORD_COUNT;
            int endOffset = startOffset + (~header & ~1);
            globals = new GlobalsChange((int) log[offset + 2], Arrays.copyOfRange(log, startOffset, endOffset))
                    .applyChange(globals);
            if ((~header & 1) == 0) {
                visitor.accept(globals, hash);
            }
            offset = endOffset;
        }
    }
}
