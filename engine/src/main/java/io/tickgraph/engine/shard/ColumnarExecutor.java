package io.tickgraph.engine.shard;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Vertex;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.RejectedTickException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.output.OutputCollector;
import io.tickgraph.engine.signal.ShardSignals;
import io.tickgraph.engine.signal.ShardTopology;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Orders the steps of a shard's tick: deliver signals, find the active vertices, run the model, encode the results. */
final class ColumnarExecutor implements ShardExecutor {
    private static final int UPDATE_BATCH_SIZE = 128;

    /** The regions whose state is prefetched and updated together. */
    private static final int STRIPE_REGION_COUNT = 4;

    private static final ThreadLocal<IndexList> VERTEX_LIST = ThreadLocal.withInitial(IndexList::new);

    private final ModelDefinition model;
    private final UpdateLoop updateLoop;
    private final DeclaredPlan plan;
    private final GraphShard graph;
    private final MemorySegment shardFile;
    private final NativeArena arena = NativeArena.createWithHugePages();
    private final ShardState state;
    private final ShardSchedule schedule;
    private final ShardSignals signals;
    private final OutputCollector output;
    private final ShardVertex cursor;
    private final CheckedLong lastTick = new CheckedLong();

    /** The view of the last tick that this executor ran itself. */
    private @Nullable TickView lastView;

    /** Set while the state is being modified, so it remains set after an exception. */
    private boolean inconsistent;

    /** A failure in {@link #prepareNextTick}, which belongs to the next tick. */
    private @Nullable ModelException deferredFailure;

    /** Whether the state has been accessed since its last verification. */
    private boolean accessed;

    private @Nullable CorruptStateException corruption;
    private boolean closed;

    ColumnarExecutor(ModelProgram program, ShardTopology topology, MemorySegment shardFile) {
        model = program.model();
        updateLoop = program.updateLoop();
        plan = program.plan();
        this.shardFile = shardFile;
        graph = topology.getGraph();
        state = new ShardState(graph, model.fields(), arena);
        schedule = new ShardSchedule(model.timers(), state, graph.getVertexCount());
        signals = new ShardSignals(program.signalProgram(), topology, state, arena);
        output = new OutputCollector(model, graph);
        cursor = new ShardVertex(program, graph, state, schedule, signals, output);
        lastTick.set(-1);
        state.addCheckedState("last tick", lastTick);
    }

    @Override
    public long[] computeSetup(long[] globals) {
        checkUsable();
        var histograms = new AtomicReference<long[]>();
        runModelCode(
                -1,
                () -> histograms.set(
                        plan.computeHistograms(globals, model.samples(), graph.getVertexCount(), cursor::moveTo)));
        return Objects.requireNonNull(histograms.get());
    }

    @Override
    public TickResult executeTick(int tick, long[] globals, BatchSet inbox) {
        if (deferredFailure != null) {
            throw deferredFailure;
        }
        checkArguments(tick, globals, inbox, accessState(this::getNextWakeTick));
        return accessState(() -> computeTick(tick, globals, inbox));
    }

    private TickResult computeTick(int tick, long[] globals, BatchSet inbox) {
        GlobalsView view = plan.createView(tick, globals);
        boolean startsFork = plan.startsFork(globals);
        state.beginTick();
        long[] contributions = cursor.beginTick(view);
        IndexSet activeVertices = schedule.beginTick();
        if (tick > getLastTick() + 1) {
            signals.skipTicks();
        }
        signals.beginTick();
        if (startsFork) {
            cursor.setAdaptingToFork(true);
            visitAllVertices(tick, model.program()::adaptToFork);
            cursor.setAdaptingToFork(false);
        }
        long appliedCount = signals.receiveSignals(plan.createPastView(tick - 1, globals), inbox, startsFork);
        if (tick == 0) {
            visitAllVertices(tick, model.program()::initialize);
        } else {
            updateVertices(view, activeVertices);
        }
        long sentCount = signals.finishTick();
        lastTick.set(tick);
        lastView = view;
        return new TickResult(
                signals.encodeOutbox(),
                state.getDigest(),
                contributions,
                getNextWakeTick(),
                sentCount,
                appliedCount,
                output.drainOutput());
    }

    @Override
    public void prepareNextTick() {
        TickView sendingTick = lastView;
        if (sendingTick == null || deferredFailure != null) {
            return;
        }
        try {
            modifyState(() -> signals.prepareDelivery(sendingTick));
        } catch (ModelException failure) {
            deferredFailure = failure;
            inconsistent = false; // The state after the last tick is intact and may still be captured.
        }
    }

    @Override
    public void verifyState() {
        if (corruption != null || closed) {
            checkUsable();
        }
        if (accessed) {
            verifyChecksums();
        }
    }

    @Override
    public long computeFullDigest() {
        return accessState(state::computeFullDigest);
    }

    @Override
    public StateCapture captureState(boolean includeVertexIds) {
        byte[] auxiliaryState = accessState(this::encodeAuxiliaryState);
        verifyState();
        return state.startCapture(includeVertexIds, auxiliaryState);
    }

    @Override
    public void restoreState(InputStream input) throws IOException {
        if (getLastTick() >= 0) {
            throw new IllegalStateException(
                    "restoreState requires a new executor, but this one is at tick=" + getLastTick());
        }
        try {
            modifyState(() -> restoreAuxiliaryState(new ByteReader(state.restoreColumns(input))));
        } catch (IllegalArgumentException exception) {
            throw new IOException(
                    "Cannot restore shard=" + graph.getShardIndex() + ": " + exception.getMessage(), exception);
        }
    }

