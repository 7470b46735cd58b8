package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomWake;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An inbox that evaluates signals only for the vertices that need them. A delivered signal merely adds its
 * {@linkplain Levels level} to its target's count. The signals of a vertex are pulled from
 * its neighbors if its draw is below that sum, or if it reads them.
 */
final class PullInbox extends Inbox implements EdgeEvaluator.Sink {
    /** Listing the signals on cut edges again costs about as much as maintaining the list for this many ticks. */
    private static final int MAX_IDLE_TICKS = 6;

    private final EdgeEvaluator evaluator;
    private final LevelTable levelTable;
    private final IncomingEdges incomingEdges;
    private final RemoteSignals remoteSignals;

    /** The consecutive ticks without a pull in which all signals had one level, up to {@link #MAX_IDLE_TICKS}. */
    private final CheckedLong idleTickCount;

    private final GroupTargets groupTargets;
    private final UniformSignals uniformSignals;
    private final Broadcasts localBroadcasts;
    private final Broadcasts repeatingGroups;
    private final Broadcasts onceGroups;
    private final boolean dropsUnlessWoken;
    private boolean hasOnceGroups;

    /** Null unless the type has a wake scale. */
    private @Nullable ScaleFilter scaleFilter;

    /** The failure of one signal of each slot that has any. */
    private final Int2ObjectOpenHashMap<ModelException> failures = new Int2ObjectOpenHashMap<>();

    /** The level of every signal if the current tick has {@link UniformSignals}; otherwise 0. */
    private int uniformLevel;

    private PullSlots slots = new PullSlots();
    private IndexSet activeVertices = new IndexSet(0);

    /** Whether the active vertices that are no candidates have slots in the current tick. */
    private boolean hasReaderSlots;

    /** Creates an inbox of the given broadcasts, which must not change while model code runs. */
    PullInbox(
            SignalProgram.Plan plan,
            IncomingEdges incomingEdges,
            Broadcasts localBroadcasts,
            Broadcasts repeatingGroups,
            NativeArena arena,
            CheckedParts parts) {
        super(plan, Levels.UNITS_PER_LEVEL, incomingEdges.getTopology(), arena, parts);
        this.incomingEdges = incomingEdges;
        this.localBroadcasts = localBroadcasts;
        this.repeatingGroups = repeatingGroups;
        dropsUnlessWoken = Objects.requireNonNull(type.randomWake()).dropsUnlessWoken();
        onceGroups = Broadcasts.createForGroups(type, graph, arena, parts);
        remoteSignals = parts.addPart(new RemoteSignals(graph.getGroupCount(), arena, parts));
        idleTickCount = parts.addPart(new CheckedLong());
        groupTargets = parts.addPart(new GroupTargets(graph, arena));
        evaluator = new EdgeEvaluator(plan, graph);
        uniformSignals = new UniformSignals(evaluator, parts);
        levelTable = parts.addPart(new LevelTable(evaluator));
    }

    void setScaleFilter(ScaleFilter filter) {
        scaleFilter = Objects.requireNonNull(type.randomWake()).scale() == null ? null : filter;
    }

    @Override
    int countSignals(int vertex) {
        if (dropsUnlessWoken && !slots.wokenVertices.contains(vertex)) {
            return 0;
        }
        if (uniformLevel != 0) {
            return countUniformSignals(vertex);
        }
        int slot = slots.findSlot(vertex);
        if (slot == NO_SLOT) {
            if (counts.getCount(vertex) == 0) {
                return 0;
            }
            slot = pullReaders(vertex);
        }
        checkFailure(slot);
        return slots.countSignals(slot);
    }

    @Override
    int getSlot(int vertex) {
        int slot = slots.findSlot(vertex);
        if (slot == NO_SLOT) {
            slot = pullReaders(vertex); // Uniform signals are counted without a slot.
            checkFailure(slot);
        }
        return slot;
    }

