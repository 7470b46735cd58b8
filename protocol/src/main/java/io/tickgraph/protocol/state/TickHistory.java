package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The summaries of ticks 0 to {@link #getLastTick}. Full chunks are kept encoded, at about 50 bytes per tick.
 *
 * @param storedSegments the ticks before those of {@code chunks} and {@code tail}, which are called resident
 */
public record TickHistory(List<byte[]> chunks, List<TickSummary> tail, List<Segment> storedSegments) {
    public static final TickHistory EMPTY = new TickHistory(List.of(), List.of(), List.of());

    static final int CHUNK_TICKS = 256;
    private static final RecordCodec<Chunk> CODEC = RecordCodec.createForStorage(Chunk.class);

    /** The stored form of {@code CHUNK_TICKS} consecutive summaries. */
    public record Chunk(List<TickSummary> ticks) {}

    /** The ticks after the previous segment up to {@code lastTick}, in the {@link HistoryFile} of run {@code runId}. */
    public record Segment(long runId, BlobRef blob, int lastTick) {}

    public int getFirstResidentTick() {
        return storedSegments.isEmpty() ? 0 : storedSegments.getLast().lastTick() + 1;
    }

    public int getLastTick() {
        return getFirstResidentTick() + chunks.size() * CHUNK_TICKS + tail.size() - 1;
    }

    public Optional<Segment> findLastSegment() {
        return storedSegments.reversed().stream().findFirst();
    }

    /** Returns the resident summaries in {@code firstTick..lastTick} inclusive. */
    public List<TickSummary> getRange(int firstTick, int lastTick) {
        var range = new ArrayList<TickSummary>();
        int endIndex = Math.min(lastTick, getLastTick()) + 1 - getFirstResidentTick();
        int index = Math.max(0, firstTick - getFirstResidentTick());
        while (index < endIndex) {
            int offset = index % CHUNK_TICKS;
            int count = Math.min(CHUNK_TICKS - offset, endIndex - index);
            range.addAll(decodeChunk(index / CHUNK_TICKS).subList(offset, offset + count));
            index += count;
        }
        return range;
    }

    /** Returns all summaries in {@code firstTick..lastTick} inclusive. The stream reads one stored segment at a time. */
    public Stream<TickSummary> streamRange(int firstTick, int lastTick, Function<Segment, HistoryFile> readSegment) {
        List<Segment> segments = listSegments(firstTick, lastTick);
        // A blob may also have the ticks of the previous segment, which has replaced them.
        return IntStream.rangeClosed(0, segments.size())
                .boxed()
                .flatMap(index -> index == segments.size()
                        ? getRange(Math.max(0, firstTick), Math.max(-1, lastTick)).stream()
                        : readSegment
                                .apply(segments.get(index))
                                .getRange(
                                        index == 0
                                                ? firstTick
                                                : segments.get(index - 1).lastTick() + 1,
                                        segments.get(index).lastTick())
                                .stream());
    }

    /** Returns the stored segments that have a tick in {@code firstTick..lastTick} inclusive. */
    public List<Segment> listSegments(int firstTick, int lastTick) {
        return truncateSegments(lastTick).stream()
                .filter(segment -> segment.lastTick() >= firstTick)
                .toList();
    }

    /** Returns the approximate encoded size of the resident summaries. */
    public long estimateResidentBytes() {
        return tail.stream().mapToLong(TickSummary::estimateSizeBytes).sum()
                + chunks.stream().mapToLong(chunk -> chunk.length).sum();
    }

    /** Replaces the first resident summaries by {@code segments}. */
    TickHistory appendSegments(List<Segment> segments) {
        return new TickHistory(
                        List.of(),
                        List.of(),
                        Stream.concat(storedSegments.stream(), segments.stream())
                                .toList())
                .appendTicks(getRange(segments.getLast().lastTick() + 1, getLastTick()));
    }

    /** Makes the last stored segment resident, given the {@code content} of its blob. */
    TickHistory restoreLastSegment(HistoryFile content) {
        return content.history().truncateAfter(getFirstResidentTick() - 1).appendTicks(getRange(0, getLastTick()));
    }

    TickHistory appendTicks(List<TickSummary> ticks) {
        var newChunks = new ArrayList<>(chunks);
        var newTail = new ArrayList<>(tail);
        for (TickSummary summary : ticks) {
            newTail.add(summary);
            if (newTail.size() == CHUNK_TICKS) {
                newChunks.add(CODEC.encode(new Chunk(newTail)));
                newTail.clear();
            }
        }
        return new TickHistory(newChunks, newTail, storedSegments);
    }

    TickHistory truncateAfter(int lastTick) {
        int residentCount = lastTick + 1 - getFirstResidentTick();
        if (residentCount > 0) {
            return new TickHistory(
                    List.copyOf(chunks.subList(0, residentCount / CHUNK_TICKS)),
                    getRange(lastTick + 1 - residentCount % CHUNK_TICKS, lastTick),
                    storedSegments);
        }
        return new TickHistory(List.of(), List.of(), truncateSegments(lastTick));
    }

    private List<Segment> truncateSegments(int lastTick) {
        var segments = new ArrayList<Segment>();
        int firstTick = 0;
        for (Segment segment : storedSegments) {
            if (firstTick <= lastTick) {
                segments.add(new Segment(segment.runId(), segment.blob(), Math.min(lastTick, segment.lastTick())));
            }
            firstTick = segment.lastTick() + 1;
        }
        return segments;
    }

    private List<TickSummary> decodeChunk(int index) {
        return index == chunks.size() ? tail : CODEC.decode(chunks.get(index)).ticks();
    }
}
