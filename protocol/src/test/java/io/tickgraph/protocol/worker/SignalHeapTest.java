package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.worker.common.OpenResources;
import io.tickgraph.protocol.worker.heap.HeapBudget;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.protocol.worker.heap.TaskAdmission;
import io.tickgraph.protocol.worker.heap.UnreadableSpillException;
import io.tickgraph.protocol.worker.replica.RunDirectory;
import io.tickgraph.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignalHeapTest {
    private static final int BUDGET_BYTES = 1_000_000;
    private static final int BUFFER_BYTES = 10_000;

    @TempDir
    Path root;

    private final ScriptedEnvironment environment = new ScriptedEnvironment();
    private final OpenResources resources = new OpenResources(environment);
    private final HeapBudget budget = new HeapBudget(8L * BUDGET_BYTES);

    @AfterEach
    void closeFiles() {
        resources.closeAll(() -> {});
        environment.runFor(0);
    }

    @Test
    void spillsOnlyRunThatExceedsItsShare() throws IOException {
        var dense = new Run(1, Long.MAX_VALUE);
        var light = new Run(2, Long.MAX_VALUE);
        dense.addBuffers(70);
        environment.runFor(1000);
        assertEquals(List.of(), listFiles(), "A run may use the share that another leaves");

        light.addBuffers(30);
        environment.runFor(1000);
        assertEquals(30 * BUFFER_BYTES, light.countResidentBytes());
        assertTrue(dense.countResidentBytes() < BUDGET_BYTES / 2);
    }

    @Test
    void readsSpilledRangesAndDeletesUnusedFiles() throws IOException {
        var run = new Run(1, Long.MAX_VALUE);
        run.addBuffers(500);
        assertTrue(run.heap.isOverflowing());
        environment.runFor(1000);
        assertFalse(run.heap.isOverflowing());
        assertTrue(run.countResidentBytes() <= BUDGET_BYTES);
        for (int index = 0; index < run.buffers.size(); index++) {
            assertArrayEquals(createContent(index), run.buffers.get(index).readArray());
            int offset = index * 19;
            var range = new byte[Math.min(BUFFER_BYTES - offset, 1 + index * 11)];
            run.buffers.get(index).copyRange(offset, range, 0, range.length);
            assertArrayEquals(Arrays.copyOfRange(createContent(index), offset, offset + range.length), range);
        }
        run.buffers.clear();
        environment.runFor(1000);
        assertEquals(List.of(), listFiles());
    }

    @Test
    void reservesDiskOnlyForRecentSpills() throws IOException {
        var run = new Run(1, Long.MAX_VALUE);
        run.addBuffers(500);
        environment.runFor(200_000);
        long reserveBytes = budget.getSpillReserveBytes(1);
        assertEquals(500 * BUFFER_BYTES - run.countResidentBytes(), reserveBytes);

        run.buffers.clear();
        environment.runFor(50_000);
        assertEquals(reserveBytes, budget.getSpillReserveBytes(1));
        environment.runFor(70_000);
        assertEquals(0, budget.getSpillReserveBytes(1));
    }

    @Test
    void keepsNoObsoleteSignalsOnDiskForUnsealedRows() throws IOException {
        var run = new Run(1, Long.MAX_VALUE);
        for (int index = 0; index < 200; index++) {
            run.buffers.add(SpillableBytes.wrapRows(createContent(index)));
            run.heap.recordAllocation(BUFFER_BYTES);
            run.addBuffers(1);
        }
        environment.runFor(1000);
        assertTrue(run.countResidentBytes() <= BUDGET_BYTES);

        for (int index = 0; index < 200; index++) {
            run.buffers.remove(index + 1);
        }
        environment.runFor(1000);
        long fileBytes =
                listFiles().stream().mapToLong(path -> path.toFile().length()).sum();
        assertEquals(200 * BUFFER_BYTES - run.countResidentBytes(), fileBytes);
        for (int index = 0; index < 200; index++) {
            assertArrayEquals(createContent(index), run.buffers.get(index).readArray());
        }
    }

    @Test
    void detectsDamagedSpillFile() throws IOException {
        var run = new Run(1, Long.MAX_VALUE);
        run.addBuffers(100);
        environment.runFor(1000);
        Files.write(listFiles().getFirst(), new byte[8], StandardOpenOption.WRITE);
        SpillableBytes damaged = run.buffers.getLast();
        assertThrows(UnreadableSpillException.class, () -> damaged.copyRange(100, new byte[1], 0, 1));
        assertTrue(damaged.isUnreadable());
    }

    @Test
    void refusesTasksOfRunWithFullDiskUntilMemoryIsFree() throws Exception {
        var blocked = new Run(1, BUFFER_BYTES);
        var other = new Run(2, BUFFER_BYTES);
        blocked.addBuffers(120);
        environment.runFor(1000);
        var retryCount = new AtomicInteger();
        TaskAdmission.Attempt<String> refused = blocked.createAttempt(0, 0);
        assertEquals(Optional.empty(), refused.call());
        refused.finishAttempt(retryCount::incrementAndGet);
        environment.runFor(5000);
        assertEquals(0, retryCount.get());
        assertTrue(other.createAttempt(0, 0).call().isPresent());

        blocked.buffers.clear();
        environment.runFor(1000);
        assertEquals(1, retryCount.get());
    }

    @Test
    void countsUnexpectedlyLargeResultBeforeItsCallback() throws Exception {
        var run = new Run(1, Long.MAX_VALUE);
        TaskAdmission.Attempt<String> burst = run.createAttempt(0, 2 * BUDGET_BYTES);
        assertTrue(burst.call().isPresent());
        assertEquals(Optional.empty(), run.createAttempt(0, 0).call());
        burst.finishAttempt(() -> {});
        assertTrue(run.createAttempt(2 * BUDGET_BYTES, 0).call().isPresent(), "An oversized task is admitted alone");
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private static byte[] createContent(int seed) {
        var content = new byte[BUFFER_BYTES];
        new Random(seed).nextBytes(content);
        return content;
    }

    private final class Run implements SignalHeap.Holders {
        final List<SpillableBytes> buffers = new ArrayList<>();
        final SignalHeap heap;

        Run(long runId, long diskBytes) throws IOException {
            var directory =
                    new RunDirectory(environment, new LocalDisk(root, diskBytes), resources, () -> diskBytes, runId, 0);
            heap = new SignalHeap(environment, budget, runId, directory, this);
        }

        void addBuffers(int count) {
            for (int index = 0; index < count; index++) {
                buffers.add(new SpillableBytes(createContent(index)));
                heap.recordAllocation(BUFFER_BYTES);
            }
        }

        long countResidentBytes() {
            return BUFFER_BYTES
                    * buffers.stream()
                            .filter(buffer -> buffer.findArray() != null)
                            .count();
        }

        TaskAdmission.Attempt<String> createAttempt(int expectedBytes, int actualBytes) {
            return heap.getAdmission().createAttempt(() -> "result", expectedBytes, _ -> actualBytes);
        }

        @Override
        public void visitBuffers(Consumer<SpillableBytes> visitor) {
            buffers.forEach(visitor);
        }

        @Override
        public void visitStandbyBuffers(Consumer<SpillableBytes> visitor) {}

        @Override
        public long countRecordBytes() {
            return 0;
        }

        @Override
        public void evictDurableRecords() {}

        @Override
        public long countQueuedBytes() {
            return 0;
        }
    }
}
