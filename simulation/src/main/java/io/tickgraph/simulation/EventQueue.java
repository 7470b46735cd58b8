package io.tickgraph.simulation;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events run in order of their time, then of their creation. */
final class EventQueue {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nanos;
    private long eventCount;

    private record Event(long nanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(sequence, other.sequence);
        }
    }

    long getNanos() {
        return nanos;
    }

    long getEventCount() {
        return eventCount;
    }

    void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nanos + Math.max(0, delayNanos), eventCount++, action));
    }

    /** Returns whether {@code condition} became true within {@code timeoutNanos}. */
    boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = nanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().nanos() > deadlineNanos) {
                nanos = deadlineNanos;
                return false;
            }
            Event event = events.remove();
            nanos = event.nanos();
            event.action().run();
        }
        return true;
    }
}
