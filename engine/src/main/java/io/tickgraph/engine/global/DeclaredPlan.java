package io.tickgraph.engine.global;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Counter;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Selection;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.VertexView;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.graph.GraphShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The global plan of a model. The globals after a tick are, in order: the counters, the aggregates of the tick, the
 * aggregates that were visible during it, the triggers as of that tick, the samples, the censuses, the selections, a flag that the next tick is the first of a fork, and the {@link GroupSection}. A shard's contributions are its counter deltas, its aggregates and its {@link GroupDeltas}.
 */
public final class DeclaredPlan implements GlobalPlan {
    private final PlanDeclarations declarations;
    private final int aggregatesOffset;
    private final int visibleAggregatesOffset;
    private final int triggersOffset;
    private final int samplesOffset;
    private final int forkFlagOffset;
    private final List<SelectionWords> selections;
    private final CensusSection censuses;
    private final GroupSection groups;
    private final long[] emptyContributions;

    private DeclaredPlan(PlanDeclarations declarations) {
        this.declarations = declarations;
        aggregatesOffset = declarations.counters().size();
        visibleAggregatesOffset = aggregatesOffset + declarations.aggregates().size();
        triggersOffset = visibleAggregatesOffset + declarations.aggregates().size();
        samplesOffset = triggersOffset + declarations.triggers().size() * TriggerState.WORD_COUNT;
        censuses = new CensusSection(
                declarations.censusGroupCounts(),
                getSampleOffset(declarations.sampleCounts().size()));
        int offset = censuses.offset() + censuses.groupCounts().size();
        var states = new ArrayList<SelectionWords>();
        for (Selection selection : declarations.selections()) {
            states.add(SelectionWords.createFor(selection, offset));
            offset += states.getLast().getWordCount();
        }
        selections = List.copyOf(states);
        forkFlagOffset = offset;
        groups = new GroupSection(declarations.groupTriggers(), forkFlagOffset + 1);
        emptyContributions = new long[visibleAggregatesOffset];
        for (Aggregate aggregate : declarations.aggregates()) {
            emptyContributions[getContributionIndex(aggregate)] =
                    aggregate.reduction().getIdentity();
        }
    }

    public static DeclaredPlan createFor(ModelDefinition model) {
        return new DeclaredPlan(PlanDeclarations.extractFrom(model));
    }

    public static DeclaredPlan decodePlan(byte[] encoded) {
        return new DeclaredPlan(PlanDeclarations.decodeDeclarations(encoded));
    }

    /** Returns the contributions of a shard that contributes nothing. A counter's element is at its index. */
    public long[] createContributions() {
        return emptyContributions.clone();
    }

    public int getContributionIndex(Aggregate aggregate) {
        return aggregatesOffset + aggregate.index();
    }

    /** Returns what model code sees in {@code tick}, given the globals after {@code tick - 1}. */
    public GlobalsView createView(int tick, long[] globals) {
        checkLength(globals);
        long[] visible = globals.clone();
        publishAggregates(visible);
        boolean wakesAllVertices = false;
        for (Trigger trigger : declarations.triggers()) {
            wakesAllVertices |= TriggerState.advanceTrigger(trigger.rule(), tick, visible, getTriggerOffset(trigger));
        }
        return new GlobalsView(this, tick, visible, globals, wakesAllVertices);
    }

    /** Returns the triggers and aggregates that were visible in {@code tick}, given the globals after it. */
    public TickView createPastView(int tick, long[] globals) {
        return new GlobalsView(this, tick, globals, globals, false);
    }

    public List<SelectionWords> getSelections() {
        return selections;
    }

    CensusSection getCensuses() {
        return censuses;
    }

    GroupSection getGroups() {
        return groups;
    }

    public boolean startsFork(long[] globals) {
        return globals[forkFlagOffset] != 0;
    }