    @Override
    boolean listSlotMessages(int slot, int[] output, int start, int end) {
        if (slots.countSignals(slot) != end - start) {
            throw new CorruptStateException(graph.getShardIndex(), "signals " + type.name());
        }
        return slots.mergeRuns(slot, messages, output, start);
    }

    @Override
    void setSendingTick(TickView sendingTick) {
        evaluator.setSendingTick(sendingTick);
    }

    @Override
    void setMaxDryRunCount(int count) {
        evaluator.setMaxDryRunCount(count);
    }

    @Override
    boolean computeRowAddends(EdgeBatch batch, int sign, int[] addends) {
        return evaluator.computeRowLevels(batch, sign, addends);
    }

    @Override
    void deliverRows(int sign, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        if (sign > 0) {
            uniformSignals.recordPayloads(batch);
        }
        if (!batch.remote || !tryDeliverWithoutPayloads(batch.sources, batch.rowCount, sign, workspace)) {
            super.deliverRows(sign, workspace);
        }
    }

    @Override
    void deliverGroups(IndexList groups, int sign, Broadcasts broadcasts, Workspace workspace) {
        if (sign > 0 || !tryDeliverWithoutPayloads(groups.getValues(), groups.getSize(), sign, workspace)) {
            super.deliverGroups(groups, sign, broadcasts, workspace);
        }
    }

    @Override
    void applyEdges(int sign, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        int[] levels = workspace.positions.resize(batch.targetCount);
        levelTable.computeValues(sign, levels, workspace);
        evaluator.convertValues(batch, sign, levels);
        counts.addToEach(batch.targets, batch.targetCount, levels);
        repeatDraws(batch.targets, batch.targetCount, sign);
        if (batch.remote && hasRemoteSignals()) {
            remoteSignals.addEdges(batch, levels);
        }
    }

    @Override
    long finishDelivery(Workspace workspace) {
        signalCount.add(-remoteSignals.applyRemovals(counts, workspace));
        if (hasRemoteSignals()) {
            idleTickCount.set(uniformSignals.findCommonLevel(workspace) == 0 ? 0 : idleTickCount.get() + 1);
            if (!hasRemoteSignals()) {
                remoteSignals.clearEntries();
            }
        }
        return super.finishDelivery(workspace);
    }

    @Override
    void prepareSections() {
        groupTargets.buildIfProfitable();
    }

    @Override
    void clearSignals(Workspace workspace) {
        remoteSignals.clearEntries();
        uniformSignals.clearPayloads();
        super.clearSignals(workspace);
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
        slots.clearSets(graph.getVertexCount());
        hasReaderSlots = false;
        double uniformProbability = uniformSignals.findProbability();
        uniformLevel = Double.isNaN(uniformProbability) ? 0 : Levels.convertToLevel(uniformProbability);
        if (uniformLevel == 0 || scaleFilter != null) {
            slots.sortVertices();
        }
        if (scaleFilter != null) {
            scaleFilter.retainVertices(
                    type, slots.vertices, vertex -> counts.getCount(vertex) * Levels.UNITS_PER_LEVEL, slots.minUnits);
        }
        if (uniformLevel == 0) {
            pullSignals(slots.assignCandidateSlots(), 0, workspace);
        } else {
            sumUniformUnits(RandomWake.convertToUnits(uniformProbability));
        }
        wakeSlots(filter, tick, active, workspace.sources);
        if (uniformLevel != 0) {
            slots.vertices.resize(0);
        }
    }

    @Override
    void setReaders(IndexSet active, Workspace workspace) {
        activeVertices = active;
    }

