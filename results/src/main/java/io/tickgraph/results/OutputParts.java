package io.tickgraph.results;

import io.tickgraph.graph.GraphManifest;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.IOUtils;

/**
 * The output parts of some ticks, indexed by tick. A part is a sequence of records: the big-endian integers shard, tick
 * and length, then that many bytes of {@link io.tickgraph.engine.TickResult#output}. It is compressed with gzip,
 * unless release 0.1.0 wrote it. Parts are ordered by shard, so they are decompressed to files and mapped.
 */
public final class OutputParts implements AutoCloseable {
    private static final int BUFFER_BYTES = 128 << 10;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final ValueLayout.OfInt HEADER_FIELD =
            ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    private final Arena arena = Arena.ofShared();
    private final NavigableMap<Integer, List<OutputRecord>> recordsByTick = new TreeMap<>();

    /**
     * A downloaded part.
     *
     * @param tableName the only table that has rows in it; empty if any may have
     * @param lastTick later records belong to the parent of a fork
     */
    public record Part(Path file, String tableName, int lastTick) {}

    private record OutputRecord(int shard, int tick, String tableName, MemorySegment output) {}

    /**
     * Decompresses {@code parts} in parallel, each to a new file in its directory.
     *
     * @throws IOException if a part is malformed
     */
    public OutputParts(List<Part> parts) throws IOException {
        List<CompletableFuture<List<OutputRecord>>> tasks = parts.stream()
                .map(part -> ResultTasks.startPrefetch(() -> readRecords(part)))
                .toList();
        try {
            for (var task : tasks) {
                for (OutputRecord record : ResultTasks.awaitResult(task)) {
                    recordsByTick
                            .computeIfAbsent(record.tick(), _ -> new ArrayList<>())
                            .add(record);
                }
            }
        } catch (IOException | RuntimeException exception) {
            tasks.forEach(ResultTasks::awaitEnd);
            close();
            throw exception;
        }
    }

    /** Returns the ticks that have output. */
    public NavigableSet<Integer> listTicks() {
        return recordsByTick.navigableKeySet();
    }

    /** Returns the size of the results of {@link #readOutputs} for all ticks. */
    public long sumOutputBytes() {
        return recordsByTick.values().stream()
                .flatMap(List::stream)
                .mapToLong(record -> record.output().byteSize())
                .sum();
    }

    /**
     * Returns the outputs of {@code tick} in the order of the shards, in which ids often ascend already. They are valid until {@link #close}.
     *
     * @throws IOException if two records may hold the same rows
     */
    public List<MemorySegment> readOutputs(int tick) throws IOException {
        var outputs = new ArrayList<MemorySegment>();
        OutputRecord previous = null;
        for (OutputRecord record : recordsByTick.getOrDefault(tick, List.of()).stream()
                .sorted(Comparator.comparingInt(OutputRecord::shard).thenComparing(OutputRecord::tableName))
                .toList()) {
            if (previous != null
                    && previous.shard() == record.shard()
                    && (previous.tableName().isEmpty() || previous.tableName().equals(record.tableName()))) {
                throw new IOException(describeRecord(record.shard(), tick) + " occurs twice");
            }
            outputs.add(record.output());
            previous = record;
        }
        return outputs;
    }

    @Override
    public void close() {
        arena.close();
    }

    private List<OutputRecord> readRecords(Part part) throws IOException {
        MemorySegment content;
        try (var channel = FileChannel.open(decompressFile(part.file()))) {
            content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
        var records = new ArrayList<OutputRecord>();
        for (long offset = 0; offset < content.byteSize(); ) {
            MemorySegment header = sliceContent(content, offset, HEADER_BYTES);
            int shard = header.getAtIndex(HEADER_FIELD, 0);
            int tick = header.getAtIndex(HEADER_FIELD, 1);
            int length = header.getAtIndex(HEADER_FIELD, 2);
            if (shard < 0 || shard >= GraphManifest.MAX_SHARD_COUNT || tick < 0 || length < 0) {
                throw new IOException(describeRecord(shard, tick) + " has an invalid header, with length=" + length);
            }
            MemorySegment output = sliceContent(content, offset + HEADER_BYTES, length);
            if (tick <= part.lastTick()) {
                records.add(new OutputRecord(shard, tick, part.tableName(), output));
            }
            offset += HEADER_BYTES + (long) length;
        }
        return records;
    }

    private static Path decompressFile(Path file) throws IOException {
        try (var input = new BufferedInputStream(Files.newInputStream(file))) {
            input.mark(1);
            // A record starts with the high byte of its shard, which is 0.
            if (input.read() <= 0) {
                return file;
            }
            input.reset();
            Path target = Files.createTempFile(file.toAbsolutePath().resolveSibling(""), "records-", "");
            try (InputStream records = new GZIPInputStream(input, BUFFER_BYTES);
                    OutputStream output = Files.newOutputStream(target)) {
                IOUtils.copy(records, output, BUFFER_BYTES);
            }
            return target;
        }
    }

    private static MemorySegment sliceContent(MemorySegment content, long offset, int length) throws EOFException {
        if (length > content.byteSize() - offset) {
            throw new EOFException("An output part is truncated: expected " + length + " more bytes, found "
                    + (content.byteSize() - offset));
        }
        return content.asSlice(offset, length);
    }

    private static String describeRecord(int shard, int tick) {
        return "The output of shard=" + shard + " at tick=" + tick;
    }
}