    /**
     * Returns one shard's term of a setup round: a histogram of ranks per incomplete sample, then the bins of the
     * censuses. A negative first bin defers a sample until those that it excludes are complete.
     */
    public long[] computeHistograms(
            long[] globals, ModelDefinition model, GraphShard graph, IntFunction<VertexView> vertices) {
        int vertexCount = graph.getVertexCount();
        int[] incompleteSamples = findIncompleteSamples(globals);
        int sampleBinCount = incompleteSamples.length * SampleSelection.BIN_COUNT;
        long[] histograms = new long[Math.toIntExact(sampleBinCount + censuses.countBins(globals))];
        if (censuses.isIncomplete(globals)) {
            CensusSection.markGroups(model.censuses(), vertexCount, vertices, histograms, sampleBinCount);
        }
        var view = new GlobalsView(this, 0, globals, globals, false);
        for (int position = 0; position < incompleteSamples.length; position++) {
            Sample sample = model.samples().get(incompleteSamples[position]);
            int offset = getSampleOffset(sample.index());
            if (!sample.excluded().stream()
                    .allMatch(other -> SampleSelection.isComplete(globals, getSampleOffset(other.index())))) {
                histograms[position * SampleSelection.BIN_COUNT] = -1;
                continue;
            }
            for (int vertexIndex = 0; vertexIndex < vertexCount; vertexIndex++) {
                int bin = SampleSelection.findBin(globals, offset, sample.computeRank(graph.getVertexId(vertexIndex)));
                if (bin >= 0 && view.isCandidate(sample, vertices.apply(vertexIndex))) {
                    histograms[position * SampleSelection.BIN_COUNT + bin]++;
                }
            }
        }
        return histograms;
    }

    @Override
    public long[] createInitialGlobals() {
        long[] globals = Arrays.copyOf(emptyContributions, forkFlagOffset + 1);
        publishAggregates(globals);
        long[] initialGlobals = groups.appendInitialState(globals);
        beginSelections(initialGlobals, 0);
        return initialGlobals;
    }

    @Override
    public long[] inheritGlobals(GlobalPlan parent, long[] parentGlobals, int tick) {
        DeclaredPlan parentPlan = decodePlan(parent.encodePlan());
        parentPlan.checkLength(parentGlobals);
        long[] globals = createInitialGlobals();
        joinByName(
                declarations.counters(),
                parentPlan.declarations.counters(),
                Counter::name,
                (inFork, inParent) -> globals[inFork.index()] = parentGlobals[inParent.index()]);
        joinByName(
                declarations.aggregates(),
                parentPlan.declarations.aggregates(),
                Aggregate::name,
                (inFork, inParent) -> {
                    globals[getContributionIndex(inFork)] = parentGlobals[parentPlan.getContributionIndex(inParent)];
                    globals[getVisibleOffset(inFork)] = parentGlobals[parentPlan.getVisibleOffset(inParent)];
                });
        joinByName(
                declarations.triggers(),
                parentPlan.declarations.triggers(),
                Trigger::name,
                (inFork, inParent) -> System.arraycopy(
                        parentGlobals,
                        parentPlan.getTriggerOffset(inParent),
                        globals,
                        getTriggerOffset(inFork),
                        TriggerState.WORD_COUNT));
        globals[forkFlagOffset] = 1;
        beginSelections(globals, tick + 1);
        return groups.inheritState(globals, parentPlan.groups, parentGlobals, tick);
    }

    @Override
    public boolean needsSetup(long[] globals) {
        return findIncompleteSamples(globals).length > 0
                || censuses.isIncomplete(globals)
                || (!selections.isEmpty() && selections.stream().anyMatch(state -> state.needsRound(globals)));
    }

    @Override
    public long estimateSetupTermBytes(long[] globals) {
        return Long.BYTES
                * ((long) findIncompleteSamples(globals).length * SampleSelection.BIN_COUNT
                        + censuses.countBins(globals)
                        + selections.stream()
                                .mapToLong(state -> state.estimateTermLength(globals))
                                .sum());
    }

