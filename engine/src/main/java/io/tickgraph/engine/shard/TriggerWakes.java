package io.tickgraph.engine.shard;

import io.tickgraph.api.Trigger;
import io.tickgraph.api.Vertex;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import java.util.List;
import org.agrona.UnsafeApi;

/**
 * Finds the vertices that triggers wake: all, except those that have called {@link Vertex#deferTriggerWakes}. Deferrals
 * are hints, so captures omit them, and the first tick after a restore wakes every vertex.
 */
final class TriggerWakes {
    /** Also the longest deferral, so that the low byte of a tick identifies it. */
    private static final int TICK_MASK = 0xFF;

    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long LOW_SEVEN_BITS = 0x7F * LOW_BITS;

    private final List<Trigger> triggers;
    private final int vertexCount;

    /** The low byte of each vertex's next tick. The first deferral allocates it. */
    private final CheckedArray dueTicks;

    /** The only tick for which {@link #dueTicks} is valid, or 0. */
    private final CheckedLong validTick = new CheckedLong();

    TriggerWakes(List<Trigger> triggers, int vertexCount, ShardState state, NativeArena arena) {
        this.triggers = triggers;
        this.vertexCount = vertexCount;
        dueTicks = new CheckedArray(vertexCount, Byte.BYTES, arena);
        dueTicks.enableAccessTracking();
        state.addCheckedState("deferred wakes", dueTicks);
        state.addCheckedState("tick of deferred wakes", validTick);
    }

    /** Adds the vertices that the triggers wake in the tick of {@code view}, which is positive, to {@code vertices}. */
    void addWokenVertices(GlobalsView view, IndexSet vertices) {
        if (!view.wakesAllVertices()) {
            return;
        }
        if (dueTicks.isAllocated() && validTick.get() == view.tick() && !hasWakingTransition(view)) {
            addDueVertices(view.tick(), vertices);
        } else {
            vertices.addRange(0, vertexCount);
        }
        validTick.set(view.tick() + 1L);
    }

    /** Cancels the deferrals of {@code vertices}, before their updates in {@code tick}. */
    void resetDeferrals(IndexList vertices, int tick) {
        for (int index = 0; dueTicks.isAllocated() && index < vertices.getSize(); index++) {
            dueTicks.set(vertices.getValues()[index], (tick + 1) & TICK_MASK);
        }
    }

    void discardDeferrals() {
        validTick.set(0);
    }

    void deferWakes(int vertex, int tick, int dueTick) {
        int delayTicks = Math.clamp((long) dueTick - tick, 1, TICK_MASK);
        if (!dueTicks.isAllocated()) {
            allocateDueTicks(tick);
        }
        dueTicks.set(vertex, (tick + delayTicks) & TICK_MASK);
    }

    /** Makes every vertex due in the tick after {@code tick}. */
    private void allocateDueTicks(int tick) {
        dueTicks.ensureAllocated();
        for (int vertex = 0; vertex < vertexCount; vertex++) {
            dueTicks.set(vertex, (tick + 1) & TICK_MASK);
        }
        if (validTick.get() == tick) {
            discardDeferrals(); // An early update precedes addWokenVertices, which must still wake all in this tick.
        }
    }

    /** Returns whether a trigger wakes all vertices for another reason than remaining active. */
    private boolean hasWakingTransition(GlobalsView view) {
        return triggers.stream().anyMatch(trigger -> switch (trigger.rule().wake()) {
            case NEVER -> false;
            case ON_ACTIVATION, WHILE_ACTIVE -> view.isActive(trigger) && !view.wasActive(trigger);
            case ON_CHANGE -> view.isActive(trigger) != view.wasActive(trigger);
        });
    }

    private void addDueVertices(int tick, IndexSet vertices) {
        dueTicks.markAccessed(0, vertexCount);
        long address = dueTicks.getAddress(0);
        long pattern = (tick & TICK_MASK) * LOW_BITS;
        for (int first = 0; first < vertexCount; first += Long.BYTES) {
            long difference = UnsafeApi.getLong(address + first) ^ pattern;
            // The high bit of each byte that is zero in difference.
            long matches = ~(((difference & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | difference | LOW_SEVEN_BITS);
            for (; matches != 0; matches &= matches - 1) {
                int vertex = first + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
                if (vertex < vertexCount) {
                    vertices.add(vertex);
                }
            }
        }
    }
}
