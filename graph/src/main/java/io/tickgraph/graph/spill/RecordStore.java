package io.tickgraph.graph.spill;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** An unordered collection of fixed-width records on disk, in segments that are processed in parallel. */
public final class RecordStore {
    /** Processes the records of one segment. Called concurrently. */
    @FunctionalInterface
    public interface SegmentConsumer {
        void processSegment(long[] words) throws IOException;
    }

    private final SpillDirectory directory;
    private final int width;
    private final List<WordFile> segments = Collections.synchronizedList(new ArrayList<>());

    /** Creates a store whose records have {@code width} 64-bit words. */
    public RecordStore(SpillDirectory directory, int width) {
        this.directory = directory;
        this.width = width;
    }

    public int getWidth() {
        return width;
    }

    public long countRecords() {
        return segments.stream().mapToLong(WordFile::getWordCount).sum() / width;
    }

    /** Thread-safe. */
    public void addSegment(LongArrayList words) throws IOException {
        var segment = new WordFile(directory);
        segment.appendWords(words.elements(), words.size());
        segments.add(segment);
    }

    public void readSegments(SegmentConsumer consumer) throws IOException {
        Parallel.runTasks(
                segments.size(),
                index -> consumer.processSegment(segments.get(index).readWords()));
    }

    /** Stores each segment again after {@code consumer} has modified it. */
    public void updateSegments(SegmentConsumer consumer) throws IOException {
        Parallel.runTasks(segments.size(), index -> {
            long[] words = segments.get(index).removeWords();
            consumer.processSegment(words);
            segments.get(index).appendWords(words, words.length);
        });
    }

    /** Deletes each segment as it is read. */
    public void removeSegments(SegmentConsumer consumer) throws IOException {
        Parallel.runTasks(
                segments.size(),
                index -> consumer.processSegment(segments.get(index).removeWords()));
    }
}
