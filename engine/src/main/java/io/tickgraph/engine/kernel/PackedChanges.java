package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.kernel.PackedStays.EPISODE_MASK;
import static io.tickgraph.engine.kernel.PackedStays.STATE_BITS;
import static io.tickgraph.engine.kernel.PackedStays.STATE_MASK;
import static io.tickgraph.engine.kernel.Windows.MAX_ROW_COUNT;

import io.tickgraph.api.event.EventTables;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.WordList;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.Objects;

/**
 * Applies the changes of {@link TransitionPass} to {@link PackedStays}, with vector loops. A shard packs its state while it sends
 * many attempts and needs no call of the model. No result depends on when it does.
 */
final class PackedChanges implements CheckedState {
    /** Packing and unpacking cost as much as several ticks. */
    private static final int MIN_PLAIN_TICK_COUNT = 4;

    /** With more vertices per attempt, the scan of all words costs more than the other loops save. */
    private static final int MAX_VERTICES_PER_ATTEMPT = 256;

    private static final int RETRY_TICK_COUNT = 1024;

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final WordList bitmap = new WordList();
        final IndexList list = new IndexList();
        final PackedBlockSimd block = new PackedBlockSimd();
        final long[] states = new long[MAX_ROW_COUNT];
        final long[] draws = new long[MAX_ROW_COUNT];
        final long[] dwells = new long[MAX_ROW_COUNT];
    }

    private final GraphShard graph;
    private final ShardState state;
    private final KernelTables kernelTables;
    private final PackedTables tables;
    private final PackedStays stays;
    private final AttemptDelivery delivery;
    private final AttemptSchedule schedule;
    private final ChangeCounts counts;

    // The open transaction.
    private final IndexList undoVertices = new IndexList();
    private final IndexList undoWords = new IndexList();
    private long undoDigest;
    private long undoChecksum;

    /** The consecutive ticks that were suitable for packing. No result depends on it. */
    private int plainTickCount;

    /** The bitwise OR of the new words. */
    private int usedBits;

    PackedChanges(
            GraphShard graph,
            ShardState state,
            KernelTables kernelTables,
            PackedStays stays,
            AttemptDelivery delivery,
            AttemptSchedule schedule,
            ChangeCounts counts) {
        this.graph = graph;
        this.state = state;
        this.kernelTables = kernelTables;
        this.stays = stays;
        this.delivery = delivery;
        this.schedule = schedule;
        this.counts = counts;
        tables = Objects.requireNonNull(kernelTables.packed());
    }

    boolean isPacked() {
        return stays.isPacked();
    }

    /** See {@link PackedStays#writeBack}. */
    void writeBack() {
        stays.writeBack();
    }

    void close() {
        stays.discardWords();
    }

    void unpackState() {
        stays.unpackWords();
        plainTickCount = Math.min(0, plainTickCount);
        usedBits = 0;
    }

    /** Packs or unpacks the state after {@code tick}, in which the shard has sent {@code attemptCount}. */
    void finishTick(int tick, long attemptCount) {
        long maxVertexCount = attemptCount * MAX_VERTICES_PER_ATTEMPT * (isPacked() ? 2 : 1);
        long maxExitTick = tick + 1L + tables.maxDwellTicks();
        if (maxVertexCount <= graph.getVertexCount()
                || !VectorApi.isEnabled()
                || maxExitTick >= Integer.MAX_VALUE
                || (usedBits & PackedStays.OVERFLOW_BIT) != 0
                || (isPacked() && maxExitTick - stays.getBaseTick() > PackedStays.MAX_EXIT_OFFSET)) {
            unpackState();
        } else if (!isPacked() && ++plainTickCount >= MIN_PLAIN_TICK_COUNT) {
            stays.packColumns(tick);
            plainTickCount = isPacked() ? 0 : -RETRY_TICK_COUNT;
        }
    }

    /** Applies the exits of {@code tick} and its infections on local edges. With {@code isEarly}, they form a transaction. */
    void applyLocalChanges(int tick, boolean isEarly) {
        Scratch scratch = SCRATCH.get();
        int[] words = stays.getWords();
        long[] bitmap = scratch.bitmap.resize(words.length / Long.SIZE);
        PackedBlockSimd.markDue(words, tick - stays.getBaseTick(), bitmap);
        delivery.drainLocalTargets(scratch.list);
        int count = retainSusceptible(scratch.list, tick);
        int[] targets = scratch.list.getValues();
        for (int index = 0; index < count; index++) {
            bitmap[targets[index] / Long.SIZE] |= 1L << targets[index];
        }
        scratch.list.listBits(bitmap, words.length / Long.SIZE);
        long digestChange = applyChanges(scratch.list, tick, isEarly);
        if (isEarly) {
            undoVertices.appendAll(scratch.list.getValues(), scratch.list.getSize());
            undoDigest = digestChange;
            undoChecksum = weighTransaction();
        }
    }

    /** Applies the attempts from other shards, after the local changes of {@code tick}. */
    void applyRemoteChanges(int tick) {
        IndexList list = delivery.getRemoteTargets();
        int count = retainSusceptible(list, tick);
        int[] targets = list.getValues();
        Arrays.sort(targets, 0, count);
        int distinctCount = Math.min(1, count);
        for (int index = 1; index < count; index++) {
            targets[distinctCount] = targets[index];
            distinctCount += targets[index] == targets[distinctCount - 1] ? 0 : 1;
        }
        list.resize(distinctCount);
        applyChanges(list, tick, false);
    }

    void commitTransaction() {
        undoVertices.resize(0);
        undoWords.resize(0);
        undoDigest = 0;
        undoChecksum = 0;
    }

    /** Restores the words, the digest and the infections in transit, and adds the restored vertices to {@code changed}. */
    void rollBackTransaction(IndexSet changed) {
        if (undoChecksum != weighTransaction()) {
            throw new CorruptStateException(graph.getShardIndex(), "the undo log of packed changes");
        }
        int[] vertices = undoVertices.getValues();
        int[] oldWords = undoWords.getValues();
        IndexSet infected = delivery.getInfected();
        infected.clear();
        long checksumChange = 0;
        for (int index = 0; index < undoVertices.getSize(); index++) {
            int vertex = vertices[index];
            checksumChange +=
                    Checksums.weighInt(vertex, oldWords[index]) - Checksums.weighInt(vertex, stays.getWords()[vertex]);
            if (isSusceptible(oldWords[index] & STATE_MASK)) {
                infected.add(vertex);
            }
        }
        stays.storeWords(vertices, oldWords, undoVertices.getSize(), checksumChange);
        changed.addAscending(vertices, undoVertices.getSize());
        state.addToDigest(-undoDigest);
        commitTransaction();
    }

    /** Only a rollback reads the transaction, and it verifies it. */
    @Override
    public boolean isIntact() {
        return true;
    }

    @Override
    public void flipBit(long bitIndex) {
        IndexList list = bitIndex / Integer.SIZE % 2 == 0 ? undoVertices : undoWords;
        if (list.getSize() > 0) {
            list.getValues()[(int) (bitIndex / Long.SIZE % list.getSize())] ^= 1 << bitIndex;
        }
    }

    private long weighTransaction() {
        int count = undoVertices.getSize();
        return undoDigest
                + Checksums.weighInts(2, undoVertices.getValues(), 0, count)
                + Checksums.weighInts(2L + count, undoWords.getValues(), 0, count);
    }

    private boolean isSusceptible(int stateIndex) {
        return (tables.susceptibleStates() >>> stateIndex & 1) != 0;
    }

    /** Moves the {@code targets} that ended the tick before {@code tick} susceptible and still are to the front. */
    private int retainSusceptible(IndexList targets, int tick) {
        int count = targets.getSize();
        return PackedBlockSimd.retainSusceptible(
                stays.getWords(),
                targets.resize(count + PackedBlockSimd.PADDING),
                count,
                tables.susceptibleStates(),
                tick - stays.getBaseTick());
    }

    /** Changes the ascending {@code vertices}, and returns the change of the digest by their words. */
    private long applyChanges(IndexList vertices, int tick, boolean isEarly) {
        Scratch scratch = SCRATCH.get();
        PackedBlockSimd block = scratch.block;
        long digestChange = 0;
        for (int first = 0; first < vertices.getSize(); first += MAX_ROW_COUNT) {
            int count = Math.min(MAX_ROW_COUNT, vertices.getSize() - first);
            System.arraycopy(vertices.getValues(), first, block.vertices, 0, count);
            // A malformed graph can address the padding.
            Objects.checkIndex(block.vertices[count - 1], graph.getVertexCount());
            computeWords(scratch, count, tick);
            stays.storeWords(block.vertices, block.newWords, count, block.weighChanges(count));
            if (isEarly) {
                undoWords.appendAll(block.oldWords, count);
            }
            countChanges(block, count);
            digestChange += sumDigestChanges(block, count);
            schedule.beginPeriods(block.selectedVertices, block.selectStates(tables.contagiousStates(), count), tick);
        }
        state.addToDigest(digestChange);
        return digestChange;
    }

    private void computeWords(Scratch scratch, int count, int tick) {
        PackedBlockSimd block = scratch.block;
        EventTables events = kernelTables.program().getTables();
        graph.gatherVertexIds(block.vertices, count, block.ids, 0);
        block.advanceStates(stays.getWords(), tables.targets(), count);
        block.drawDwells(Draws.computeStayKey(events.dwellStream(), 1), count);
        int deferredCount = block.lookUpDwells(tables.dwellGuide(), count);
        for (int index = 0; index < deferredCount; index++) {
            scratch.states[index] = block.newWords[block.selectedVertices[index]] & STATE_MASK;
            scratch.draws[index] = block.draws[block.selectedVertices[index]];
        }
        events.exitSampler().sampleExitTicks(0, scratch.states, scratch.draws, deferredCount, scratch.dwells);
        for (int index = 0; index < deferredCount; index++) {
            block.dwells[block.selectedVertices[index]] = (int) scratch.dwells[index];
        }
        usedBits |= block.addExits(tables, stays.getBaseTick(), tick, count);
    }

    private void countChanges(PackedBlockSimd block, int count) {
        int[] causeCounts = counts.beginUpdate();
        for (int index = 0; index < causeCounts.length / 2; index++) {
            causeCounts[2 * index + (isSusceptible(index) ? 1 : 0)] += block.countOldState(index, count);
        }
        counts.endUpdate();
    }

    /** Overwrites the ids. */
    private long sumDigestChanges(PackedBlockSimd block, int count) {
        EventTables events = kernelTables.program().getTables();
        long sum = block.sumDigestChanges(events.state().index(), block.oldWords, block.newWords, 0, STATE_MASK, count)
                + block.sumDigestChanges(
                        events.exitTick().fieldIndex(),
                        block.oldExitTicks,
                        block.newExitTicks,
                        0,
                        Integer.MAX_VALUE,
                        count);
        int advancedCount = block.selectAdvancedEpisodes(count);
        graph.gatherVertexIds(block.selectedVertices, advancedCount, block.ids, 0);
        return sum
                + block.sumDigestChanges(
                        kernelTables.program().getProcess().episode().index(),
                        block.oldExitTicks,
                        block.newExitTicks,
                        STATE_BITS,
                        EPISODE_MASK,
                        advancedCount);
    }
}
