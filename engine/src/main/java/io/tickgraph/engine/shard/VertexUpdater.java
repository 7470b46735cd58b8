package io.tickgraph.engine.shard;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.api.VertexView;
import io.tickgraph.engine.DryRuns;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.global.GlobalsView;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.output.OutputCollector;
import io.tickgraph.engine.selection.ShardSelection;
import io.tickgraph.engine.signal.ShardSignals;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.UndoLog;
import io.tickgraph.graph.GraphShard;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls the model for the active vertices of a shard.
 *
 * <p><b>Early updates</b> are those that timers and {@code stayActive} request, executed before the tick's inbox and
 * globals are known. They form one transaction. It is rolled back if an update fails, sends along one edge or reads a
 * signal, counter or aggregate, if their rows take too much heap, if a trigger differs from its prediction, or if the
 * previous tick's state is needed.
 */
final class VertexUpdater {
    /** The regions whose active vertices are listed at once. */
    private static final int STRIPE_REGION_COUNT = 64;

    /** After each consecutive abort, early updates are skipped for twice as many ticks, up to this number. */
    private static final int MAX_BACKOFF_TICKS = 255;

    /** For all shards of a run, since each keeps the rows of its early updates until the tick is released. */
    private static final long MAX_EARLY_ROW_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private static final int MIN_UNDO_CAPACITY = 4096;
    private static final ThreadLocal<IndexList> VERTEX_LIST = ThreadLocal.withInitial(IndexList::new);
    private static final ThreadLocal<IndexList> CLASS_LIST = ThreadLocal.withInitial(IndexList::new);

    private final List<Trigger> triggers;
    private final List<CounterTable> counterTables;
    private final boolean registersGroups;
    private final VertexProgram vertexProgram;
    private final ProgramLoops loops;
    private final GraphShard graph;
    private final UndoLog undoLog;
    private final ShardSchedule schedule;
    private final ShardSignals signals;
    private final OutputCollector output;
    private final ShardVertex cursor;
    private final ShardSelection[] selections;
    private final IndexSet activeVertices;
    private final IndexSet earlyVertices;

    /** The predicted view of the pending early updates; null if there are none. */
    private @Nullable GlobalsView earlyView;

    private int backoffTicks;
    private long nextAttemptTick;
    private boolean isCrossChecking;

    VertexUpdater(
            ModelProgram program,
            ProgramLoops loops,
            GraphShard graph,
            ShardState state,
            ShardSchedule schedule,
            ShardSignals signals,
            OutputCollector output,
            ShardSelection[] selections) {
        this.selections = selections;
        this.graph = graph;
        this.schedule = schedule;
        this.signals = signals;
        this.output = output;
        triggers = program.model().triggers();
        counterTables = program.model().counterTables();
        registersGroups = program.model().registersGroups();
        vertexProgram = program.model().program();
        this.loops = loops;
        undoLog = state.getUndoLog();
        cursor = new ShardVertex(program, graph, state, schedule, signals, output, selections);
        signals.setScaleFilter(new CursorScaleFilter(cursor, graph.getVertexCount(), loops.minWakeUnits()));
        // Setup rounds read the state before the tick, so early updates would always be rolled back. So does a wake
        // scale, which decides whether a failed signal fails the tick.
        boolean readsPreviousState =
                selections.length > 0 || !loops.minWakeUnits().isEmpty();
        nextAttemptTick = readsPreviousState ? Long.MAX_VALUE : 0;
        activeVertices = new IndexSet(graph.getVertexCount());
        earlyVertices = new IndexSet(graph.getVertexCount());
        state.addCheckedState("active vertices", activeVertices);
        state.addCheckedState("vertices of early updates", earlyVertices);
    }

    /** See {@link io.tickgraph.engine.ShardExecutor#setCrossChecking}. */
    void setCrossChecking(boolean isEnabled) {
        isCrossChecking = isEnabled;
        int maxDryRunCount = isEnabled ? DryRuns.computeMaxCallCount(graph.getShardCount()) : 0;
        cursor.setMaxDryRunCount(maxDryRunCount);
        signals.setMaxDryRunCount(maxDryRunCount);
    }

    /** Attempts the early updates of the tick of {@code predictedView}, at most once. */
    void executeEarlyUpdates(GlobalsView predictedView) {
        int tick = predictedView.tick();
        if (tick < nextAttemptTick || isCrossChecking) {
            return;
        }
        earlyView = predictedView;
        undoLog.beginTransaction();
        beginEffects(predictedView);
        output.beginFirstPass();
        cursor.setPhase(ShardVertex.Phase.EARLY);
        schedule.addDueVertices(tick, earlyVertices);
        if (attemptEarlyUpdates(tick) && output.sumExtraRowBytes() <= MAX_EARLY_ROW_BYTES / graph.getShardCount()) {
            signals.prepareCalls();
            output.suspendTick();
            backoffTicks = 0;
        } else {
            rollBackEarlyUpdates();
            output.releaseRows();
            backoffTicks = Math.min(MAX_BACKOFF_TICKS, 2 * backoffTicks + 1);
        }
        nextAttemptTick = tick + 1L + backoffTicks;
    }

