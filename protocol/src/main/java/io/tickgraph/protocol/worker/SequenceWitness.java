package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LogPosition;
import io.tickgraph.protocol.LogWitness;
import io.tickgraph.storage.Disk;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Remembers, across restarts, how much of the commit log this worker has seen. Coordinators that lack it have lost
 * committed entries. The value is the name of an empty file, so it cannot be torn.
 */
final class SequenceWitness {
    private static final String DIRECTORY = "witness";

    /** The sequence and, from format version 4, the index and the history id. */
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})(?:_(-?\\d{1,18})_([0-9a-f]{1,16}))?");

    private final Environment environment;
    private final Disk disk;
    private LogWitness witness = LogWitness.NONE;
    private LogWitness storedWitness = LogWitness.NONE;
    private boolean isStoring;

    SequenceWitness(Environment environment, Disk disk) {
        this.environment = environment;
        this.disk = disk;
    }

    /** Runs in a task. */
    LogWitness readStoredWitness() throws IOException {
        return disk.listDirectory(DIRECTORY).stream()
                .map(SequenceWitness::parseFileName)
                .reduce(LogWitness.NONE, LogWitness::mergeWith);
    }

    LogWitness getWitness() {
        return witness;
    }

    void recordWitness(LogWitness observed) {
        witness = witness.mergeWith(observed);
        if (!isStoring && !witness.equals(storedWitness)) {
            isStoring = true;
            LogWitness value = witness;
            environment.submit(
                    Environment.Lane.DISK,
                    () -> storeWitness(value),
                    stored -> {
                        storedWitness = stored;
                        finishStoring();
                    },
                    _ -> finishStoring());
        }
    }

    private void finishStoring() {
        environment.schedule(SECOND_NANOS, () -> {
            isStoring = false;
            recordWitness(witness);
        });
    }

    private LogWitness storeWitness(LogWitness value) throws IOException {
        String fileName = value.sequence() + "_" + value.position().index() + "_"
                + Long.toHexString(value.position().historyId());
        List<String> storedNames = disk.listDirectory(DIRECTORY);
        if (!storedNames.contains(fileName)) {
            disk.createFile(DIRECTORY + "/" + fileName).close();
        }
        disk.syncDirectory(DIRECTORY);
        for (String name : storedNames) {
            if (!name.equals(fileName) && FILE_NAME.matcher(name).matches()) {
                disk.deletePath(DIRECTORY + "/" + name);
            }
        }
        return value;
    }

    private static LogWitness parseFileName(String fileName) {
        Matcher matcher = FILE_NAME.matcher(fileName);
        if (!matcher.matches()) {
            return LogWitness.NONE;
        }
        return new LogWitness(
                Long.parseLong(matcher.group(1)),
                matcher.group(2) == null
                        ? LogPosition.NONE
                        : new LogPosition(
                                Long.parseLong(matcher.group(2)), Long.parseUnsignedLong(matcher.group(3), 16)));
    }
}
