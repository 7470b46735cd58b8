package io.tickgraph.engine.signal;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.Prefetcher;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An inbox in which a signal is stored or combined when it is delivered. A vertex is its own slot. */
final class PushInbox extends Inbox implements EdgeEvaluator.Sink {
    private final @Nullable EdgeEvaluator evaluator;
    private final SignalLists lists;

    /** Whether an edge function gives each signal a wake probability. */
    private final boolean sumsUnits;

    /** The sum of those probabilities per vertex, in units. */
    private final CombinedWords unitSums;

    PushInbox(SignalProgram.Plan plan, ShardTopology topology, NativeArena arena, CheckedParts parts) {
        super(plan, computeUnitsPerSignal(plan.type()), topology, arena, parts);
        evaluator = plan.edgeLoop() == null ? null : new EdgeEvaluator(plan, graph);
        lists = new SignalLists(graph, type, messages, arena);
        sumsUnits = type.randomWake() != null && evaluator != null;
        List<Combiner> unitCombiners =
                sumsUnits ? List.of(Combiner.ofBounded(Reduction.SUM, RandomWake.UNIT_COUNT)) : List.of();
        unitSums = parts.addPart(new CombinedWords(unitCombiners, topology.getMaxDegree(), counts, arena));
    }

    private static int computeUnitsPerSignal(SignalType type) {
        RandomWake randomWake = type.randomWake();
        return RandomWake.convertToUnits(
                randomWake == null || type.edgeFunction() != null ? 1 : randomWake.probability());
    }

    @Override
    int countSignals(int vertex) {
        return (int) counts.getCount(vertex);
    }

    @Override
    int getSlot(int vertex) {
        return vertex;
    }

    @Override
    boolean listSlotMessages(int slot, int[] output, int start, int end) {
        lists.listMessages(slot, output, start, end);
        return end - start == 1;
    }

    @Override
    void finishTick() {
        super.finishTick();
        lists.clear();
    }

    @Override
    void setSendingTick(TickView sendingTick) {
        if (evaluator != null) {
            evaluator.setSendingTick(sendingTick);
        }
    }

    @Override
    void setMaxDryRunCount(int count) {
        if (evaluator != null) {
            evaluator.setMaxDryRunCount(count);
        }
    }

    @Override
    boolean computeRowAddends(EdgeBatch batch, int sign, int[] addends) {
        Arrays.fill(addends, 0, batch.rowCount, sign);
        return GroupTargets.supportsType(type);
    }

    @Override
    void applyEdges(int sign, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        if (evaluator == null) {
            storeSignals(batch, sign);
        } else {
            evaluator.evaluateBatch(
                    batch, batch.targets, type.wakingOnly() ? flags.getNonWaking() : null, this, workspace);
        }
    }

    @Override
    public void acceptSignals(EdgeBatch signals, long[] wakeUnits) {
        storeSignals(signals, 1);
        unitSums.combineBatch(signals, wakeUnits, 1);
    }

    @Override
    public void acceptFailure(int slot, int wakeUnits, ModelException failure) {
        throw failure;
    }

    /** Adds a batch in which each edge stands for {@code multiplicity} signals that the sender has combined. */
    void deliverPartial(EdgeBatch batch, int multiplicity) {
        signalCount.add((long) multiplicity * batch.targetCount);
        storeSignals(batch, multiplicity);
    }

    /**
     * Gives each vertex of an empty inbox the payloads of its local neighbors. Unlike a push, this only reads at random,
     * and writes sequentially. The graph must be undirected.
     *
     * @param senders null if every vertex with an edge sends
     */
    void gatherFromNeighbors(@Nullable IndexSet senders, CheckedArray[] payloads, Workspace workspace) {
        signalCount.add(counts.countNeighbors(graph, senders));
        words.gatherWords(graph, senders, payloads, workspace);
    }

    @Override
    void clearSignals(Workspace workspace) {
        words.clearWords(workspace.sources);
        unitSums.clearWords(workspace.sources);
        super.clearSignals(workspace);
    }

    @Override
    void addWokenVertices(int tick, IndexSet activeVertices, Workspace workspace) {
        enableDirectReads();
        words.markRead();
        unitSums.markRead();
        if (wakeFilter == null) {
            IndexSet nonWaking = flags.getNonWaking();
            for (int word = counts.findNextWord(0);
                    word < nonWaking.getWordCount();
                    word = counts.findNextWord(word + 1)) {
                activeVertices.addWord(word, counts.findPositive(word) & ~nonWaking.getWord(word));
            }
            return;
        }
        IndexList vertices = workspace.sources;
        wakeFilter.findVertices(tick, signalCount.get(), vertices);
        if (!sumsUnits) {
            activeVertices.addIndexes(vertices.getValues(), vertices.getSize());
            return;
        }
        long tickKey = wakeFilter.computeTickKey(tick);
        for (int index = 0; index < vertices.getSize(); index++) {
            int vertex = vertices.getValues()[index];
            if (wakeFilter.drawUnits(tickKey, vertex) < unitSums.getCombined(vertex, 0)) {
                activeVertices.add(vertex);
            }
        }
    }

    @Override
    void prefetchVertices(int[] vertices, int start, int end) {
        boolean isScattered = start < end && vertices[end - 1] - vertices[start] > 2 * (end - start);
        // Of sparse lists, only the counts of the targets are read, and setReaders has just loaded those.
        if (!type.combined() && !counts.isDense()) {
            return;
        }
        // If only waking vertices can read, and only their counts, the wake draws have just loaded those.
        if (isScattered && (wakeFilter == null || !type.wakingOnly() || type.wordCount() > 0)) {
            Prefetcher.getCurrent().touchElements(counts.getAddress(0), 1, vertices, start, end);
            words.prefetchTargets(vertices, start, end);
        }
    }

    @Override
    void setReaders(IndexSet activeVertices, Workspace workspace) {
        if (type.combined() || signalCount.get() == 0) {
            return;
        }
        if (!counts.isIntact()) {
            // The lists are addressed by the counts, without a bounds check.
            throw new CorruptStateException(graph.getShardIndex(), "signals " + type.name());
        }
        IndexSet targets = counts.getTargets();
        if (targets == null) {
            activeVertices.listMembers(workspace.sources);
        } else {
            workspace.sources.resize(0);
            for (int word = targets.findNextWord(0);
                    word < targets.getWordCount();
                    word = targets.findNextWord(word + 1)) {
                workspace.sources.appendBits(
                        word << IndexSet.WORD_SHIFT, targets.getWord(word) & activeVertices.getWord(word));
            }
        }
        int[] vertices = workspace.sources.getValues();
        for (int index = 0; index < workspace.sources.getSize(); index++) {
            lists.reserveSlot(vertices[index], countSignals(vertices[index]));
        }
        lists.groupSignals(activeVertices);
    }

    /** Stores the signals of {@code batch}, each of which adds {@code multiplicity}, or -1 for its removal, to a count. */
    private void storeSignals(EdgeBatch batch, int multiplicity) {
        // This also checks the bounds of the targets, which the off-heap structures rely on.
        counts.addToAll(batch.targets, batch.targetCount, multiplicity);
        words.combineBatch(batch, batch.words, Integer.signum(multiplicity));
        if (!type.combined()) {
            lists.appendBatch(batch);
        }
        repeatDraws(batch.targets, batch.targetCount, multiplicity);
    }
}