    @Override
    public void acceptSignals(EdgeBatch signals, long[] wakeUnits) {
        int[] unitSums = slots.wakeUnits.getValues();
        for (int position = 0; position < signals.targetCount; position++) {
            addUnits(unitSums, signals.targets[position], (int) wakeUnits[signals.targetRows[position]]);
        }
        slots.extendRuns(signals, messages.getMessageCount());
        if (type.combined()) {
            words.combineBatch(signals, signals.words, 1);
        } else {
            appendMessages(signals);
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

    /** Returns whether {@link #remoteSignals} is maintained. It is empty otherwise. */
    private boolean hasRemoteSignals() {
        return idleTickCount.get() < MAX_IDLE_TICKS;
    }

    /** Like {@link #deliverGroups} for the first {@code count} of {@code groups}. Returns false if that needs their payloads. */
    private boolean tryDeliverWithoutPayloads(int[] groups, int count, int sign, Workspace workspace) {
        if (hasRemoteSignals()) {
            if (sign < 0) {
                remoteSignals.markRemoved(groups, count); // The entries have the levels.
            }
            return sign < 0;
        }
        int level = uniformSignals.findCommonLevel(workspace);
        if (level > 0) {
            addToCounts(
                    groupTargets.listTargets(groups, count, workspace.groupLookups, workspace.neighbors), sign * level);
        }
        return level > 0;
    }

    /** Must precede a pull. */
    private void requireRemoteSignals(Workspace workspace) {
        if (!hasRemoteSignals()) {
            listRemoteSignals(repeatingGroups, workspace);
            listRemoteSignals(onceGroups, workspace);
            remoteSignals.finishAdditions();
        }
        idleTickCount.set(0);
    }

    private void listRemoteSignals(Broadcasts groups, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        groups.sources().listMembers(workspace.sources);
        for (int first = 0; first < workspace.sources.getSize(); first += batch.rowCount) {
            batch.selectSources(groups, workspace.sources, first);
            batch.loadEdges(graph);
            int[] levels = workspace.positions.resize(batch.targetCount);
            // An entry has the level that a removal subtracts, which is 0 if the wake function fails.
            levelTable.computeValues(-1, levels, workspace);
            evaluator.convertValues(batch, -1, levels);
            EdgeEvaluator.applySign(-1, levels, batch.targetCount);
            remoteSignals.addEdges(batch, levels);
        }
    }

    private int countUniformSignals(int vertex) {
        return (int) (counts.getCount(vertex) / uniformLevel);
    }

    private void sumUniformUnits(int signalUnits) {
        int[] vertices = slots.vertices.getValues();
        int[] unitSums = slots.wakeUnits.resize(slots.vertices.getSize());
        for (int slot = 0; slot < slots.vertices.getSize(); slot++) {
            unitSums[slot] =
                    (int) Math.min(RandomWake.UNIT_COUNT, (long) signalUnits * countUniformSignals(vertices[slot]));
        }
    }

    /** Adds the vertices whose draw is below their exact sum of units to {@code active}. */
    private void wakeSlots(WakeFilter filter, int tick, IndexSet active, IndexList scratch) {
        long tickKey = filter.computeTickKey(tick);
        int[] vertices = slots.vertices.getValues();
        int slotCount = slots.vertices.getSize();
        int[] unitSums = slots.wakeUnits.getValues();
        int[] minUnits = scaleFilter == null ? unitSums : slots.minUnits.getValues();
        int[] woken = scratch.resize(slotCount);
        int count = 0;
        for (int slot = 0; slot < slotCount; slot++) {
            // Both conditions are signs, because a branch on them could not be predicted.
            long signs = (filter.drawUnits(tickKey, vertices[slot]) - unitSums[slot])
                    & ~((long) unitSums[slot] - minUnits[slot]);
            woken[count] = slot;
            count += (int) (signs >>> (Long.SIZE - 1));
        }
        for (int index = 0; index < count; index++) {
            checkFailure(woken[index]);
            woken[index] = vertices[woken[index]];
        }
        active.addIndexes(woken, count);
        if (dropsUnlessWoken) {
            slots.wokenVertices.addIndexes(woken, count);
        }
    }

    private static void addUnits(int[] unitSums, int slot, int units) {
        unitSums[slot] = Math.min(RandomWake.UNIT_COUNT, unitSums[slot] + units);
    }

    private void appendMessages(EdgeBatch signals) {
        int firstMessage = messages.appendMessages(signals.targetCount);
        for (int position = 0; position < signals.targetCount; position++) {
            int row = signals.targetRows[position];
            messages.setMessage(firstMessage + position, signals.getSourceId(graph, row), signals.words, row);
        }
    }

    private void checkFailure(int slot) {
        if (!failures.isEmpty() && failures.containsKey(slot)) {
            throw failures.get(slot);
        }
    }

    /** Pulls the signals of all active vertices without a slot, which overlaps their cache misses. Returns that of {@code reader}. */
    private int pullReaders(int reader) {
        if (!hasReaderSlots) {
            hasReaderSlots = true;
            Workspace workspace = Workspace.getCurrent();
            IndexList members = workspace.positions;
            (dropsUnlessWoken ? slots.wokenVertices : activeVertices).listMembers(members);
            int firstSlot = slots.vertices.getSize();
            for (int index = 0; index < members.getSize(); index++) {
                int vertex = members.getValues()[index];
                if (isVisible(vertex) && slots.findSlot(vertex) == NO_SLOT && counts.getCount(vertex) > 0) {
                    slots.vertices.append(vertex);
                }
            }
            pullSignals(slots.assignReaderSlots(firstSlot), firstSlot, workspace);
        }
        int slot = slots.findSlot(reader);
        if (slot == NO_SLOT) {
            throw new CorruptStateException(graph.getShardIndex(), "signals " + type.name());
        }
        return slot;
    }

    /** Evaluates the signals of {@code recipients}, which are the {@link PullSlots#vertices} from index {@code firstSlot}. */
    private void pullSignals(IndexSet recipients, int firstSlot, Workspace workspace) {
        int slotCount = slots.vertices.getSize();
        if (firstSlot == slotCount) {
            return;
        }
        requireRemoteSignals(workspace);
        remoteSignals.selectEntries(recipients, workspace.positions, slots.remoteEntries);
        words.clearRange(firstSlot, slotCount);
        for (int start = firstSlot;
                start < slotCount && !localBroadcasts.sources().isEmpty();
                start += EdgeBatch.TARGET_ROW_COUNT) {
            int[] edgeSlots = incomingEdges.findLocalSignals(localBroadcasts, slots.vertices, start, workspace);
            evaluator.evaluateBatch(workspace.edges, edgeSlots, null, this, workspace);
        }
        int[] vertices = slots.vertices.getValues();
        for (int start = firstSlot; start < slotCount; start += EdgeBatch.TARGET_GROUP_COUNT) {
            int last = Math.min(slotCount, start + EdgeBatch.TARGET_GROUP_COUNT) - 1;
            pullRemoteSignals(vertices[start], vertices[last], workspace);
        }
    }

    /** Evaluates the signals of the {@link PullSlots#remoteEntries} whose target is in {@code first..last}. */
    private void pullRemoteSignals(int first, int last, Workspace workspace) {
        int start = RemoteSignals.countEntries(slots.remoteEntries, first - 1);
        int count = RemoteSignals.countEntries(slots.remoteEntries, last) - start;
        if (count == 0) {
            return;
        }
        long[] selected = workspace.reserveLongs(count);
        slots.remoteEntries.getElements(start, selected, 0, count);
        int[] edgeSlots = workspace.sources.resize(count);
        for (int index = 0; index < count; index++) {
            edgeSlots[index] = slots.findSlot(RemoteSignals.getTarget(selected[index]));
        }
        EdgeBatch signals = workspace.edges;
        incomingEdges.findRemoteSignals(selected, count, evaluator.payloadWordCount, signals);
        signals.loadPayloads(repeatingGroups);
        for (int row = 0; hasOnceGroups && row < signals.rowCount; row++) {
            if (onceGroups.sources().contains(signals.sources[row])) {
                onceGroups.loadPayloads(signals.sources, row, row + 1, signals.words);
            }
        }
        evaluator.evaluateBatch(signals, edgeSlots, null, this, workspace);
    }
}
