package io.tickgraph.engine.shard;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Timer;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.FieldColumn;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.TimerIndex;
import java.util.List;

/** The future updates that a shard's vertices have requested, by timer or for the next tick. */
final class ShardSchedule {
    private final int vertexCount;
    private final TimerIndex[] timerIndexes;
    private final TriggerWakes triggerWakes;
    private int detachedTimerIndex = -1;

    /** The vertices that called {@code stayActive} in the last finished tick. */
    private IndexSet requests;

    /** The vertices that have called it in the current tick. */
    private IndexSet newRequests;

    ShardSchedule(ModelDefinition model, ShardState state, int vertexCount, NativeArena arena) {
        List<Timer> timers = model.timers();
        this.vertexCount = vertexCount;
        timerIndexes = timers.stream()
                .map(timer -> new TimerIndex(state.addTimerColumn(timer), vertexCount))
                .toArray(TimerIndex[]::new);
        requests = new IndexSet(vertexCount);
        newRequests = new IndexSet(vertexCount);
        timers.forEach(timer -> state.addCheckedState("index of timer " + timer.name(), timerIndexes[timer.index()]));
        List.of(requests, newRequests).forEach(set -> state.addCheckedState("requested updates", set));
        triggerWakes = new TriggerWakes(model.triggers(), vertexCount, state, arena);
    }

    TriggerWakes getTriggerWakes() {
        return triggerWakes;
    }

    FieldColumn getTimerColumn(Timer timer) {
        return timerIndexes[timer.index()].getColumn();
    }

    /** Returns the index of {@code timer}, which the caller then fires in place of {@link #addDueVertices}. */
    TimerIndex detachTimer(Timer timer) {
        detachedTimerIndex = timer.index();
        return timerIndexes[detachedTimerIndex];
    }

    boolean hasRequests() {
        return !requests.isEmpty();
    }

    void activateInNextTick(int vertex) {
        newRequests.add(vertex);
    }

    /** Adds the vertices that have requested an update in {@code tick}, which is positive, to {@code vertices}. */
    void addDueVertices(int tick, IndexSet vertices) {
        vertices.addAll(requests);
        for (int index = 0; index < timerIndexes.length; index++) {
            if (index != detachedTimerIndex) {
                timerIndexes[index].fireTimers(tick, vertices);
            }
        }
    }

    /** Discards the requests of {@code tick}, and lets {@link #addDueVertices} find {@code dueVertices} again. */
    void abandonTick(int tick, IndexSet dueVertices) {
        newRequests.clear();
        for (TimerIndex index : timerIndexes) {
            index.lowerBounds(dueVertices, tick);
        }
    }

    void finishTick() {
        IndexSet previous = requests;
        previous.clear();
        requests = newRequests;
        newRequests = previous;
    }

    int getNextUpdateTick(int lastTick) {
        if (!requests.isEmpty()) {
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
        requests.writeTo(output);
    }

    /** Returns a hash of what {@link #writeState} writes. */
    long hashState() {
        return requests.getChecksum();
    }

    void restoreState(ByteReader input) {
        requests.readFrom(input, vertexCount);
    }
}
