package io.tickgraph.server.raft;

import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the segments that a crash has left into a durable log that continues the snapshot, and refuses corrupt ones
 * without changing them. Ratis refuses some of the former, shortens some of the latter, and leaks 16 MiB whenever it
 * refuses a log.
 */
final class SegmentRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRepair.class);
    private static final Pattern SEGMENT_NAME =
            Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");
    private static final String TORN_SEGMENT_NAME = "last-torn-segment";

    private final Path logDirectory;
    private final TermIndex snapshot;
    private final long truncationIndex;
    private final List<ValidSegment> validSegments = new ArrayList<>();

    /** @param endIndex the last index according to its name; empty for the open segment */
    private record Segment(Path file, long startIndex, OptionalLong endIndex) {}

    private record ValidSegment(Segment segment, SegmentContent.Entry lastEntry) {}

    /** @param snapshot the last entry of a durable and verified snapshot, or index -1 */
    private SegmentRepair(Path logDirectory, TermIndex snapshot, long truncationIndex) {
        this.logDirectory = logDirectory;
        this.snapshot = snapshot;
        this.truncationIndex = truncationIndex;
    }

    /** A crash during this method leaves files from which it reaches the same result. */
    static void repairSegments(Path logDirectory, TermIndex snapshot) throws IOException {
        var marker = new TruncationMarker(logDirectory);
        var repair =
                new SegmentRepair(logDirectory, snapshot, marker.findIndex().orElse(Long.MAX_VALUE));
        List<Segment> segments = repair.listSegments();
        repair.selectValidSegments(segments);
        repair.deleteOtherSegments(segments);
        for (ValidSegment segment : repair.validSegments) {
            repair.storeSegment(segment);
        }
        marker.deleteMarker();
    }

    private List<Segment> listSegments() throws IOException {
        var segments = new ArrayList<Segment>();
        for (Path file : StorageRepair.listFiles(logDirectory, _ -> true)) {
            Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                segments.add(
                        name.group(1) != null
                                ? new Segment(file, Long.parseLong(name.group(1)), OptionalLong.empty())
                                : new Segment(
                                        file,
                                        Long.parseLong(name.group(2)),
                                        OptionalLong.of(Long.parseLong(name.group(3)))));
            }
        }
        segments.sort(Comparator.comparingLong(Segment::startIndex).thenComparing(Segment::file));
        return segments;
    }

    private void selectValidSegments(List<Segment> segments) throws IOException {
        // A purge or a snapshot's installation may have left any subset of the segments before this index.
        long firstIndex = segments.stream()
                .mapToLong(Segment::startIndex)
                .filter(startIndex -> startIndex <= snapshot.getIndex() + 1)
                .max()
                .orElse(0);
        for (Segment segment : segments) {
            if (segment.startIndex() >= firstIndex
                    && segment.endIndex().orElse(Long.MAX_VALUE) > snapshot.getIndex()
                    && !selectEntries(segment)) {
                return;
            }
        }
    }

    /** Returns false if the log ends in or before {@code segment}. */
    private boolean selectEntries(Segment segment) throws IOException {
        var content = new SegmentContent(Files.readAllBytes(segment.file()));
        boolean isOpen = segment.endIndex().isEmpty();
        if (isOpen && content.hasInvalidEntry()) {
            byte[] completed = content.findCompletedContent().orElse(null);
            if (completed != null) {
                LOGGER.info(
                        "Completing the checksum of the entry at offset={} of {}",
                        content.getValidBytes(),
                        segment.file());
                PrivateFiles.writeAtomically(segment.file(), completed);
                return selectEntries(segment);
            }
            if (!content.isTornWrite()) {
                throw new IOException(segment.file() + " is corrupt at offset=" + content.getValidBytes());
            }
            retainTornSegment(segment.file(), content.getValidBytes());
        }
        // A truncation renames a segment without syncing its new size.
        List<SegmentContent.Entry> entries = content.getEntries().stream()
                .takeWhile(entry -> entry.index() <= segment.endIndex().orElse(Long.MAX_VALUE))
                .toList();
        long endIndex = segment.startIndex() + entries.size() - 1;
        if (!entries.isEmpty()
                && (entries.getFirst().index() != segment.startIndex()
                        || entries.getLast().index() != endIndex)) {
            throw new IOException(segment.file() + " has the entries of other indexes");
        }
        if (entries.stream()
                .anyMatch(entry -> entry.index() == snapshot.getIndex() && entry.term() != snapshot.getTerm())) {
            LOGGER.info(
                    "Discarding the log from {} on, which contradicts the snapshot at {}", segment.file(), snapshot);
            return false;
        }
        if (!entries.isEmpty() && endIndex > snapshot.getIndex()) {
            TermIndex last = getLastEntry();
            boolean isSuccessor = segment.startIndex() == last.getIndex() + 1
                    && entries.getFirst().term() >= last.getTerm();
            if (!isSuccessor && (!validSegments.isEmpty() || segment.startIndex() > snapshot.getIndex())) {
                checkInterruptedTruncation(segment.file() + " does not continue the log, which ends at " + last);
                return false;
            }
            validSegments.add(new ValidSegment(segment, entries.getLast()));
        }
        if (!isOpen && endIndex < segment.endIndex().getAsLong()) {
            checkInterruptedTruncation(segment.file() + " is truncated or corrupt after index=" + endIndex);
            return false;
        }
        if (entries.isEmpty() && segment.startIndex() > getLastEntry().getIndex() + 1) {
            checkInterruptedTruncation("The entries before " + segment.file() + " are missing");
        }
        return true;
    }

    /** A sector that the disk has zeroed looks like a torn write, so the original is kept until the next one. */
    private void retainTornSegment(Path file, int offset) throws IOException {
        Path original = logDirectory.resolve(TORN_SEGMENT_NAME);
        LOGGER.info("Discarding a torn write at offset={} of {}; the original is {}", offset, file, original);
        Files.deleteIfExists(original);
        Files.createLink(original, file);
    }

    private TermIndex getLastEntry() {
        if (validSegments.isEmpty()) {
            return snapshot;
        }
        SegmentContent.Entry entry = validSegments.getLast().lastEntry();
        return TermIndex.valueOf(entry.term(), entry.index());
    }

    private void checkInterruptedTruncation(String damage) throws IOException {
        if (getLastEntry().getIndex() + 1 < truncationIndex) {
            throw new IOException(damage);
        }
        LOGGER.info("Completing a truncation from index={}: {}", truncationIndex, damage);
    }

    /** Deletes the newest first, so that the reason for deleting a segment outlasts it. */
    private void deleteOtherSegments(List<Segment> segments) throws IOException {
        for (Segment segment : segments.reversed()) {
            if (validSegments.stream().noneMatch(valid -> valid.segment().equals(segment))) {
                Files.delete(segment.file());
                PrivateFiles.syncPath(logDirectory);
            }
        }
    }

    private void storeSegment(ValidSegment valid) throws IOException {
        Segment segment = valid.segment();
        Path file = segment.file();
        boolean isOpen = segment.endIndex().isEmpty();
        if (isOpen || Files.size(file) != valid.lastEntry().endOffset()) {
            // After a failed fsync, Linux serves the lost pages from its cache and lets the next fsync succeed.
            PrivateFiles.writeAtomically(
                    file,
                    Arrays.copyOf(Files.readAllBytes(file), valid.lastEntry().endOffset()));
        }
        Path closedFile = logDirectory.resolve(
                "log_" + segment.startIndex() + "-" + valid.lastEntry().index());
        if (!(isOpen && valid.equals(validSegments.getLast())) && !file.equals(closedFile)) {
            Files.move(file, closedFile, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
