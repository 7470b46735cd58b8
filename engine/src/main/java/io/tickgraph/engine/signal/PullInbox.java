package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomWake;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An inbox that evaluates signals only for the vertices that need them. A delivered signal merely adds its
 * <b>level</b>, an upper bound of its wake probability, to its target's count. The signals of a vertex are pulled from
 * its neighbors if its draw is below that sum, or if it reads them.
 */
final class PullInbox extends Inbox implements EdgeEvaluator.Sink {
    /** The level of probability 1. */
    static final int MAX_LEVEL = 256;

    /** The memory that is needed only within one tick, and therefore belongs to the thread's workspace. */
    static final class Slots {
        /** The slot of each vertex. An element is valid only if {@link #vertices} maps it back, so it is never cleared. */
        private int[] slotsByVertex = IntArrays.EMPTY_ARRAY;

        private final IndexList vertices = new IndexList();
        private final IndexList signalCounts = new IndexList();
        private final IndexList wakeUnits = new IndexList();

        /** With a wake scale, the smallest sum of units that wakes each slot. */
        private final IndexList minUnits = new IndexList();

        private int findSlot(int vertex) {
            int slot = slotsByVertex[vertex];
            return Integer.compareUnsigned(slot, vertices.getSize()) < 0 && vertices.getValues()[slot] == vertex
                    ? slot
                    : NO_SLOT;
        }

        private void addVertex(int vertex) {
            slotsByVertex[vertex] = vertices.getSize();
            vertices.append(vertex);
        }

        /** Gives a slot to each distinct element of {@link #vertices}, and removes the duplicates. */
        private void assignSlots(int vertexCount) {
            slotsByVertex = IntArrays.grow(slotsByVertex, vertexCount, 0);
            int[] values = vertices.getValues();
            for (int index = 0; index < vertices.getSize(); index++) {
                slotsByVertex[values[index]] = ~index;
            }
            int size = 0;
            for (int index = 0; index < vertices.getSize(); index++) {
                int vertex = values[index];
                if (slotsByVertex[vertex] == ~index) {
                    slotsByVertex[vertex] = size;
                    values[size++] = vertex;
                }
            }
            vertices.resize(size);
        }
    }

    private final EdgeEvaluator evaluator;
    private final LevelTable levelTable;
    private final IncomingEdges incomingEdges;
    private final Broadcasts localBroadcasts;
    private final Broadcasts repeatingGroups;
    private final Broadcasts onceGroups;
    private boolean hasOnceGroups;

    /** Null unless the type has a wake scale. */
    private @Nullable ScaleFilter scaleFilter;

    /** The failure of one signal of each slot that has any. */
    private final Int2ObjectOpenHashMap<ModelException> failures = new Int2ObjectOpenHashMap<>();

    /** The sum of the prefetched slots. Storing it keeps the compiler from removing the loads. */
    int prefetchChecksum;

    private Slots slots = new Slots();
    private IndexSet activeVertices = new IndexSet(0);

    /** Creates an inbox of the given broadcasts, which must not change while model code runs. */
    PullInbox(
            SignalProgram.Plan plan,
            IncomingEdges incomingEdges,
            Broadcasts localBroadcasts,
            Broadcasts repeatingGroups,
            NativeArena arena,
            CheckedParts parts) {
        super(plan, RandomWake.UNIT_COUNT / MAX_LEVEL, incomingEdges.getTopology(), arena, parts);
        this.incomingEdges = incomingEdges;
        this.localBroadcasts = localBroadcasts;
        this.repeatingGroups = repeatingGroups;
        onceGroups = Broadcasts.createForGroups(type, graph, arena, parts);
        levelTable = parts.addPart(new LevelTable(graph, type.getPayloadWordCount()));
        evaluator = new EdgeEvaluator(plan, graph);
    }

    /** Returns a level of at least 1. An invalid probability gets the highest, so that its signal is evaluated. */
    static int convertToLevel(double probability) {
        return probability >= 0 && probability < 1 ? (int) (probability * MAX_LEVEL) + 1 : MAX_LEVEL;
    }

    void setScaleFilter(ScaleFilter filter) {
        scaleFilter = Objects.requireNonNull(type.randomWake()).scale() == null ? null : filter;
    }

    @Override
    int countSignals(int vertex) {
        int slot = slots.findSlot(vertex);
        if (slot == NO_SLOT) {
            if (counts.getCount(vertex) == 0) {
                return 0;
            }
            slot = pullActiveVertices(vertex);
        }
        checkFailure(slot);
        return slots.signalCounts.getValues()[slot];
    }

    @Override
    int getSlot(int vertex) {
        return slots.slotsByVertex[vertex];
    }

    @Override
    void setSendingTick(TickView sendingTick) {
        evaluator.setSendingTick(sendingTick);
    }

    @Override
    boolean computeRowAddends(EdgeBatch batch, int sign, int[] addends) {
        return evaluator.computeRowLevels(batch, sign, addends);
    }

    @Override
    void applyEdges(int sign, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        int[] levels = workspace.positions.resize(batch.targetCount);
        levelTable.computeLevels(batch, sign, levels, evaluator, workspace);
        counts.addToEach(batch.targets, batch.targetCount, levels);
        repeatDraws(batch.targets, batch.targetCount, sign);
    }

    @Override
    void deliverOnceGroups(Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        onceGroups.addSources(batch.sources, batch.rowCount, batch.words);
        hasOnceGroups = true;
        super.deliverOnceGroups(workspace);
    }

