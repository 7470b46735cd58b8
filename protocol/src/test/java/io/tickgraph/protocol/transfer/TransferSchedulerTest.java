package io.tickgraph.protocol.transfer;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferSchedulerTest {
    private static final long BYTES_PER_SECOND = 64L << 20;
    private static final int WRITE_BYTES = 256 << 10;

    private long nowNanos;
    private final TransferScheduler transfers = new TransferScheduler(BYTES_PER_SECOND, () -> nowNanos);

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void limitsFirstSecondAfterIdleTimeToShareOfMachine(int workerCount) {
        transfers.setSharingWorkerCount(workerCount);
        nowNanos = 100 * SECOND_NANOS;
        long machineBytes = 0;
        while (transfers.reserveBytes(WRITE_BYTES) <= SECOND_NANOS) {
            machineBytes += (long) WRITE_BYTES * workerCount;
        }
        assertTrue(
                machineBytes <= BYTES_PER_SECOND && machineBytes > BYTES_PER_SECOND * 3 / 4,
                "machineBytes=" + machineBytes);
    }

    @Test
    void throttlesOnlyTransfersThatCanWait() {
        assertTrue(transfers.isThrottled(TransferPriority.Repair.createForFile(100 << 20)));
        assertFalse(transfers.isThrottled(TransferPriority.Repair.createForFile(3L << 30)));
        assertTrue(transfers.isThrottled(new TransferPriority.Refresh(1.9)));
        assertFalse(transfers.isThrottled(new TransferPriority.Refresh(2)));
    }

    @Test
    void defersOtherTransfersOnlyWhileBlockingOneIsInProgress() {
        long durationNanos = transfers.computeDurationNanos(WRITE_BYTES);
        assertEquals(0, transfers.deferChunk(TransferPriority.URGENT, WRITE_BYTES));

        assertEquals(0, transfers.deferChunk(TransferPriority.BLOCKING, WRITE_BYTES));
        assertEquals(31 * durationNanos, transfers.deferChunk(TransferPriority.URGENT, WRITE_BYTES));
        assertEquals(31 * durationNanos, transfers.deferChunk(new TransferPriority.Refresh(2), WRITE_BYTES));
        assertEquals(0, transfers.deferChunk(TransferPriority.BLOCKING, WRITE_BYTES));

        nowNanos = SECOND_NANOS;
        assertEquals(0, transfers.deferChunk(TransferPriority.URGENT, WRITE_BYTES));
    }

    @Test
    void retainsShareOfPausedWorker() {
        transfers.setSharingWorkerCount(2);
        long sharedNanos = transfers.computeDurationNanos(WRITE_BYTES);

        nowNanos = 30 * SECOND_NANOS;
        transfers.setSharingWorkerCount(1);
        assertEquals(sharedNanos, transfers.computeDurationNanos(WRITE_BYTES));

        nowNanos = 90 * SECOND_NANOS;
        transfers.setSharingWorkerCount(1);
        assertEquals(sharedNanos / 2, transfers.computeDurationNanos(WRITE_BYTES));
    }
}