    /** Restores the state after the last finished tick. */
    void rollBackEarlyUpdates() {
        if (earlyView != null) {
            undoLog.rollBackTransaction();
            schedule.abandonTick(earlyView.tick(), earlyVertices);
            signals.beginTick();
            earlyVertices.clear();
            earlyView = null;
        }
    }

    /** Starts a tick, or continues it after its early updates if they are valid under {@code view}. */
    void beginTick(GlobalsView view, boolean startsFork) {
        if (earlyView != null && !startsFork && !isCrossChecking && matchesPrediction(view, earlyView)) {
            undoLog.commitTransaction();
            output.resumeTick();
            cursor.setView(view);
        } else {
            rollBackEarlyUpdates();
            beginEffects(view);
        }
        for (ShardSelection selection : selections) {
            buildIndexIfNeeded(selection, view.globals(), view.tick());
            selection.beginTick(view, startsFork);
        }
    }

    void initializeVertices() {
        visitAllVertices(
                0, ShardVertex.Phase.REGULAR, withGroupRegistration(loops.initialize()), vertexProgram::initialize);
    }

    void adaptVerticesToFork(int tick) {
        visitAllVertices(
                tick,
                ShardVertex.Phase.ADAPTING_TO_FORK,
                withGroupRegistration(loops.adaptToFork()),
                vertexProgram::adaptToFork);
    }

    private UpdateLoop withGroupRegistration(UpdateLoop loop) {
        if (!registersGroups) {
            return loop;
        }
        return (batch, vertexCount) -> {
            loop.updateVertices(batch, vertexCount);
            for (int position = 0; position < vertexCount; position++) {
                batch.moveTo(position).registerGroups();
            }
        };
    }

    private void visitAllVertices(
            int tick, ShardVertex.Phase phase, UpdateLoop loop, @Nullable Consumer<Vertex> method) {
        cursor.setPhase(phase);
        schedule.getTriggerWakes().discardDeferrals();
        activeVertices.addRange(0, graph.getVertexCount());
        visitVertices(tick, activeVertices, loop, method);
        activeVertices.clear();
    }

    /** Executes the updates that were not early, including those that {@code addVertices} adds. The tick's signals must have been received. */
    void executeUpdates(GlobalsView view, Consumer<IndexSet> addVertices) {
        if (isCrossChecking) {
            schedule.getTriggerWakes().discardDeferrals();
        }
        schedule.getTriggerWakes().addWokenVertices(view, activeVertices);
        if (earlyView == null) {
            schedule.addDueVertices(view.tick(), activeVertices);
        }
        for (ShardSelection selection : selections) {
            selection.wakeVertices(activeVertices);
        }
        signals.wakeRecipients(view.tick(), activeVertices);
        earlyView = null;
        cursor.setPhase(ShardVertex.Phase.REGULAR);
        addVertices.accept(activeVertices);
        signals.setReaders(activeVertices);
        visitVertices(
                view.tick(),
                activeVertices,
                selections.length == 0 ? loops.update() : this::updateAndClassify,
                vertexProgram::update);
        earlyVertices.clear();
        activeVertices.clear();
    }

    /** Calls {@link ShardVertex#readVertices} for vertices in any order, within a tick. */
    void readVertices(int[] vertices, int count, UpdateLoop loop) {
        try {
            cursor.readVertices(vertices, count, false, loop);
        } catch (Throwable failure) {
            throw wrapFailure("at tick=" + cursor.getTick(), failure);
        }
    }

    long[] drainContributions() {
        return cursor.drainContributions();
    }

    /** Runs a setup round, which receives a function from a vertex index to its view. No early work may be pending. */
    long[] runSetupRound(Function<IntFunction<VertexView>, long[]> round) {
        if (isCrossChecking) {
            int lastVertex = graph.getVertexCount() - 1;
            DryRuns.callInReverse(1, 1, _ -> {
                var _ = round.apply(vertex -> cursor.moveToVertex(lastVertex - vertex));
            });
        }
        try {
            return round.apply(cursor::moveToVertex);
        } catch (Throwable failure) {
            throw wrapFailure("in a sample predicate or a census classifier", failure);
        }
    }

    /** Returns whether a selection must see the state before the tick of {@code globals}, or each of its changes. */
    boolean usesSelections(long[] globals) {
        for (ShardSelection selection : selections) {
            if (selection.isInUse(globals)) {
                return true;
            }
        }
        return false;
    }

