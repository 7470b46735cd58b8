package io.tickgraph.engine.shard;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.RejectedTickException;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.kernel.KernelTables;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.output.OutputCollector;
import io.tickgraph.engine.selection.ShardSelection;
import io.tickgraph.engine.signal.ShardSignals;
import io.tickgraph.engine.signal.ShardTopology;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A shard whose state is in checked columns. It guards and captures that state, and its {@link TickSteps} advance it. */
final class ColumnarExecutor implements ShardExecutor {
    private final ModelDefinition model;
    private final DeclaredPlan plan;
    private final GraphShard graph;
    private final MemorySegment shardFile;
    private final NativeArena arena = NativeArena.createWithHugePages();
    private final ShardState state;
    private final ShardSignals signals;
    private final OutputCollector output;
    private final TickSteps steps;
    private final VertexUpdater updater;
    private final CheckedLong lastTick = new CheckedLong();
    private final CheckedLong nextWakeTick = new CheckedLong();

    /** The view of the last tick that this executor ran itself, until the next tick is prepared. */
    private @Nullable GlobalsView lastView;

    /** The hash of the globals of {@link #lastView}. After a mismatch, the next tick is not prepared. */
    private long lastViewHash;

    /** The result of {@link #hashAuxiliaryState} after the last tick or the restore. A capture must have the same. */
    private long auxiliaryHash;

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
        plan = program.plan();
        this.shardFile = shardFile;
        graph = topology.getGraph();
        state = new ShardState(graph, model.fields(), arena);
        var schedule = new ShardSchedule(model, state, graph.getVertexCount(), arena);
        signals = new ShardSignals(program.signalProgram(), topology, state, arena);
        output = new OutputCollector(model, graph);
        ShardSelection[] selections = ShardSelection.createSelections(plan, graph, state, arena);
        Function<ProgramLoops, GeneralSteps> createGeneralSteps = loops -> new GeneralSteps(
                schedule,
                signals,
                new VertexUpdater(program, loops, graph, state, schedule, signals, output, selections));
        KernelTables tables = program.kernelTables();
        steps = tables == null
                ? createGeneralSteps.apply(program.loops())
                : new KernelSteps(tables, program.loops(), createGeneralSteps, graph, state, output, arena);
        updater = steps.getUpdater();
        lastTick.set(-1);
        state.addCheckedState("last tick", lastTick);
        state.addCheckedState("next wake tick", nextWakeTick);
        state.addCheckedState("output of early updates", output);
        auxiliaryHash = hashAuxiliaryState();
    }

    @Override
    public long[] computeSetup(long[] globals) {
        return accessState(() -> {
            if (!updater.canAnswerRound(globals, getLastTick())) {
                return new long[0];
            }
            steps.rollBackEarlyWork();
            var term = new SetupTerm();
            term.appendSummands(
                    updater.runSetupRound(vertices -> plan.computeHistograms(globals, model, graph, vertices)));
            updater.appendSelectionTerms(globals, getLastTick(), term);
            return term.encodeTerm();
        });
    }

    @Override
    public TickResult executeTick(int tick, long[] globals, BatchSet inbox) {
        if (deferredFailure != null) {
            throw deferredFailure;
        }
        checkArguments(tick, globals, inbox);
        SimdWarmUp.recordVertexTicks(graph.getVertexCount());
        return accessState(() -> computeTick(tick, globals, inbox));
    }

    private TickResult computeTick(int tick, long[] globals, BatchSet inbox) {
        GlobalsView view = plan.createView(tick, globals);
        state.beginTick();
        if (tick > getLastTick() + 1) {
            signals.skipTicks();
        }
        TickSteps.Traffic traffic = steps.executeTick(view, inbox, plan.startsFork(globals));
        lastTick.set(tick);
        nextWakeTick.set(findNextWakeTick());
        lastView = view;
        lastViewHash = Checksums.weighWords(view.globals());
        auxiliaryHash = hashAuxiliaryState();
        return new TickResult(
                traffic.outbox(),
                state.getDigest(),
                auxiliaryHash,
                updater.drainContributions(),
                (int) nextWakeTick.get(),
                traffic.sentCount(),
                traffic.appliedCount(),
                output.drainOutput());
    }

    @Override
    public void setCrossChecking(boolean isEnabled) {
        updater.setCrossChecking(isEnabled && model.scenarioVersion() > ScenarioHistory.THIRD_VERSION);
    }

    @Override
    public void prepareNextTick() {
        GlobalsView sendingTick = lastView;
        if (sendingTick == null || Checksums.weighWords(sendingTick.globals()) != lastViewHash) {
            return;
        }
        lastView = null;
        try {
            modifyState(() -> steps.prepareNextTick(sendingTick, nextWakeTick.get() == sendingTick.tick() + 1L));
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
        return accessState(() -> {
            steps.rollBackEarlyWork();
            return state.computeFullDigest();
        });
    }

    @Override
    public StateCapture captureState(boolean includeVertexIds) {
        byte[] auxiliaryState = accessState(this::encodeAuxiliaryState);
        verifyState();
        if (hashAuxiliaryState() != auxiliaryHash) {
            corruption = new CorruptStateException(graph.getShardIndex(), "state outside the digest");
            throw corruption;
        }
        return state.startCapture(includeVertexIds, auxiliaryState);
    }

    @Override
    public long estimateCaptureBytes() {
        return state.estimateCaptureBytes();
    }

    @Override
    public void limitCaptureBytes(long limitBytes) {
        state.limitCaptureBytes(limitBytes);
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
        steps.close();
        arena.close();
    }

    long getNativeBytes() {
        return arena.getSizeBytes();
    }

    private byte[] encodeAuxiliaryState() {
        steps.rollBackEarlyWork();
        var encoded = new ByteWriter();
        encoded.writeVarint(graph.getShardIndex());
        encoded.writeVarint(getLastTick() + 1L);
        steps.writeState(encoded);
        return encoded.copyBytes();
    }

    private void restoreAuxiliaryState(ByteReader input) {
        int capturedShard = input.readCount();
        ByteReader.checkFormat(capturedShard == graph.getShardIndex(), "the capture belongs to shard=" + capturedShard);
        lastTick.set(input.readCount() - 1L);
        steps.restoreState(input);
        nextWakeTick.set(findNextWakeTick());
        auxiliaryHash = hashAuxiliaryState();
    }

    /** See {@link TickResult#auxiliaryHash}. State that captures omit must stay out, since a restore changes it. */
    private long hashAuxiliaryState() {
        return steps.hashState(state.hashAuxiliaryColumns());
    }

    private int getLastTick() {
        return (int) lastTick.get();
    }

    private int findNextWakeTick() {
        int tick = getLastTick();
        return tick < 0 ? 0 : steps.findNextWakeTick(tick);
    }

    private void checkArguments(int tick, long[] globals, BatchSet inbox) {
        checkUsable();
        int lastSource = inbox.getBatchCount() == 0 ? -1 : inbox.peers()[inbox.getBatchCount() - 1];
        if (tick <= getLastTick()
                || tick > nextWakeTick.get()
                || lastSource >= graph.getShardCount()
                || plan.needsSetup(globals)) {
            verifyChecksums();
            throw new RejectedTickException("shard=" + graph.getShardIndex() + " cannot execute tick=" + tick
                    + ": lastTick=" + getLastTick() + ", nextWakeTick=" + nextWakeTick.get() + ", lastSource="
                    + lastSource + ", needsSetup=" + plan.needsSetup(globals));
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
