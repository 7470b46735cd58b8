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
        large.addBytes(LIMIT_BYTES, "fields");

        assertThrows(
                ExecutorLostException.class, () -> heap.createReservation(1).addBytes(1, "fields"));
        small.addBytes(LIMIT_BYTES / 4, "fields");
        assertThrows(ExecutorLostException.class, () -> small.addBytes(1, "fields"));

        large.releaseBytes();
        small.addBytes(LIMIT_BYTES / 2, "fields");
    }
}
