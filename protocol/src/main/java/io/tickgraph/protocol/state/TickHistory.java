package io.tickgraph.protocol.state;

import io.tickgraph.storage.RecordCodec;
import java.util.ArrayList;
import java.util.List;

/** The summaries of ticks 0 to {@link #getLastTick}. Full chunks are kept encoded, at about 50 bytes per tick. */
public record TickHistory(List<byte[]> chunks, List<TickSummary> tail) {
    public static final TickHistory EMPTY = new TickHistory(List.of(), List.of());

    private static final int CHUNK_TICKS = 256;
    private static final RecordCodec<Chunk> CODEC = RecordCodec.create(Chunk.class);

    /** The stored form of {@code CHUNK_TICKS} consecutive summaries. */
    public record Chunk(List<TickSummary> ticks) {}

    public int getLastTick() {
        return chunks.size() * CHUNK_TICKS + tail.size() - 1;
    }

    /** Returns the summaries that exist in {@code firstTick..lastTick} inclusive. */
    public List<TickSummary> getRange(int firstTick, int lastTick) {
        var range = new ArrayList<TickSummary>();
        int endTick = Math.min(lastTick, getLastTick()) + 1;
        int tick = Math.max(0, firstTick);
        while (tick < endTick) {
            int offset = tick % CHUNK_TICKS;
            int count = Math.min(CHUNK_TICKS - offset, endTick - tick);
            range.addAll(decodeChunk(tick / CHUNK_TICKS).subList(offset, offset + count));
            tick += count;
        }
        return range;
    }

    TickHistory append(List<TickSummary> ticks) {
        var newChunks = new ArrayList<>(chunks);
        var newTail = new ArrayList<>(tail);
        for (TickSummary summary : ticks) {
            newTail.add(summary);
            if (newTail.size() == CHUNK_TICKS) {
                newChunks.add(CODEC.encode(new Chunk(newTail)));
                newTail.clear();
            }
        }
        return new TickHistory(newChunks, newTail);
    }

    TickHistory truncateAfter(int lastTick) {
        int chunkCount = (lastTick + 1) / CHUNK_TICKS;
        return new TickHistory(
                List.copyOf(chunks.subList(0, chunkCount)), getRange(chunkCount * CHUNK_TICKS, lastTick));
    }

    private List<TickSummary> decodeChunk(int index) {
        return index == chunks.size() ? tail : CODEC.decode(chunks.get(index)).ticks();
    }
}
