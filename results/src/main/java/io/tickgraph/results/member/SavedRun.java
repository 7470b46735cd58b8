package io.tickgraph.results.member;

import io.tickgraph.api.ResultSchema;
import io.tickgraph.engine.local.ArrayStreams;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.StoredSchema;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * A file from which a fork starts: the results of the ticks from 0 to the fork's tick, and the state after them. It is a cache for one
 * release and one sharding. It has the graph's id, the schemas, the ticks, the state of a {@link LocalRun} and a CRC32C.
 *
 * @param schemas by the first tick that each governs
 * @param ticksOffset the position of tick 0 in {@code file}
 */
record SavedRun(Path file, NavigableMap<Integer, EncodedSchema> schemas, long ticksOffset) {
    private static final int BUFFER_BYTES = 1 << 16;

    /** {@code content} is the result of {@link StoredSchema#encodeSchema} for {@code schema}. */
    record EncodedSchema(ResultSchema schema, byte[] content) {}

    /** Returns an empty result if {@code file} is missing or damaged, or was written for another sharding than {@code graph}'s. */
    static Optional<SavedRun> openFile(Path file, GraphManifest graph) throws IOException {
        if (!Files.isRegularFile(file) || !hasValidChecksum(file)) {
            return Optional.empty();
        }
        try (var counter = BoundedInputStream.builder()
                        .setInputStream(openInput(file))
                        .get();
                var input = new DataInputStream(counter)) {
            if (!input.readUTF().equals(graph.graphId())) {
                return Optional.empty();
            }
            var schemas = new TreeMap<Integer, EncodedSchema>();
            for (int count = input.readInt(); count > 0; count--) {
                int firstTick = input.readInt();
                byte[] content = ArrayStreams.readBytes(input);
                if (content.length == 0) {
                    schemas.put(firstTick, schemas.lastEntry().getValue());
                } else {
                    schemas.put(firstTick, new EncodedSchema(StoredSchema.decodeSchema(content, graph), content));
                }
            }
            return Optional.of(new SavedRun(file, schemas, counter.getCount()));
        }
    }

    /** Passes each tick, with only its digest, counters and outputs, to {@code listener}, and then the state to {@code restorer}. */
    LocalRun restoreRun(IOConsumer<TickTotals> listener, IOFunction<DataInputStream, LocalRun> restorer)
            throws IOException {
        try (var input = new DataInputStream(openInput(file))) {
            input.skipNBytes(ticksOffset);
            for (int tick = 0; input.readBoolean(); tick++) {
                long digest = input.readLong();
                long[] counters = ArrayStreams.readLongs(input);
                var outputs = new ArrayList<byte[]>();
                for (int count = input.readInt(); count > 0; count--) {
                    outputs.add(ArrayStreams.readBytes(input));
                }
                listener.accept(new TickTotals(tick, digest, counters, 0, 0, 0, 0, outputs));
            }
            return restorer.apply(input);
        }
    }

    private static InputStream openInput(Path file) throws IOException {
        return new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
    }

    private static boolean hasValidChecksum(Path file) throws IOException {
        long contentBytes = Files.size(file) - Integer.BYTES;
        if (contentBytes <= 0) {
            return false;
        }
        try (var input = new CheckedInputStream(openInput(file), new CRC32C())) {
            IOUtils.copyLarge(input, OutputStream.nullOutputStream(), 0, contentBytes);
            return (int) input.getChecksum().getValue() == new DataInputStream(input).readInt();
        }
    }

    /** Writes a file while its ticks are executed. Closing deletes an incomplete one. */
    static final class Writer implements Closeable {
        private final Path file;
        private final CRC32C checksum = new CRC32C();
        private final DataOutputStream output;
        private boolean isComplete;

        Writer(Path file) throws IOException {
            this.file = file;
            output = new DataOutputStream(new BufferedOutputStream(
                    new CheckedOutputStream(Files.newOutputStream(file), checksum), BUFFER_BYTES));
        }

        void writeHeader(GraphManifest graph, NavigableMap<Integer, EncodedSchema> schemas) throws IOException {
            output.writeUTF(graph.graphId());
            output.writeInt(schemas.size());
            byte[] previous = new byte[0];
            for (var entry : schemas.entrySet()) {
                byte[] content = entry.getValue().content();
                output.writeInt(entry.getKey());
                ArrayStreams.writeBytes(output, Arrays.equals(content, previous) ? new byte[0] : content);
                previous = content;
            }
        }

        boolean isComplete() {
            return isComplete;
        }

        void appendTick(TickTotals totals) throws IOException {
            output.writeBoolean(true);
            output.writeLong(totals.digest());
            ArrayStreams.writeLongs(output, totals.counters());
            output.writeInt(totals.outputs().size());
            for (byte[] shardOutput : totals.outputs()) {
                ArrayStreams.writeBytes(output, shardOutput);
            }
        }

        /** Completes the file with the state of {@code run}, which has executed the appended ticks. */
        void appendState(LocalRun run) throws IOException {
            output.writeBoolean(false);
            run.writeState(output);
            output.flush();
            output.writeInt((int) checksum.getValue());
            output.close();
            isComplete = true;
        }

        @Override
        public void close() throws IOException {
            if (!isComplete) {
                try (output) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }
}
