package io.tickgraph.protocol;

/**
 * A committed entry of the commit log. An index alone does not identify one, because a log that was rolled back grows
 * again.
 *
 * @param historyId a hash of the leaders that appended this entry and all earlier ones; see {@link LogLineage}
 */
public record LogPosition(long index, long historyId) {
    /** The position of an empty log, which every log contains. */
    public static final LogPosition NONE = new LogPosition(-1, 0);

    /** Returns the position with the higher index, or this one if the indexes are equal. */
    public LogPosition selectLater(LogPosition other) {
        return other.index > index ? other : this;
    }
}
