package io.tickgraph.engine.results;

import io.tickgraph.api.ResultSchema;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.engine.scenario.OutputSink;
import io.tickgraph.graph.GraphManifest;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.GZIPInputStream;

/**
 * Reads the output parts of one run, in any order. A part is a sequence of records: the big-endian integers shard, tick
 * and length, then that many bytes of {@link io.tickgraph.engine.TickResult#output}. It is compressed with gzip,
 * unless release 0.1.0 wrote it.
 */
public final class OutputParts {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private final OutputSink sink;
    private final Map<Integer, BitSet> readTicksByShard = new HashMap<>();

    public OutputParts(OutputSink sink) {
        this.sink = sink;
    }

    /**
     * Passes the output of the ticks up to {@code lastTick}, which a model with {@code schema} executed, to the sink.
     *
     * @throws IOException if the part is malformed, or repeats a shard and tick that was already read
     */
    public void readPart(InputStream part, ResultSchema schema, int lastTick) throws IOException {
        var input = new BufferedInputStream(part, BUFFER_BYTES);
        input.mark(1);
        // A record starts with the high byte of its shard, which is 0.
        boolean isCompressed = input.read() > 0;
        input.reset();
        readRecords(
                isCompressed ? new BufferedInputStream(new GZIPInputStream(input, BUFFER_BYTES)) : input,
                schema,
                lastTick);
        // The source may verify its hash at its end.
        input.transferTo(OutputStream.nullOutputStream());
    }

    private void readRecords(InputStream input, ResultSchema schema, int lastTick) throws IOException {
        for (byte[] bytes = input.readNBytes(HEADER_BYTES); bytes.length > 0; bytes = input.readNBytes(HEADER_BYTES)) {
            ByteBuffer header = ByteBuffer.wrap(checkLength(bytes, HEADER_BYTES));
            int shard = header.getInt();
            int tick = header.getInt();
            int length = header.getInt();
            if (shard < 0 || shard >= GraphManifest.MAX_SHARD_COUNT || tick < 0 || length < 0) {
                throw new IOException(describeRecord(shard, tick) + " has an invalid header, with length=" + length);
            }
            byte[] output = checkLength(input.readNBytes(length), length);
            if (tick <= lastTick) {
                decodeRecord(schema, shard, tick, output);
            }
        }
    }

    private void decodeRecord(ResultSchema schema, int shard, int tick, byte[] output) throws IOException {
        BitSet readTicks = readTicksByShard.computeIfAbsent(shard, _ -> new BitSet());
        if (readTicks.get(tick)) {
            throw new IOException(describeRecord(shard, tick) + " occurs twice");
        }
        readTicks.set(tick);
        try {
            OutputDecoder.decodeOutput(schema, tick, output, sink);
        } catch (IllegalArgumentException | IndexOutOfBoundsException exception) {
            throw new IOException(describeRecord(shard, tick) + " is malformed: " + exception.getMessage(), exception);
        }
    }

    private static byte[] checkLength(byte[] bytes, int expectedLength) throws EOFException {
        if (bytes.length != expectedLength) {
            throw new EOFException(
                    "An output part is truncated: expected " + expectedLength + " more bytes, found " + bytes.length);
        }
        return bytes;
    }

    private static String describeRecord(int shard, int tick) {
        return "The output of shard=" + shard + " at tick=" + tick;
    }
}
