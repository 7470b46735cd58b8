package io.tickgraph.engine.shard;

import io.tickgraph.api.Timer;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.TimerIndex;
import java.util.List;

/** The future updates that a shard's vertices have requested, by timer or for the next tick. */
final class ShardSchedule {
    private final int vertexCount;
    private final TimerIndex[] timerIndexes;
    private IndexSet activeVertices;
    private IndexSet nextActiveVertices;

    ShardSchedule(List<Timer> timers, ShardState state, int vertexCount) {
        this.vertexCount = vertexCount;
        timerIndexes = timers.stream()
                .map(timer -> timer.isDerived()
                        ? state.addColumn("timer " + timer.name(), Integer.BYTES)
                        : state.getField(timer.fieldIndex()))
                .map(column -> new TimerIndex(column, vertexCount))
                .toArray(TimerIndex[]::new);
        activeVertices = new IndexSet(vertexCount);
        nextActiveVertices = new IndexSet(vertexCount);
        timers.forEach(timer -> state.addCheckedState("index of timer " + timer.name(), timerIndexes[timer.index()]));
        state.addCheckedState("active vertices", activeVertices);
        state.addCheckedState("active vertices", nextActiveVertices);
    }

    TimerIndex getTimerIndex(Timer timer) {
        return timerIndexes[timer.index()];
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

    /** Adds the vertices of a range of regions whose timer is due to the set that {@link #beginTick} returned. */
    void fireTimers(int tick, int firstRegion, int endRegion) {
        for (TimerIndex index : timerIndexes) {
            index.fireTimers(tick, firstRegion, endRegion, activeVertices);
        }
    }

    int getNextUpdateTick(int lastTick) {
        if (!nextActiveVertices.isEmpty()) {
            return lastTick + 1;
        }
        int nextTick = TickResult.NEVER;
        for (TimerIndex index : timerIndexes) {
            nextTick = Math.min(nextTick, index.findNextDueTick(lastTick));
        }
        return nextTick;
    }

    /** Writes the state that is not in columns. */
    void writeState(ByteWriter output) {
        nextActiveVertices.writeTo(output);
    }

    void restoreState(ByteReader input) {
        nextActiveVertices.readFrom(input, vertexCount);
    }
}
