package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointBudgetTest {
    private static final long BYTES_PER_SECOND = 64L << 20;
    private static final int WRITE_BYTES = 256 << 10;

    private final CheckpointBudget budget = new CheckpointBudget(BYTES_PER_SECOND, 0);

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void limitsFirstSecondAfterIdleTimeToShareOfMachine(int workerCount) {
        budget.setSharingWorkerCount(workerCount, 0);
        long machineBytes = 0;
        while (budget.reserveBytes(WRITE_BYTES, 100 * SECOND_NANOS) <= SECOND_NANOS) {
            machineBytes += (long) WRITE_BYTES * workerCount;
        }
        assertTrue(
                machineBytes <= BYTES_PER_SECOND && machineBytes > BYTES_PER_SECOND * 3 / 4,
                "machineBytes=" + machineBytes);
    }

    @Test
    void retainsShareOfPausedWorker() {
        budget.setSharingWorkerCount(2, 0);
        long sharedNanos = budget.computeDurationNanos(WRITE_BYTES);

        budget.setSharingWorkerCount(1, 30 * SECOND_NANOS);
        assertEquals(sharedNanos, budget.computeDurationNanos(WRITE_BYTES));

        budget.setSharingWorkerCount(1, 90 * SECOND_NANOS);
        assertEquals(sharedNanos / 2, budget.computeDurationNanos(WRITE_BYTES));
    }
}
