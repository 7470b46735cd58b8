package io.tickgraph.engine.shard;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.signal.ShardSignals;
import java.util.function.Consumer;

/** The tick of any model: deliver the signals, find the active vertices, call the model, encode what it sends. */
record GeneralSteps(ShardSchedule schedule, ShardSignals signals, VertexUpdater updater) implements TickSteps {
    @Override
    public VertexUpdater getUpdater() {
        return updater;
    }

    @Override
    public Traffic executeTick(GlobalsView view, BatchSet inbox, boolean startsFork) {
        return finishTick(updateVertices(view, inbox, startsFork, _ -> {}));
    }

    /**
     * Returns the number of delivered signals.
     *
     * @param addVertices after tick 0, receives the vertices that are about to be updated, and may add others
     */
    long updateVertices(GlobalsView view, BatchSet inbox, boolean startsFork, Consumer<IndexSet> addVertices) {
        int tick = view.tick();
        updater.beginTick(view, startsFork);
        if (startsFork) {
            updater.adaptVerticesToFork(tick);
        }
        long appliedCount =
                signals.receiveSignals(view.plan().createPastView(tick - 1, view.previousGlobals()), inbox, startsFork);
        if (tick == 0) {
            updater.initializeVertices();
        } else {
            updater.executeUpdates(view, addVertices);
        }
        return appliedCount;
    }

    Traffic finishTick(long appliedCount) {
        long sentCount = signals.finishTick();
        schedule.finishTick();
        return new Traffic(signals.encodeOutbox(), sentCount, appliedCount);
    }

    @Override
    public void prepareNextTick(GlobalsView sendingTick, boolean isDue) {
        signals.prepareDelivery(sendingTick);
        if (isDue) {
            // The prediction evaluates thresholds on the counters of the tick before.
            updater.executeEarlyUpdates(sendingTick.plan().createView(sendingTick.tick() + 1, sendingTick.globals()));
        }
    }

    @Override
    public void rollBackEarlyWork() {
        updater.rollBackEarlyUpdates();
    }

    @Override
    public int findNextWakeTick(int lastTick) {
        return signals.needsNextTick() ? lastTick + 1 : schedule.getNextUpdateTick(lastTick);
    }

    @Override
    public void writeState(ByteWriter output) {
        schedule.writeState(output);
        signals.writeState(output);
    }

    @Override
    public long hashState(long hash) {
        return Checksums.extendHash(Checksums.extendHash(hash, schedule.hashState()), signals.hashState());
    }

    @Override
    public void restoreState(ByteReader input) {
        schedule.restoreState(input);
        signals.restoreState(input);
    }
}