    boolean canAnswerRound(long[] globals, int lastTick) {
        return Stream.of(selections).allMatch(selection -> selection.canAnswerRound(globals, lastTick));
    }

    /** Appends the terms of all selections in a setup round. */
    void appendSelectionTerms(long[] globals, int lastTick, SetupTerm term) {
        for (ShardSelection selection : selections) {
            buildIndexIfNeeded(selection, globals, lastTick + 1);
            selection.appendTerm(globals, lastTick, term);
        }
    }

    private void buildIndexIfNeeded(ShardSelection selection, long[] globals, int tick) {
        if (selection.startIndex(globals)) {
            visitAllVertices(
                    tick,
                    ShardVertex.Phase.REGULAR,
                    (_, count) -> selection.storeClasses(cursor.getCache(), computeClasses(selection, count)),
                    null);
        }
    }

    private void updateAndClassify(ShardVertex vertex, int count) {
        loops.update().updateVertices(vertex, count);
        for (ShardSelection selection : selections) {
            if (selection.isIndexed()) {
                updateIndex(selection, count);
            }
        }
    }

    /**
     * The classifier is defined only for the state before an active tick, so its failure merely discards the index. If the
     * state persists until then, the failure recurs when the index is built.
     */
    private void updateIndex(ShardSelection selection, int count) {
        int[] classes;
        try {
            classes = computeClasses(selection, count);
        } catch (Throwable failure) {
            ModelException.rethrowProcessError(failure);
            selection.discardIndex();
            return;
        }
        selection.storeClasses(cursor.getCache(), classes);
    }

    private int[] computeClasses(ShardSelection selection, int count) {
        int[] classes = CLASS_LIST.get().resize(count);
        loops.classifiers().get(selection.getIndex()).readVertices(cursor, count, classes, 0);
        return classes;
    }

    private void beginEffects(GlobalsView view) {
        signals.beginTick();
        output.beginTick(view.plan().createContributions());
        cursor.setView(view);
    }

    private boolean attemptEarlyUpdates(int tick) {
        int undoCapacity = Math.max(MIN_UNDO_CAPACITY, graph.getVertexCount() / 3);
        try {
            visitVertices(
                    tick,
                    earlyVertices,
                    (vertex, count) -> {
                        if (undoLog.getEntryCount() > undoCapacity) {
                            vertex.abortIfEarly();
                        }
                        loops.update().updateVertices(vertex, count);
                    },
                    vertexProgram::update);
            return cursor.getPhase() == ShardVertex.Phase.EARLY; // The model may have caught the abort.
        } catch (ModelException _) {
            return false; // A failure of the model recurs when the tick is released.
        }
    }

    private boolean matchesPrediction(GlobalsView view, GlobalsView predictedView) {
        for (Trigger trigger : triggers) {
            if (view.getActivationTick(trigger) != predictedView.getActivationTick(trigger)) {
                return false;
            }
        }
        return view.tick() == predictedView.tick();
    }

    /**
     * Visits the members of {@code members} that have not had an early update.
     *
     * @param method the method of the program that {@code loop} stands for, if any
     */
    private void visitVertices(int tick, IndexSet members, UpdateLoop loop, @Nullable Consumer<Vertex> method) {
        boolean usesSingleRows = isCrossChecking && method != null && vertexProgram instanceof BlockProgram;
        IndexList vertices = VERTEX_LIST.get();
        IndexSet excluded = members == earlyVertices || earlyVertices.isEmpty() ? null : earlyVertices;
        for (int region = 0; region < members.getRegionCount(); region += STRIPE_REGION_COUNT) {
            members.listDifference(
                    excluded, region, Math.min(members.getRegionCount(), region + STRIPE_REGION_COUNT), vertices);
            if (vertices.getSize() == 0) {
                continue;
            }
            // A malformed graph can address the padding of the per-vertex arrays.
            Objects.checkIndex(vertices.getValues()[vertices.getSize() - 1], graph.getVertexCount());
            if (isCrossChecking && method != null) {
                DryRuns.callInReverse(
                        vertices.getSize(),
                        cursor.getMaxDryRunCount(),
                        index -> DryRun.callMethod(
                                method, cursor.moveToVertex(vertices.getValues()[index]), counterTables));
            }
            if (cursor.getView().wakesAllVertices()) {
                schedule.getTriggerWakes().resetDeferrals(vertices, tick);
            }
            try {
                cursor.visitVertices(vertices.getValues(), vertices.getSize(), loop, usesSingleRows);
            } catch (Throwable failure) {
                throw wrapFailure("at tick=" + tick, failure);
            }
        }
    }

    private ModelException wrapFailure(String occasion, Throwable failure) {
        return ModelException.wrapFailure(
                "The model failed for " + cursor.describePosition() + " in shard=" + graph.getShardIndex() + " "
                        + occasion,
                failure);
    }
}
