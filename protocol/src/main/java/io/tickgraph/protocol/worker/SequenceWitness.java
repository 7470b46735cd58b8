package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.Disk;
import java.io.IOException;
import java.util.List;

/**
 * Remembers, across restarts, the highest commit-log sequence that this worker has seen. Coordinators that are behind it
 * have lost committed entries. The value is the name of an empty file, so it cannot be torn.
 */
final class SequenceWitness {
    private static final String DIRECTORY = "witness";

    private final Environment environment;
    private final Disk disk;
    private long sequence;
    private long storedSequence;
    private boolean isStoring;

    SequenceWitness(Environment environment, Disk disk) {
        this.environment = environment;
        this.disk = disk;
    }

    /** Returns the stored sequence. Runs in a task. */
    long readStoredSequence() throws IOException {
        return Worker.listNumbers(disk, DIRECTORY).stream()
                .mapToLong(Long::longValue)
                .max()
                .orElse(0);
    }

    long getSequence() {
        return sequence;
    }

    void recordSequence(long observedSequence) {
        sequence = Math.max(sequence, observedSequence);
        if (!isStoring && sequence > storedSequence) {
            isStoring = true;
            long value = sequence;
            environment.submit(
                    Environment.Lane.DISK,
                    () -> storeSequence(value),
                    stored -> {
                        storedSequence = stored;
                        finishStoring();
                    },
                    _ -> finishStoring());
        }
    }

    private void finishStoring() {
        environment.schedule(SECOND_NANOS, () -> {
            isStoring = false;
            recordSequence(sequence);
        });
    }

    private long storeSequence(long value) throws IOException {
        List<Long> older = Worker.listNumbers(disk, DIRECTORY);
        if (!older.contains(value)) {
            disk.createFile(DIRECTORY + "/" + value).close();
        }
        disk.syncDirectory(DIRECTORY);
        for (long other : older) {
            if (other < value) {
                disk.deletePath(DIRECTORY + "/" + other);
            }
        }
        return value;
    }
}