    @Override
    public void flipStateBit(long bitIndex) {
        modifyState(() -> state.flipBit(bitIndex));
    }

    @Override
    public void close() {
        closed = true;
        state.abortCapture();
        arena.close();
    }

    private byte[] encodeAuxiliaryState() {
        var encoded = new ByteWriter();
        encoded.writeVarint(graph.getShardIndex());
        encoded.writeVarint(getLastTick() + 1L);
        schedule.writeState(encoded);
        signals.writeState(encoded);
        return encoded.copyBytes();
    }

    private void restoreAuxiliaryState(ByteReader input) {
        int capturedShard = input.readCount();
        ByteReader.checkFormat(capturedShard == graph.getShardIndex(), "the capture belongs to shard=" + capturedShard);
        lastTick.set(input.readCount() - 1L);
        schedule.restoreState(input);
        signals.restoreState(input);
    }

    private void updateVertices(GlobalsView view, IndexSet activeVertices) {
        if (view.wakesAllVertices()) {
            activeVertices.addRange(0, graph.getVertexCount());
        }
        int regionCount = activeVertices.getRegionCount();
        schedule.fireTimers(view.tick(), 0, regionCount);
        signals.wakeRecipients(view.tick(), activeVertices);
        IndexList vertices = VERTEX_LIST.get();
        for (int region = 0; region < regionCount; region += STRIPE_REGION_COUNT) {
            int endRegion = Math.min(regionCount, region + STRIPE_REGION_COUNT);
            activeVertices.listRegions(region, endRegion, vertices);
            if (vertices.getSize() > 0) {
                // A malformed graph can address the padding of the per-vertex arrays.
                Objects.checkIndex(vertices.getValues()[vertices.getSize() - 1], graph.getVertexCount());
                runModelCode(view.tick(), () -> updateStripe(vertices.getValues(), vertices.getSize()));
            }
        }
    }

    private void updateStripe(int[] vertices, int count) {
        if (count < STRIPE_REGION_COUNT * IndexSet.REGION_SIZE / 2) {
            state.prefetchVertices(vertices, count);
        }
        // Short calls let the JIT compiler replace the loop's code without on-stack replacement.
        for (int start = 0; start < count; start += UPDATE_BATCH_SIZE) {
            updateLoop.updateVertices(cursor, vertices, start, Math.min(count, start + UPDATE_BATCH_SIZE));
        }
    }

    private void visitAllVertices(int tick, Consumer<Vertex> visitor) {
        runModelCode(tick, () -> {
            for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
                visitor.accept(cursor.moveTo(vertex));
            }
        });
    }

    /** Converts a failure of {@code code} into a {@link ModelException}. {@code tick} is -1 in a setup round. */
    private void runModelCode(int tick, Runnable code) {
        try {
            code.run();
        } catch (Throwable failure) {
            throw ModelException.wrapFailure(
                    "The model failed for vertex id=" + cursor.getId() + " in shard=" + graph.getShardIndex()
                            + (tick < 0 ? " in a sample predicate" : " at tick=" + tick),
                    failure);
        }
    }

    private int getLastTick() {
        return (int) lastTick.get();
    }

    private int getNextWakeTick() {
        int tick = getLastTick();
        return tick < 0 || signals.needsNextTick() ? tick + 1 : schedule.getNextUpdateTick(tick);
    }

    private void checkArguments(int tick, long[] globals, BatchSet inbox, int nextWakeTick) {
        if (tick <= getLastTick()
                || tick > nextWakeTick
                || inbox.getShardCount() != graph.getShardCount()
                || plan.needsSetup(globals)) {
            verifyChecksums();
            throw new RejectedTickException("shard=" + graph.getShardIndex() + " cannot execute tick=" + tick
                    + ": lastTick=" + getLastTick() + ", nextWakeTick=" + nextWakeTick + ", inbox shardCount="
                    + inbox.getShardCount() + ", needsSetup=" + plan.needsSetup(globals));
        }
    }

    private void verifyChecksums() {
        try {
            state.verifyState();
            accessed = false;
        } catch (CorruptStateException exception) {
            corruption = exception;
            throw exception;
        }
    }

    private void checkUsable() {
        if (corruption != null) {
            throw corruption;
        }
        boolean mapped = shardFile.scope().isAlive();
        if (closed || inconsistent || !mapped) {
            throw new IllegalStateException("The executor of shard=" + graph.getShardIndex() + " is unusable: closed="
                    + closed + ", failed=" + inconsistent + ", graph file mapped=" + mapped);
        }
    }

    private <T, E extends Exception> T accessState(StateAccess<T, E> access) throws E {
        checkUsable();
        inconsistent = true;
        accessed = true;
        try {
            T result = access.run();
            inconsistent = false;
            return result;
        } catch (RuntimeException | OutOfMemoryError failure) {
            verifyChecksums(); // A corrupt value can cause any failure.
            throw failure;
        } finally {
            // The arena frees its blocks once it is unreachable, which must not happen during a call.
            Reference.reachabilityFence(this);
        }
    }

    private <E extends Exception> void modifyState(StateUpdate<E> update) throws E {
        accessState(() -> {
            update.run();
            return this;
        });
    }

    @FunctionalInterface
    private interface StateUpdate<E extends Exception> {
        void run() throws E;
    }

    @FunctionalInterface
    private interface StateAccess<T, E extends Exception> {
        T run() throws E;
    }
}
