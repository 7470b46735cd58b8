package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.AttemptProcess.WINDOW_TICKS;
import static io.tickgraph.api.event.EventProgram.THRESHOLD_INDEX;
import static io.tickgraph.engine.kernel.Windows.MAX_ROW_COUNT;

import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.event.EventProgram;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.engine.memory.WordList;
import io.tickgraph.engine.state.FieldColumn;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/**
 * The attempts under hazards that are not uniform. When they are due, the model encodes the exposures of those that leave the
 * shard or have a susceptible recipient. The others are only counted.
 */
final class DetailedAttempts implements AttemptSource {
    /** It exceeds 1 because many periods end before their segment. The schedule enforces the limit itself. */
    private static final double CALENDAR_SHARE = 1.2;

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final DetailedSampler sampler = new DetailedSampler();
        final double[] factors = new double[MAX_ROW_COUNT];
        final WordList records = new WordList();

        // By due attempt.
        final WordList selected = new WordList();
        final IndexList senders = new IndexList();
        final WordList cutRecords = new WordList();
        final AttemptList remote = new AttemptList();

        // By row of a block.
        final int[] references = new int[MAX_ROW_COUNT];
        final long[] packedWeights = new long[MAX_ROW_COUNT];
        final long[] layers = new long[MAX_ROW_COUNT];
        final double[] weights = new double[MAX_ROW_COUNT];
        /** By the index of an edge attribute. */
        double[][] times = {};

