package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.message.ExecutorLimits;
import io.tickgraph.protocol.worker.heap.PinnedHeap;
import org.junit.jupiter.api.Test;

class PinnedHeapTest {
    private static final long LIMIT_BYTES = 100 << 20;

    private final PinnedHeap heap = new PinnedHeap(2 * LIMIT_BYTES);

    @Test
    void refusesOnlyTheRunThatHasFilledTheHeap() {
        PinnedHeap.Reservation large = heap.createReservation(1);
        PinnedHeap.Reservation small = heap.createReservation(2);
        large.addBytes(createRequest(LIMIT_BYTES, 0));

        assertThrows(OutOfMemoryError.class, () -> heap.createReservation(1).addBytes(createRequest(1, 0)));
        small.addBytes(createRequest(LIMIT_BYTES / 4, 0));
        assertThrows(OutOfMemoryError.class, () -> small.addBytes(createRequest(1, 0)));

        large.releaseBytes();
        small.addBytes(createRequest(LIMIT_BYTES / 2, 0));
    }

    @Test
    void refusesFirstExecutorOfRunThatCanNeverFit() {
        assertThrows(
                OutOfMemoryError.class, () -> heap.createReservation(2).addBytes(createRequest(1, LIMIT_BYTES + 1)));

        // The planner tells this run from one that must only wait by idleCount, which other runs do not change.
        heap.createReservation(1).addBytes(createRequest(1, LIMIT_BYTES));
        heap.createReservation(3).addBytes(createRequest(LIMIT_BYTES - 1, 1));
        assertEquals(
                LIMIT_BYTES,
                heap.computeLimits(2, new PinnedHeap.ExecutorSize(1, 0)).idleCount());
    }

    @Test
    void givesNothingToRunThatFitsOnlyInPart() {
        heap.createReservation(1).addBytes(createRequest(LIMIT_BYTES / 2, 1));

        assertThrows(
                OutOfMemoryError.class,
                () -> heap.createReservation(2).addBytes(createRequest(1, LIMIT_BYTES / 2 + 1)));
    }

    @Test
    void boundsTheSumOfRunsThatEachTakeAllTheyMay() {
        long totalBytes = 0;
        for (long runId = 1; runId <= 20; runId++) {
            int grantedBytes =
                    heap.computeLimits(runId, new PinnedHeap.ExecutorSize(1, 0)).requiredCount();
            assertTrue(grantedBytes > 0);
            heap.createReservation(runId).addBytes(createRequest(grantedBytes, 1));
            totalBytes += grantedBytes;
        }

        assertTrue(totalBytes <= LIMIT_BYTES / 2 * 3, "totalBytes=" + totalBytes);
    }

    @Test
    void admitsSmallRunBesideSparseRunAtItsLimit() {
        var size = new PinnedHeap.ExecutorSize(LIMIT_BYTES / 100, LIMIT_BYTES / 100);
        assertTrue(heap.tryClaim(1, new PinnedHeap.Request(size, 300, false)));

        assertTrue(heap.tryClaim(2, createRequest(LIMIT_BYTES / 4, 1)));
    }

    @Test
    void givesStandbysOnlyFreeBytes() {
        var size = new PinnedHeap.ExecutorSize(LIMIT_BYTES / 100, 0);
        heap.createReservation(1).addBytes(createRequest(LIMIT_BYTES / 10 * 9, 1));

        assertEquals(new ExecutorLimits(100, 25, 10), heap.computeLimits(2, size));
        assertThrows(
                OutOfMemoryError.class,
                () -> heap.createReservation(2).addBytes(new PinnedHeap.Request(size, 11, true)));
    }

    @Test
    void assumesSparseTrafficWhileOtherRunsAreSmall() {
        var size = new PinnedHeap.ExecutorSize(LIMIT_BYTES / 100, LIMIT_BYTES / 100);
        assertEquals(new ExecutorLimits(300, 300, 100), heap.computeLimits(2, size));

        heap.createReservation(1).addBytes(createRequest(LIMIT_BYTES / 100, 1));
        assertEquals(new ExecutorLimits(300, 294, 99), heap.computeLimits(2, size));

        heap.createReservation(3).addBytes(createRequest(LIMIT_BYTES / 100 * 59, 1));
        assertEquals(new ExecutorLimits(300, 40, 40), heap.computeLimits(2, size));
    }

    @Test
    void reloadsDiscardedExecutorWhileTheLimitIsExceeded() {
        PinnedHeap.Request request = createRequest(LIMIT_BYTES / 2, 2);
        PinnedHeap.Reservation discarded = heap.createReservation(1);
        assertTrue(heap.tryClaim(1, request));
        discarded.addBytes(request);
        heap.createReservation(1).addBytes(request);
        heap.createReservation(2).addBytes(createRequest(LIMIT_BYTES / 4, 1));

        discarded.releaseBytes();
        heap.updateClaim(1, LIMIT_BYTES);

        assertFalse(heap.tryClaim(2, createRequest(LIMIT_BYTES / 4, 2)));
        assertEquals(2, heap.computeLimits(1, request.size()).requiredCount());
        heap.createReservation(1).addBytes(request);
    }

    @Test
    void keepsClaimedBytesFromOtherRunsUntilThePlacementReleasesThem() {
        PinnedHeap.Request request = createRequest(LIMIT_BYTES / 10, 6);
        assertTrue(heap.tryClaim(1, request));
        assertFalse(heap.tryClaim(2, request));

        heap.updateClaim(1, LIMIT_BYTES / 10 * 4);

        assertTrue(heap.tryClaim(2, request));
    }

    private static PinnedHeap.Request createRequest(long fieldBytes, long executorCount) {
        return new PinnedHeap.Request(new PinnedHeap.ExecutorSize(fieldBytes, 0), executorCount, false);
    }
}