    @Override
    void addWokenVertices(int tick, IndexSet active, Workspace workspace) {
        slots = workspace.getTypeBuffers(type).slots();
        WakeFilter filter = Objects.requireNonNull(wakeFilter);
        filter.findVertices(tick, signalCount.get(), slots.vertices);
        RandomWake wake = Objects.requireNonNull(type.randomWake());
        if (scaleFilter != null) {
            scaleFilter.retainVertices(
                    wake,
                    tick,
                    slots.vertices,
                    vertex -> counts.getCount(vertex) * (RandomWake.UNIT_COUNT / MAX_LEVEL),
                    slots.minUnits);
        }
        slots.assignSlots(graph.getVertexCount());
        pullSignals(0, workspace);
        long tickKey = filter.computeTickKey(tick);
        int[] vertices = slots.vertices.getValues();
        for (int slot = 0; slot < slots.vertices.getSize(); slot++) {
            int units = slots.wakeUnits.getValues()[slot];
            if ((scaleFilter == null || units >= slots.minUnits.getValues()[slot])
                    && filter.drawUnits(tickKey, vertices[slot]) < units) {
                checkFailure(slot);
                active.add(vertices[slot]);
            }
        }
    }

    @Override
    void prefetchVertices(int[] vertices, int start, int end) {
        int sum = 0;
        for (int index = start; index < end; index++) {
            sum += slots.slotsByVertex[vertices[index]];
        }
        prefetchChecksum = sum;
    }

    @Override
    void setReaders(IndexSet active, Workspace workspace) {
        activeVertices = active;
    }

    @Override
    public void acceptSignals(EdgeBatch signals, long[] wakeUnits) {
        int[] signalCounts = slots.signalCounts.getValues();
        int[] unitSums = slots.wakeUnits.getValues();
        for (int position = 0; position < signals.targetCount; position++) {
            int slot = signals.targets[position];
            signalCounts[slot]++;
            addUnits(unitSums, slot, (int) wakeUnits[signals.targetRows[position]]);
        }
        words.combineBatch(signals, signals.words, 1);
        if (!type.combined()) {
            lists.appendBatch(signals);
        }
    }

    @Override
    public void acceptFailure(int slot, int wakeUnits, ModelException failure) {
        addUnits(slots.wakeUnits.getValues(), slot, wakeUnits);
        failures.putIfAbsent(slot, failure);
    }

    @Override
    void finishTick() {
        super.finishTick();
        failures.clear();
        if (hasOnceGroups) {
            hasOnceGroups = false;
            onceGroups.sources().clear();
        }
    }

    private static void addUnits(int[] unitSums, int slot, int units) {
        unitSums[slot] = Math.min(RandomWake.UNIT_COUNT, unitSums[slot] + units);
    }

    private void checkFailure(int slot) {
        if (!failures.isEmpty() && failures.containsKey(slot)) {
            throw failures.get(slot);
        }
    }

    /**
     * Pulls the signals of {@code reader} and returns its slot. The next active vertices are likely to read theirs too,
     * so they are included, which overlaps their cache misses.
     */
    private int pullActiveVertices(int reader) {
        int firstSlot = slots.vertices.getSize();
        slots.addVertex(reader);
        for (int word = reader >>> IndexSet.WORD_SHIFT;
                word < activeVertices.getWordCount()
                        && slots.vertices.getSize() + Long.SIZE <= firstSlot + EdgeBatch.TARGET_ROW_COUNT;
                word = activeVertices.findNextWord(word + 1)) {
            long bits = activeVertices.getWord(word)
                    & (type.wakingOnly() ? ~flags.getNonWaking().getWord(word) : -1);
            for (; bits != 0; bits &= bits - 1) {
                int vertex = (word << IndexSet.WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
                if (counts.getCount(vertex) > 0 && slots.findSlot(vertex) == NO_SLOT) {
                    slots.addVertex(vertex);
                }
            }
        }
        pullSignals(firstSlot, Workspace.getCurrent());
        return firstSlot;
    }

    /** Evaluates the signals of all slots from {@code firstSlot}. */
    private void pullSignals(int firstSlot, Workspace workspace) {
        int slotCount = slots.vertices.getSize();
        int[] signalCounts = slots.signalCounts.resize(slotCount);
        Arrays.fill(signalCounts, firstSlot, slotCount, 0);
        Arrays.fill(slots.wakeUnits.resize(slotCount), firstSlot, slotCount, 0);
        words.clearRange(firstSlot, slotCount);
        for (int start = firstSlot; start < slotCount; start += EdgeBatch.TARGET_ROW_COUNT) {
            pullBlock(localBroadcasts, start, workspace);
            pullBlock(repeatingGroups, start, workspace);
            if (hasOnceGroups) {
                pullBlock(onceGroups, start, workspace);
            }
            if (!type.combined()) {
                for (int slot = start; slot < Math.min(slotCount, start + EdgeBatch.TARGET_ROW_COUNT); slot++) {
                    lists.reserveSlot(slot, signalCounts[slot]);
                }
                lists.groupSignals(null);
            }
        }
    }

    private void pullBlock(Broadcasts broadcasts, int firstSlot, Workspace workspace) {
        if (!broadcasts.sources().isEmpty()) {
            int[] edgeSlots = incomingEdges.findSignals(broadcasts, slots.vertices, firstSlot, workspace);
            evaluator.evaluateBatch(workspace.edges, edgeSlots, null, this, workspace);
        }
    }
}
