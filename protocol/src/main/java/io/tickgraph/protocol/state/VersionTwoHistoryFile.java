package io.tickgraph.protocol.state;

import io.tickgraph.storage.RecordCodec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes a {@link HistoryFile} as format versions 2 and 3 did, whose summaries had no position hash. A lost blob of theirs is
 * restored only from identical bytes.
 */
public record VersionTwoHistoryFile(History history, List<RunEvent> events, long runId) {
    private static final VersionedCodec<VersionTwoHistoryFile> CODEC =
            new VersionedCodec<>(VersionTwoHistoryFile.class, 2);
    private static final RecordCodec<Chunk> CHUNK_CODEC = RecordCodec.createForStorage(Chunk.class);

    /** The components of {@link TickHistory}. */
    public record History(List<byte[]> chunks, List<Summary> tail, List<TickHistory.Segment> storedSegments) {}

    /** The components of {@link TickHistory.Chunk}. */
    public record Chunk(List<Summary> ticks) {}

    /** The first components of {@link TickSummary}. */
    public record Summary(
            int tick, long digest, long[] counters, long signalsSent, long signalsApplied, int executedShardCount) {}

    static byte[] encodeTicks(long runId, List<TickSummary> ticks) {
        List<Summary> summaries = ticks.stream()
                .map(tick -> new Summary(
                        tick.tick(),
                        tick.digest(),
                        tick.counters(),
                        tick.signalsSent(),
                        tick.signalsApplied(),
                        tick.executedShardCount()))
                .toList();
        int chunkTicks = TickHistory.CHUNK_TICKS;
        List<byte[]> chunks = IntStream.range(0, summaries.size() / chunkTicks)
                .mapToObj(index -> new Chunk(summaries.subList(index * chunkTicks, (index + 1) * chunkTicks)))
                .map(CHUNK_CODEC::encode)
                .toList();
        var history = new History(chunks, summaries.subList(chunks.size() * chunkTicks, summaries.size()), List.of());
        return CODEC.encodeCompressed(new VersionTwoHistoryFile(history, List.of(), runId));
    }
}
