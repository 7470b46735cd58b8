package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.PinnedRecords;
import io.tickgraph.storage.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** One task that executes consecutive log records again, and compares each result with the recorded position. */
final class Replay {
    /** Small records can yield large outboxes and many output rows. */
    private static final long MAX_HEAP_BYTES = 32L << 20;

    private final RunDescription run;
    private final PinnedRecords records;
    private final List<ExecutedTick> reproducedTicks = new ArrayList<>();
    private long heapBytes;

    Replay(RunDescription run, PinnedRecords records) {
        this.run = run;
        this.records = records;
    }

    /** Returns false at the first record that is not reproduced. Runs in a task, for about {@code sliceNanos}. */
    boolean replayRecords(Environment clock, LoadedShard loaded, long sliceNanos) throws Exception {
        long startNanos = clock.getNanos();
        for (Callable<LogRecord> reader : records.readers()) {
            LogRecord record = reader.call();
            LogRecord.Header header = record.decodeHeader();
            var request = new ExecutedTick.Request(
                    header.shard(), header.previous(), header.position().tick(), record::decodeInputs, record, 0);
            ExecutedTick executed = ExecutedTick.execute(clock, run, loaded, request);
            if (!executed.getPosition().equals(header.position())) {
                // A mismatch can fail the run, unless these checks blame this executor's memory.
                loaded.verifyMemory();
                return false;
            }
            reproducedTicks.add(executed);
            heapBytes += executed.getHeapBytes();
            // Two records per slice let a standby gain on a primary with which it takes turns.
            if (heapBytes > MAX_HEAP_BYTES
                    || (reproducedTicks.size() >= 2 && clock.getNanos() - startNanos > sliceNanos)) {
                break;
            }
        }
        return true;
    }

    List<ExecutedTick> getReproducedTicks() {
        return reproducedTicks;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    int getFailedTick() {
        return records.positions().get(reproducedTicks.size()).tick();
    }
}
