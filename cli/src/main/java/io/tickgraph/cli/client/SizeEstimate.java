package io.tickgraph.cli.client;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.api.RowTable;
import io.tickgraph.cli.console.Units;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.results.OutputParts;
import io.tickgraph.results.OutputTables;
import io.tickgraph.results.ResultSelection;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;

/**
 * Estimates the size of a run's tables by writing a few of its ticks. A row table grows with the size of the output
 * parts, and a counter table with the number of ticks. The estimate includes the file that sorts a large tick.
 *
 * @param selection must not extend beyond the output of the run
 */
public record SizeEstimate(
        RunSource source,
        NavigableMap<Integer, ResultSchema> schemasByFirstTick,
        ResultSelection selection,
        IdDictionary ids,
        long vertexCount) {
    private static final long SAMPLE_BYTES = 1L << 20;

    /** Typical files are 2 to 8 times larger than their parts. With this much space, no sample is taken. */
    private static final long AMPLE_SPACE_FACTOR = 100;

    /** Throws if the tables of {@code parts} cannot fit in {@code usableBytes}. Takes the sample in {@code directory}. */
    public void checkSpace(List<Artifacts.OutputPart> parts, Path directory, long usableBytes) throws IOException {
        List<Artifacts.OutputPart> selectedParts =
                parts.stream().filter(part -> countSelectedTicks(part) > 0).toList();
        if (PartBatch.sumBytes(selectedParts) <= usableBytes / AMPLE_SPACE_FACTOR) {
            return;
        }
        long estimatedBytes = estimateBytes(selectedParts, directory);
        if (estimatedBytes > usableBytes) {
            throw new InvalidInputException("The result files need about " + Units.formatBytes(estimatedBytes)
                    + ", but the disk of the output directory has " + Units.formatBytes(usableBytes)
                    + " free. Choose another directory, or write less with 'tickgraph results': one table with --table,"
                    + " fewer ticks with --from and --to, or only the smaller format with --format parquet.");
        }
    }

    private long estimateBytes(List<Artifacts.OutputPart> parts, Path directory) throws IOException {
        List<Artifacts.OutputPart> largestBatch =
                Collections.max(PartBatch.groupParts(parts), Comparator.comparingLong(PartBatch::sumBytes));
        double selectedPartBytes = parts.stream()
                .mapToDouble(part -> (double) part.blob().sizeBytes()
                        * countSelectedTicks(part)
                        / (part.lastTick() - part.firstTick() + 1))
                .sum();
        Path sampleDirectory = Files.createTempDirectory(directory, "sample-");
        try (var batch = new PartBatch(source, largestBatch, sampleDirectory, TransferListener.NONE)) {
            OutputParts content = batch.getContent();
            if (content.listTicks().isEmpty()) {
                return 0;
            }
            Sample sample = writeSample(content, sampleDirectory);
            double rowFactor = selectedPartBytes
                    / PartBatch.sumBytes(largestBatch)
                    * content.sumOutputBytes()
                    / sample.outputBytes();
            ResultSchema schema = schemasByFirstTick.lastEntry().getValue();
            double estimatedBytes = sample.sortFileBytes();
            for (RowTable table : schema.rowTables()) {
                estimatedBytes += rowFactor * sumFileBytes(sampleDirectory, table.name());
            }
            int firstTick = Math.max(selection.firstTick(), parts.getFirst().firstTick());
            for (CounterTable table : schema.counterTables()) {
                estimatedBytes += (double) sumFileBytes(sampleDirectory, table.name())
                        * countPeriods(table, firstTick, selection.lastTick())
                        / countPeriods(table, sample.firstTick(), sample.lastTick());
            }
            return (long) estimatedBytes;
        } finally {
            PathUtils.deleteDirectory(sampleDirectory);
        }
    }

    private record Sample(int firstTick, int lastTick, long outputBytes, long sortFileBytes) {}

    /** Takes the last ticks, because the first may be the start of the run, which is not typical. */
    private Sample writeSample(OutputParts content, Path directory) throws IOException {
        int lastTick = content.listTicks().last();
        int firstTick = lastTick;
        long outputBytes = 0;
        long maxTickBytes = 0;
        for (int tick : content.listTicks().descendingSet()) {
            long tickBytes = content.readOutputs(tick).stream()
                    .mapToLong(MemorySegment::byteSize)
                    .sum();
            if (outputBytes < SAMPLE_BYTES) {
                firstTick = tick;
                outputBytes += tickBytes;
            }
            if (tick >= selection.firstTick() && tick <= selection.lastTick()) {
                maxTickBytes = Math.max(maxTickBytes, tickBytes);
            }
        }
        try (var tables = new OutputTables(
                directory,
                schemasByFirstTick,
                new ResultSelection(selection.tableName(), selection.formats(), firstTick, lastTick),
                ids,
                vertexCount)) {
            for (int tick : content.listTicks().tailSet(firstTick)) {
                ResultSchema schema = Objects.requireNonNull(schemasByFirstTick.floorEntry(tick))
                        .getValue();
                tables.appendMappedTick(tick, schema, content.readOutputs(tick));
            }
            tables.commitFiles(lastTick);
            return new Sample(
                    firstTick,
                    lastTick,
                    outputBytes,
                    tables.estimateSortFileBytes((double) maxTickBytes / outputBytes));
        }
    }

    private long sumFileBytes(Path directory, String tableName) {
        return selection.listFileNames(tableName).stream()
                .mapToLong(name -> directory.resolve(name).toFile().length())
                .sum();
    }

    /** Returns the number of periods that overlap {@code firstTick..lastTick}. */
    private static long countPeriods(CounterTable table, int firstTick, int lastTick) {
        CounterTable.Period period = table.period();
        return 1L
                + Math.floorDiv(lastTick - period.firstTick(), period.tickCount())
                - Math.floorDiv(firstTick - period.firstTick(), period.tickCount());
    }

    private int countSelectedTicks(Artifacts.OutputPart part) {
        return Math.min(part.lastTick(), selection.lastTick()) - Math.max(part.firstTick(), selection.firstTick()) + 1;
    }
}
