package io.tickgraph.engine.shard;

import io.tickgraph.api.Timer;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.StateColumn;
import io.tickgraph.engine.state.TimerQueue;
import java.util.List;

/** The future updates that a shard's vertices have requested, by timer or for the next tick. */
final class ShardSchedule {
    private final ShardState state;
    private final int vertexCount;
    private final StateColumn[] timerColumns;
    private final TimerQueue timerQueue;
    private IndexSet activeVertices;
    private IndexSet nextActiveVertices;

    ShardSchedule(List<Timer> timers, ShardState state, int vertexCount, NativeArena arena) {
        this.state = state;
        this.vertexCount = vertexCount;
        timerColumns = timers.stream()
                .map(timer -> timer.isDerived()
                        ? state.addColumn("timer " + timer.name(), Integer.BYTES)
                        : state.getField(timer.fieldIndex()))
                .toArray(StateColumn[]::new);
        timerQueue = new TimerQueue(timerColumns, vertexCount, arena);
        activeVertices = new IndexSet(vertexCount);
        nextActiveVertices = new IndexSet(vertexCount);
    }

    int getTimer(Timer timer, int vertex) {
        return (int) timerColumns[timer.index()].getBits(vertex);
    }

    void setTimer(Timer timer, int vertex, long vertexId, int dueTick) {
        int oldDueTick = getTimer(timer, vertex);
        if (oldDueTick == dueTick) {
            return;
        }
        timerQueue.replaceTimer(vertex, oldDueTick, dueTick);
        if (timer.isDerived()) {
            timerColumns[timer.index()].setBits(vertex, dueTick);
        } else {
            state.setField(timer.fieldIndex(), vertex, vertexId, dueTick);
        }
    }

    void activateInNextTick(int vertex) {
        nextActiveVertices.add(vertex);
    }

    /** Returns the set of vertices to update in the new tick, starting with those that the previous tick requested. */
    IndexSet beginTick() {
        IndexSet previous = activeVertices;
        previous.clear();
        activeVertices = nextActiveVertices;
        nextActiveVertices = previous;
        return activeVertices;
    }

    /** Adds the vertices with a due timer to the set that {@link #beginTick} returned. */
    void fireTimers(int tick) {
        timerQueue.fireTimers(tick, activeVertices);
    }

    int getNextUpdateTick(int lastTick) {
        return nextActiveVertices.isEmpty() ? timerQueue.getNextDueTick() : lastTick + 1;
    }

    /** Writes the state that is not in columns. */
    void writeState(ByteWriter output) {
        nextActiveVertices.writeTo(output);
    }

    void restoreState(ByteReader input, int lastTick) {
        nextActiveVertices.readFrom(input, vertexCount);
        timerQueue.rebuildIndex(Math.max(0, lastTick));
    }
}
