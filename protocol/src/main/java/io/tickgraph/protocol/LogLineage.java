package io.tickgraph.protocol;

import io.tickgraph.api.Hashing;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which leader appended which entries of the commit log. It decides whether a {@link LogPosition} belongs to this log
 * or to one that has diverged from it. Immutable, and stored in snapshots.
 *
 * @param spans the most recent ones, oldest first; never empty
 * @param lastIndex the index of the last entry with commands, or -1
 */
public record LogLineage(List<Span> spans, long lastIndex) {
    /** The leader id of the entries that were written before format version 4. */
    public static final long UNKNOWN_LEADER_ID = 0;

    public static final LogLineage EMPTY = createUnidentified(-1);

    private static final int MAX_SPAN_COUNT = 1 << 16;

    /**
     * Consecutive entries of one leader.
     *
     * @param leaderId random for each process and term, since diverged logs repeat terms
     */
    public record Span(long leaderId, LogPosition start) {}

    /** Returns the lineage of a log whose entries all have {@link #UNKNOWN_LEADER_ID}. */
    public static LogLineage createUnidentified(long lastIndex) {
        return new LogLineage(List.of(new Span(UNKNOWN_LEADER_ID, LogPosition.NONE)), lastIndex);
    }

    public LogPosition getLastPosition() {
        return new LogPosition(lastIndex, spans.getLast().start().historyId());
    }

    public LogLineage appendEntry(long index, long leaderId) {
        if (leaderId == spans.getLast().leaderId()) {
            return new LogLineage(spans, index);
        }
        long historyId = Hashing.mix64(Hashing.mix64(getLastPosition().historyId() + lastIndex) + leaderId);
        var span = new Span(leaderId, new LogPosition(index, historyId));
        return new LogLineage(
                Stream.concat(spans.stream(), Stream.of(span))
                        .skip(spans.size() < MAX_SPAN_COUNT ? 0 : 1)
                        .toList(),
                index);
    }

    public boolean containsPosition(LogPosition position) {
        return position.index() <= lastIndex && !contradictsPosition(position);
    }

    /** Returns whether this log has another entry at the index of {@code position}, so that it can never contain it. */
    public boolean contradictsPosition(LogPosition position) {
        if (position.index() <= lastIndex) {
            for (Span span : spans.reversed()) {
                if (span.start().index() <= position.index()) {
                    return span.start().historyId() != position.historyId();
                }
            }
        }
        return false;
    }
}
