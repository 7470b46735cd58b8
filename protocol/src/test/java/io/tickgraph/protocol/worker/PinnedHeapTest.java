package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.protocol.worker.heap.PinnedHeap;
import org.junit.jupiter.api.Test;

class PinnedHeapTest {
    private static final long LIMIT_BYTES = 100 << 20;

    @Test
    void refusesOnlyTheRunThatHasFilledTheHeap() {
        var heap = new PinnedHeap(2 * LIMIT_BYTES);
        PinnedHeap.Reservation large = heap.createReservation(1);
        PinnedHeap.Reservation small = heap.createReservation(2);
        large.addBytes(new PinnedHeap.Request(LIMIT_BYTES, 0));

        assertThrows(
                ExecutorLostException.class, () -> heap.createReservation(1).addBytes(new PinnedHeap.Request(1, 0)));
        small.addBytes(new PinnedHeap.Request(LIMIT_BYTES / 4, 0));
        assertThrows(OutOfMemoryError.class, () -> small.addBytes(new PinnedHeap.Request(1, 0)));

        large.releaseBytes();
        small.addBytes(new PinnedHeap.Request(LIMIT_BYTES / 2, 0));
    }

    @Test
    void refusesFirstExecutorOfRunThatCanNeverFit() {
        var heap = new PinnedHeap(2 * LIMIT_BYTES);
        heap.createReservation(1).addBytes(new PinnedHeap.Request(LIMIT_BYTES, LIMIT_BYTES));

        assertThrows(
                ExecutorLostException.class,
                () -> heap.createReservation(2).addBytes(new PinnedHeap.Request(1, LIMIT_BYTES + 1)));
    }

    @Test
    void givesNothingToRunThatFitsOnlyInPart() {
        var heap = new PinnedHeap(2 * LIMIT_BYTES);
        heap.createReservation(1).addBytes(new PinnedHeap.Request(LIMIT_BYTES / 2, LIMIT_BYTES / 2));

        assertThrows(
                OutOfMemoryError.class,
                () -> heap.createReservation(2).addBytes(new PinnedHeap.Request(1, LIMIT_BYTES / 2 + 1)));
    }
}