        final long[] keys = new long[MAX_ROW_COUNT];
        final long[][] words = new long[EventProgram.WORD_COUNT][MAX_ROW_COUNT];
    }

    private final GraphShard graph;
    private final EventProgram program;
    private final ModelCalls calls;
    private final DetailedDelivery delivery;
    private final FieldColumn states;
    private final EdgeStrengths strengths;

    /** See {@link DetailedSampler}. */
    private final RecordCalendar calendar;

    private final DetailedSampler.Shard samplerShard;

    /** The attempts of the last tick. No result depends on it, so it has no checksum. */
    private int lastDueCount;

    DetailedAttempts(
            GraphShard graph,
            EventProgram program,
            ModelCalls calls,
            DetailedDelivery delivery,
            ShardState state,
            NativeArena arena) {
        this.graph = graph;
        this.program = program;
        this.calls = calls;
        this.delivery = delivery;
        states = state.getField(program.getTables().state().index());
        strengths = EdgeStrengths.findColumns(graph, program.getBounds());
        calendar = new RecordCalendar(2, graph.getVertexCount(), arena);
        samplerShard = new DetailedSampler.Shard(
                strengths,
                program.getBounds(),
                calendar,
                sender -> calls.readBlocks(
                        new int[] {sender}, 1, (block, _) -> program.checkWeights(block.getVertex(0))));
        state.addCheckedState("detailed attempts", calendar);
    }

    @Override
    public void scheduleAttempts(Windows windows, int count, int tick) {
        if (count == 0) {
            return;
        }
        Scratch scratch = SCRATCH.get();
        if (program.getBounds().hasSenderFactors()) {
            calls.readBlocks(
                    windows.vertices,
                    count,
                    (block, first) -> System.arraycopy(
                            program.readBoundFactors(block), 0, scratch.factors, first, block.getRowCount()));
        } else {
            Arrays.fill(scratch.factors, 0, count, 1);
        }
        scratch.sampler.sampleAttempts(samplerShard, windows, scratch.factors, count, tick, computeSegmentTicks());
    }

    @Override
    public void cancelAttempts(IndexSet senders) {
        calendar.removeRecords(senders, SCRATCH.get().records);
    }

    @Override
    public void sendAttempts(int tick) {
        Scratch scratch = SCRATCH.get();
        calendar.drainWords(tick, scratch.records);
        int count = scratch.records.getSize() / 2;
        lastDueCount = count;
        if (count > 0) {
            int selectedCount = selectRecords(scratch, count, program.getSusceptibleFlags(tick));
            int cutCount = splitRecords(scratch, selectedCount);
            sendLocal(scratch, selectedCount - cutCount);
            delivery.sendLocal(count - cutCount);
            sendRemote(scratch, cutCount);
        }
    }

    @Override
    public int findNextTick(int lastTick) {
        return calendar.findNextTick(lastTick);
    }

    @Override
    public long getSizeBytes() {
        return calendar.getSizeBytes();
    }

    /**
     * Returns the segment length with which all senders fit the calendar. Every segment enumerates its window, so equal lengths cost
     * less than whole windows for the first senders and single ticks for the rest.
     */
    private int computeSegmentTicks() {
        double capacity = CALENDAR_SHARE
                * AttemptSchedule.MAX_BYTES_PER_VERTEX
                * graph.getVertexCount()
                / DetailedSampler.RECORD_BYTES;
        // With segments of n ticks, the calendar holds the attempts of (n + 1) / 2 ticks.
        return (int) Math.clamp(2 * capacity / (lastDueCount + 1.0) - 1, 1, WINDOW_TICKS);
    }

    /** Lists the position and the target of each attempt that has a cut edge or a susceptible target, and returns their number. */
    private int selectRecords(Scratch scratch, int count, long[] susceptibleFlags) {
        long[] records = scratch.records.getWords();
        long[] selected = scratch.selected.resize(count);
        states.prefetchIfDense(count);
        int lastVertex = graph.getVertexCount() - 1;
        long selectedCount = 0;
        for (int position = 0; position < count; position++) {
            long word = NativeMemory.getElement(records, 2L * position);
            int target = Math.min(lastVertex, strengths.findTarget(word));
            NativeMemory.setElement(selected, selectedCount, ((long) position << Integer.SIZE) | target);
            selectedCount += susceptibleFlags[(int) states.getAndMark(target)] | ((int) word >>> (Integer.SIZE - 1));
        }
        return (int) selectedCount;
    }

    /** Keeps the selected local attempts, lists the edge and the position of each other one, and returns the number of the latter. */
    private static int splitRecords(Scratch scratch, int count) {
        long[] records = scratch.records.getWords();
        long[] selected = scratch.selected.getWords();
        int[] senders = scratch.senders.resize(count);
        long[] cutRecords = scratch.cutRecords.resize(count);
        long cutCount = 0;
        for (int index = 0; index < count; index++) {
            long entry = selected[index];
            long position = entry >>> Integer.SIZE;
            long word = NativeMemory.getElement(records, 2 * position);
            NativeMemory.setElement(selected, index - cutCount, entry);
            NativeMemory.setElement(senders, index - cutCount, RecordCalendar.decodeVertex(word));
            NativeMemory.setElement(cutRecords, cutCount, (~word << Integer.SIZE) | position);
            cutCount += (int) word >>> (Integer.SIZE - 1);
        }
        return (int) cutCount;
    }

    private void sendLocal(Scratch scratch, int count) {
        long[] records = scratch.records.getWords();
        long[] selected = scratch.selected.getWords();
        int[] senders = scratch.senders.getValues();
        AttemptList attempts = delivery.getLocalAttempts();
        calls.readBlocks(senders, count, (block, first) -> {
            int rowCount = block.getRowCount();
            for (int row = 0; row < rowCount; row++) {
                int index = 2 * (int) (selected[first + row] >>> Integer.SIZE);
                scratch.references[row] = (int) records[index];
                scratch.keys[row] = DetailedDelivery.encodeEnds(senders[first + row], (int) selected[first + row]);
                scratch.words[THRESHOLD_INDEX][row] = records[index + 1];
            }
            strengths.readLocalValues(
                    senders,
                    first,
                    scratch.references,
                    rowCount,
                    scratch.packedWeights,
                    scratch.layers,
                    scratch.weights);
            encodeExposures(block, scratch);
            attempts.appendPossible(scratch.keys, scratch.words, rowCount);
        });
    }

    /** The edges ascend, which orders the reads of the graph and each batch. */
    private void sendRemote(Scratch scratch, int count) {
        long[] cutRecords = scratch.cutRecords.getWords();
        long[] records = scratch.records.getWords();
        Arrays.sort(cutRecords, 0, count);
        int[] senders = scratch.senders.getValues();
        for (int index = 0; index < count; index++) {
            senders[index] = RecordCalendar.decodeVertex(records[2 * (int) cutRecords[index]]);
        }
        scratch.remote.clear();
        calls.readBlocks(senders, count, (block, first) -> {
            int rowCount = block.getRowCount();
            for (int row = 0; row < rowCount; row++) {
                scratch.references[row] = (int) (cutRecords[first + row] >>> Integer.SIZE);
                scratch.words[THRESHOLD_INDEX][row] = records[2 * (int) cutRecords[first + row] + 1];
            }
            addressCutEdges(senders, first, scratch.references, rowCount, scratch.keys);
            strengths.readValues(scratch.references, rowCount, scratch.packedWeights, scratch.layers, scratch.weights);
            encodeExposures(block, scratch);
            scratch.remote.appendAll(scratch.keys, scratch.words, rowCount);
        });
        delivery.sendRemote(scratch.remote);
    }

    /** If the model reads times, the references of {@code scratch} are edge indexes. */
    private void encodeExposures(VertexBlock senders, Scratch scratch) {
        int count = senders.getRowCount();
        for (EdgeAttribute attribute : program.getBounds().timeAttributes()) {
            int index = attribute.index();
            if (index >= scratch.times.length) {
                scratch.times = Arrays.copyOf(scratch.times, index + 1);
            }
            if (scratch.times[index] == null) {
                scratch.times[index] = new double[MAX_ROW_COUNT];
            }
            Column column = graph.getEdgeAttribute(index);
            column.touchValues(scratch.references, count);
            for (int row = 0; row < count; row++) {
                long value = column.getLong(scratch.references[row]);
                scratch.times[index][row] =
                        attribute.type() == ValueType.REAL ? Double.longBitsToDouble(value) : (double) value;
            }
        }
        program.encodeExposures(senders, scratch.layers, scratch.weights, scratch.times, scratch.words);
    }

    private void addressCutEdges(int[] senders, int first, int[] edges, int count, long[] addresses) {
        graph.gatherBoundaryEntries(senders, first, edges, count, addresses);
        for (int row = 0; row < count; row++) {
            addresses[row] =
                    DetailedBatches.encodeAddress((int) addresses[row], graph.getOutgoingGroupOffset(edges[row]));
        }
    }
}
