package io.tickgraph.protocol.state;

import java.util.List;

/**
 * The content of a blob with consecutive tick summaries.
 *
 * @param events empty except in format version 1, which moved a finished run's events along with its ticks
 * @param runId distinguishes runs with equal results, so that deleting one cannot collect a blob that another is storing
 */
public record HistoryFile(TickHistory history, List<RunEvent> events, long runId) {
    /** A lost blob is restored only from identical bytes, so this version changes only with this record's encoding. */
    private static final VersionedCodec<HistoryFile> CODEC = new VersionedCodec<>(HistoryFile.class, 4);

    public static byte[] encodeTicks(long runId, List<TickSummary> ticks) {
        if (ticks.stream().allMatch(summary -> summary.positionHash() == TickSummary.NO_HASH)) {
            return VersionTwoHistoryFile.encodeTicks(runId, ticks);
        }
        return CODEC.encodeCompressed(new HistoryFile(TickHistory.EMPTY.appendTicks(ticks), List.of(), runId));
    }

    public static HistoryFile decode(byte[] encoded) {
        return CODEC.decodeCompressed(encoded);
    }

    /** Returns this file's summaries in {@code firstTick..lastTick} inclusive. */
    public List<TickSummary> getRange(int firstTick, int lastTick) {
        // From format version 2, a file has no earlier segments, so its history counts from 0 whatever its first tick
        // is.
        int firstIndex = history.getFirstResidentTick();
        int offset = history.getRange(firstIndex, firstIndex).getFirst().tick() - firstIndex;
        return history.getRange(Math.max(0, firstTick) - offset, lastTick - offset);
    }
}
