package io.tickgraph.engine.shard;

import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.event.EventProgram;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.kernel.AttemptDelivery;
import io.tickgraph.engine.kernel.DetailedDelivery;
import io.tickgraph.engine.kernel.EventKernel;
import io.tickgraph.engine.kernel.KernelTables;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.output.OutputCollector;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/**
 * The tick of an {@link EventProgram}. The {@link EventKernel} sends all attempts and applies the tabulated changes. Only the
 * vertices with another change or another cause of waking take the {@link GeneralSteps}.
 */
final class KernelSteps implements TickSteps {
    private final GeneralSteps general;
    private final OutputCollector output;
    private final EventKernel kernel;

    /** {@code createGeneralSteps} receives the loops that the general steps must use in place of {@code loops}. */
    KernelSteps(
            KernelTables tables,
            ProgramLoops loops,
            Function<ProgramLoops, GeneralSteps> createGeneralSteps,
            GraphShard graph,
            ShardState state,
            OutputCollector output,
            NativeArena arena) {
        this.output = output;
        EventProgram program = tables.program();
        general = createGeneralSteps.apply(new ProgramLoops(
                UpdateLoop.visitBlock(program::initializeWithoutSending),
                (cursor, _) -> updateBlock(ShardBlock.createForBatch(cursor)),
                UpdateLoop.visitBlock(program::adaptWithoutSending),
                loops.classifiers(),
                loops.minWakeUnits()));
        kernel = new EventKernel(
                tables,
                graph,
                state,
                general.schedule().detachTimer(program.getTables().exitTick()),
                this::readBlocks,
                arena);
    }

    @Override
    public VertexUpdater getUpdater() {
        return general.updater();
    }

    @Override
    public Traffic executeTick(GlobalsView view, BatchSet inbox, boolean startsFork) {
        AttemptDelivery delivery = kernel.getDelivery();
        DetailedDelivery detailed = kernel.getDetailedDelivery();
        BatchSet otherSignals = detailed.decodeInbox(delivery.decodeInbox(inbox));
        boolean needsModel = general.updater().usesSelections(view.globals());
        if (needsModel) {
            kernel.restoreColumns();
        } else if (startsFork || view.wakesAllVertices() || otherSignals.data().length > 0) {
            kernel.rollBackEarlyChanges();
        }
        long appliedCount = general.updateVertices(
                view,
                otherSignals,
                startsFork,
                vertices -> kernel.applyChanges(view.tick(), startsFork, needsModel, vertices));
        kernel.finishTick(view.tick(), output.getContributions());
        Traffic others = general.finishTick(appliedCount);
        return new Traffic(
                delivery.drainOutbox(detailed.drainOutbox(others.outbox())),
                others.sentCount() + delivery.getSentCount() + detailed.getSentCount(),
                others.appliedCount() + delivery.getAppliedCount() + detailed.getAppliedCount());
    }

    @Override
    public void prepareNextTick(GlobalsView sendingTick, boolean isDue) {
        int tick = sendingTick.tick() + 1;
        if (isDue
                && !general.signals().needsNextTick()
                && !general.schedule().hasRequests()
                && !general.updater().usesSelections(sendingTick.globals())
                && !sendingTick.plan().createView(tick, sendingTick.globals()).wakesAllVertices()) {
            kernel.applyEarlyChanges(tick);
        }
    }

    @Override
    public void rollBackEarlyWork() {
        kernel.restoreColumns();
    }

    @Override
    public int findNextWakeTick(int lastTick) {
        int tick = kernel.findNextTick(lastTick);
        return tick == lastTick + 1 ? tick : Math.min(tick, general.findNextWakeTick(lastTick));
    }

    @Override
    public void writeState(ByteWriter writer) {
        general.writeState(writer);
        kernel.writeState(writer);
    }

    @Override
    public long hashState(long hash) {
        return Checksums.extendHash(general.hashState(hash), kernel.hashState());
    }

    @Override
    public void restoreState(ByteReader input) {
        general.restoreState(input);
        kernel.restoreState(input);
    }

    @Override
    public void close() {
        kernel.close();
    }

    private void updateBlock(ShardBlock block) {
        kernel.updateBlock(block, block.getVertices());
    }

    private void readBlocks(int[] vertices, int count, ObjIntConsumer<VertexBlock> visitor) {
        int[] position = {0};
        general.updater().readVertices(vertices, count, (cursor, rowCount) -> {
            visitor.accept(ShardBlock.createForBatch(cursor), position[0]);
            position[0] += rowCount;
        });
    }
}