    @Override
    public long[] applySetup(long[] globals, long[] term) {
        long[] next = globals.clone();
        int firstBin = 0;
        for (int sampleIndex : findIncompleteSamples(globals)) {
            if (term[firstBin] >= 0) {
                SampleSelection.applyHistogram(
                        next,
                        getSampleOffset(sampleIndex),
                        declarations.sampleCounts().get(sampleIndex),
                        term,
                        firstBin);
            }
            firstBin += SampleSelection.BIN_COUNT;
        }
        firstBin = censuses.applyRound(next, term, firstBin);
        for (SelectionWords state : selections) {
            firstBin = state.applyRound(next, term, firstBin);
        }
        return next;
    }

    @Override
    public boolean wakesAllShards(int tick, long[] globals) {
        return tick == 0
                || startsFork(globals)
                || createView(tick, globals).wakesAllVertices()
                || selections.stream().anyMatch(state -> state.isActive(globals));
    }

    @Override
    public long[] advanceGlobals(int tick, long[] globals, List<long[]> contributions) {
        long[] next = createView(tick, globals).globals();
        next[forkFlagOffset] = 0;
        for (Counter counter : declarations.counters()) {
            if (!counter.gauge()) {
                next[counter.index()] = 0;
            }
        }
        System.arraycopy(
                emptyContributions,
                aggregatesOffset,
                next,
                aggregatesOffset,
                declarations.aggregates().size());
        for (long[] contribution : contributions) {
            for (int index = 0; index < aggregatesOffset; index++) {
                next[index] += contribution[index];
            }
            for (Aggregate aggregate : declarations.aggregates()) {
                int index = getContributionIndex(aggregate);
                next[index] = aggregate.reduction().apply(next[index], contribution[index]);
            }
        }
        beginSelections(next, tick + 1);
        return groups.advanceState(next, tick, contributions, emptyContributions.length);
    }

    @Override
    public long[] selectShardGlobals(long[] globals) {
        return groups.removeTables(globals);
    }

    @Override
    public List<String> getCounterNames() {
        return declarations.counters().stream().map(Counter::name).toList();
    }

    @Override
    public long[] getCounters(long[] globals) {
        return Arrays.copyOf(globals, aggregatesOffset);
    }

    @Override
    public byte[] encodePlan() {
        return declarations.encodeDeclarations();
    }

    int getVisibleOffset(Aggregate aggregate) {
        return visibleAggregatesOffset + aggregate.index();
    }

    int getTriggerOffset(Trigger trigger) {
        return triggersOffset + trigger.index() * TriggerState.WORD_COUNT;
    }

    int getSampleOffset(int sampleIndex) {
        return samplesOffset + sampleIndex * SampleSelection.WORD_COUNT;
    }

    /** Copies the aggregates of the last tick to the elements that model code reads. */
    private void publishAggregates(long[] globals) {
        int aggregateCount = declarations.aggregates().size();
        System.arraycopy(globals, aggregatesOffset, globals, visibleAggregatesOffset, aggregateCount);
    }

    private void beginSelections(long[] globals, int tick) {
        if (!selections.isEmpty()) {
            GlobalsView view = createView(tick, globals);
            selections.forEach(state -> state.beginSelection(globals, view));
        }
    }

    private int[] findIncompleteSamples(long[] globals) {
        return IntStream.range(0, declarations.sampleCounts().size())
                .filter(index -> !SampleSelection.isComplete(globals, getSampleOffset(index)))
                .toArray();
    }

    private void checkLength(long[] globals) {
        if (groups.triggers().isEmpty() ? globals.length != groups.offset() : globals.length <= groups.offset()) {
            throw new IllegalArgumentException(
                    "globals.length=" + globals.length + ", expected " + (forkFlagOffset + 1));
        }
    }

    private static <T> void joinByName(List<T> left, List<T> right, Function<T, String> name, BiConsumer<T, T> action) {
        Map<String, T> rightByName = right.stream().collect(Collectors.toMap(name, Function.identity()));
        for (T element : left) {
            T match = rightByName.get(name.apply(element));
            if (match != null) {
                action.accept(element, match);
            }
        }
    }
}
