package io.tickgraph.server.sweep;

import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.results.OutputDirectory;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.storage.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.output.CloseShieldOutputStream;

/** The blob of a task's result: a ZIP file with the member's result files, and the summaries of its ticks. */
public final class TaskResults {
    private static final String SUMMARIES_NAME = ".tick-summaries";
    private static final RecordCodec<TickHistory.Chunk> SUMMARIES_CODEC =
            RecordCodec.createForStorage(TickHistory.Chunk.class);

    private TaskResults() {}

    static void writeSummaries(Path directory, List<TickSummary> ticks) throws IOException {
        Files.write(directory.resolve(SUMMARIES_NAME), SUMMARIES_CODEC.encode(new TickHistory.Chunk(ticks)));
    }

    /** Compression would take more CPU time than the copies of the files do. Does not close {@code output}. */
    static void packFiles(Path directory, OutputStream output) throws IOException {
        try (var zip = new ZipOutputStream(CloseShieldOutputStream.wrap(output))) {
            zip.setLevel(Deflater.NO_COMPRESSION);
            for (String name : ResultDirectory.listFileNames(directory)) {
                zip.putNextEntry(new ZipEntry(name));
                Files.copy(directory.resolve(name), zip);
            }
        }
    }

    /** Reads no further than the summaries, whose name sorts first. */
    public static List<TickSummary> readSummaries(InputStream blob) throws IOException {
        try (var zip = new ZipInputStream(blob)) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (entry.getName().equals(SUMMARIES_NAME)) {
                    return SUMMARIES_CODEC.decode(zip.readAllBytes()).ticks();
                }
            }
        }
        throw new IOException("The result of a task lacks " + SUMMARIES_NAME);
    }

    /** Replaces the results in {@code directory} as a set. */
    public static void extractFiles(Path blobFile, Path directory) throws IOException {
        try (var zip = new ZipFile(blobFile.toFile());
                var output = OutputDirectory.lockDirectory(directory, OutputDirectory.Kind.RUN)) {
            var contents = new TreeMap<String, IOSupplier<InputStream>>();
            zip.stream()
                    .filter(entry -> !entry.getName().equals(SUMMARIES_NAME))
                    .forEach(entry -> contents.put(entry.getName(), () -> zip.getInputStream(entry)));
            output.commitCopies(contents);
        }
    }
}
