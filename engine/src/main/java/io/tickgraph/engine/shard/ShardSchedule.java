package io.tickgraph.engine.shard;

import io.tickgraph.api.Timer;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.StateColumn;
import io.tickgraph.engine.state.TimerIndex;
import java.util.Arrays;
import java.util.List;

/** The future updates that a shard's vertices have requested, by timer or for the next tick. */
final class ShardSchedule {
    private final ShardState state;
    private final int vertexCount;
    private final StateColumn[] timerColumns;
    private final TimerIndex[] timerIndexes;
    private IndexSet activeVertices;
    private IndexSet nextActiveVertices;

    ShardSchedule(List<Timer> timers, ShardState state, int vertexCount) {
        this.state = state;
        this.vertexCount = vertexCount;
        timerColumns = timers.stream()
                .map(timer -> timer.isDerived()
                        ? state.addColumn("timer " + timer.name(), Integer.BYTES)
                        : state.getField(timer.fieldIndex()))
                .toArray(StateColumn[]::new);
        timerIndexes = Arrays.stream(timerColumns)
                .map(column -> new TimerIndex(column, vertexCount))
                .toArray(TimerIndex[]::new);
        activeVertices = new IndexSet(vertexCount);
        nextActiveVertices = new IndexSet(vertexCount);
        timers.forEach(timer -> state.addCheckedState("index of timer " + timer.name(), timerIndexes[timer.index()]));
        state.addCheckedState("active vertices", activeVertices);
        state.addCheckedState("active vertices", nextActiveVertices);
    }

    int getTimer(Timer timer, int vertex) {
        return (int) timerColumns[timer.index()].getAndMark(vertex);
    }

    void setTimer(Timer timer, int vertex, long vertexId, int dueTick) {
        timerIndexes[timer.index()].addTimer(vertex, dueTick == 0 ? TickResult.NEVER : dueTick);
        if (timer.isDerived()) {
            timerColumns[timer.index()].setBits(vertex, dueTick);
        } else {
            state.setField(timerColumns[timer.index()], vertex, vertexId, dueTick);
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
