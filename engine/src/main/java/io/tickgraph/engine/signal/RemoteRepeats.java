package io.tickgraph.engine.signal;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** The repeating broadcasts of one type that other shards have started toward this one, by incoming group. */
final class RemoteRepeats {
    /** Stops and starts alternate in blocks of this many, so that they share the cache lines of the graph. */
    private static final int BLOCK_LENGTH = EdgeBatch.TARGET_GROUP_COUNT;

    /** What the sections of the current tick list, each ascending. It belongs to the thread's workspace. */
    static final class Buffers {
        private final IndexList toggles = new IndexList();
        private final IndexList starts = new IndexList();
        private long[] startWords = LongArrays.EMPTY_ARRAY;

        // The groups of one block.
        private final IndexList removed = new IndexList();
        private final IndexList added = new IndexList();
        private final IndexList removedTargets = new IndexList();
        private final IndexList addedTargets = new IndexList();
        private long[] removedWords = LongArrays.EMPTY_ARRAY;
    }

    private final GraphShard graph;
    private final SectionReader sections;
    private final PayloadFormat format;
    private final Broadcasts broadcasts;
    private final IndexSet groups;
    private final CheckedLong groupCount;

    /**
     * The result of {@link #hashPayloads} for the members of {@link #groups}. The checksums of the stored payloads cannot
     * replace it, because a restore changes their base and drops those of stopped broadcasts.
     */
    private final CheckedLong payloadHash = new CheckedLong();

    /** The source shards that may have members of {@link #groups}. */
    private final IndexSet repeatingShards;

    /** The source shards that have sent a section for the current tick. */
    private final IndexSet continuedShards;

    /** Null unless it supports the type. */
    private final @Nullable GroupTargets groupTargets;

    private Buffers buffers = new Buffers();

    RemoteRepeats(SignalType type, GraphShard graph, NativeArena arena, CheckedParts parts) {
        this.graph = graph;
        sections = new SectionReader(type, graph);
        format = new PayloadFormat(type);
        broadcasts = Broadcasts.createForGroups(type, graph, arena, parts);
        groups = broadcasts.sources();
        groupCount = parts.addPart(new CheckedLong());
        groupTargets = GroupTargets.supportsType(type) ? parts.addPart(new GroupTargets(graph, arena)) : null;
        repeatingShards = parts.addPart(new IndexSet(graph.getShardCount()));
        continuedShards = parts.addPart(new IndexSet(graph.getShardCount()));
        if (format.getWordCount() > 0) {
            parts.addPart(payloadHash);
        }
    }

    Broadcasts getBroadcasts() {
        return broadcasts;
    }

    long getGroupCount() {
        return groupCount.get();
    }

    /** Does optional work before the sections of the next tick arrive. */
    void prepareSections() {
        if (groupTargets != null) {
            groupTargets.buildIfProfitable();
        }
    }

    /** Must precede {@link #readSection} and {@link #applySections} in each tick. */
    void beginSections(Buffers tickBuffers) {
        buffers = tickBuffers;
        buffers.toggles.resize(0);
        buffers.starts.resize(0);
    }

    /** Reads the rest of a {@link SectionKind#START} or {@link SectionKind#TOGGLE} section, for {@link #applySections}. */
    void readSection(int role, int encoding, ByteReader input, int sourceShard) {
        continuedShards.add(sourceShard);
        if (role == SectionKind.TOGGLE) {
            sections.appendSenders(encoding, input, sourceShard, buffers.toggles);
            return;
        }
        int first = buffers.starts.getSize();
        sections.appendSenders(encoding, input, sourceShard, buffers.starts);
        int end = buffers.starts.getSize();
        buffers.startWords = LongArrays.grow(buffers.startWords, Math.multiplyExact(end, format.getWordCount()));
        format.readPayloads(input, buffers.startWords, first, end - first);
    }

    /**
     * Applies the sections of a tick, and stops the broadcasts of every source shard that sent none.
     *
     * @param inbox gets the same changes; null if the caller rebuilds it
     */
    void applySections(@Nullable Inbox inbox, Workspace workspace) {
        if (continuedShards.isEmpty() && getGroupCount() == 0) {
            return;
        }
        int changeCount = buffers.toggles.getSize() + buffers.starts.getSize();
        groups.prefetchIfDense(changeCount);
        if (inbox != null && groupTargets == null) {
            inbox.prefetchRecipients(changeCount);
        }
        toggleGroups(inbox, workspace);
        startGroups(inbox, workspace);
        listDiscontinuedGroups(buffers.toggles, workspace.sources);
        toggleGroups(inbox, workspace);
    }

    void writeState(ByteWriter output, IndexList scratch) {
        groups.listMembers(scratch);
        output.writeVarint(scratch.getSize());
        output.writeGaps(scratch.getValues(), 0, scratch.getSize());
        long[] words = new long[Math.multiplyExact(scratch.getSize(), format.getWordCount())];
        broadcasts.loadPayloads(scratch.getValues(), 0, scratch.getSize(), words);
        if (hashPayloads(scratch.getValues(), scratch.getSize(), words) != payloadHash.get()) {
            throw new CorruptStateException(graph.getShardIndex(), "payloads of repeating broadcasts");
        }
        for (int position = 0; position < words.length; position++) {
            output.writeFixed(words[position], format.getWordBytes(position % format.getWordCount()));
        }
    }

    /** Returns a hash of what {@link #writeState} writes. */
    long hashState() {
        return Checksums.extendHash(payloadHash.get(), groups.getChecksum());
    }

    void restoreState(ByteReader input) {
        int count = input.readCount(graph.getGroupCount());
        repeatingShards.addRange(0, count > 0 ? graph.getShardCount() : 0);
        groupCount.set(count);
        var restored = new SourceList(format.getWordCount());
        input.readGaps(0, graph.getGroupCount(), restored.getSources().resize(count), 0, count);
        format.readPayloads(input, restored.getWords(), 0, count);
        broadcasts.addSources(restored.getSources().getValues(), count, restored.getWords());
        payloadHash.set(hashPayloads(restored.getSources().getValues(), count, restored.getWords()));
    }

    private void toggleGroups(@Nullable Inbox inbox, Workspace workspace) {
        IndexList toggles = buffers.toggles;
        if (groupTargets != null && inbox != null) {
            // The lookups would evict the counts from the cache, so they all come first.
            toggleBlock(toggles, 0, toggles.getSize());
            groupTargets.listTargets(buffers.removed, buffers.removedTargets, workspace.groupLookups, workspace.edges);
            groupTargets.listTargets(buffers.added, buffers.addedTargets, workspace.groupLookups, workspace.edges);
            inbox.prefetchRecipients(toggles.getSize());
            inbox.addToCounts(buffers.removedTargets, -1);
            inbox.addToCounts(buffers.addedTargets, 1);
            return;
        }
        for (int start = 0; start < toggles.getSize(); start += BLOCK_LENGTH) {
            toggleBlock(toggles, start, Math.min(toggles.getSize(), start + BLOCK_LENGTH));
            deliverGroups(buffers.removed, -1, inbox, workspace);
            deliverGroups(buffers.added, 1, inbox, workspace);
        }
    }

    private void toggleBlock(IndexList list, int start, int end) {
        groups.toggleAndSplit(list.getValues(), start, end, buffers.removed, buffers.added);
        groupCount.add(buffers.added.getSize() - buffers.removed.getSize());
        if (format.getWordCount() > 0) {
            // With payloads, only startGroups adds groups.
            int[] removed = buffers.removed.getValues();
            int count = buffers.removed.getSize();
            buffers.removedWords = LongArrays.grow(buffers.removedWords, count * format.getWordCount());
            broadcasts.loadPayloads(removed, 0, count, buffers.removedWords);
            payloadHash.add(-hashPayloads(removed, count, buffers.removedWords));
        }
    }

    /** Returns the sum of a term per payload word of the first {@code count} of {@code sources}. */
    private long hashPayloads(int[] sources, int count, long[] words) {
        int wordCount = format.getWordCount();
        long sum = 0;
        for (int word = 0; word < wordCount; word++) {
            for (int index = 0; index < count; index++) {
                long salt = ((long) sources[index] * wordCount + word) * Hashing.GAMMA;
                sum += Hashing.mix64(salt + words[index * wordCount + word]);
            }
        }
        return sum;
    }

    /** Starts the listed broadcasts. One that already repeats is stopped first, with its previous payload. */
    private void startGroups(@Nullable Inbox inbox, Workspace workspace) {
        IndexList starts = buffers.starts;
        EdgeBatch batch = workspace.edges;
        int wordCount = format.getWordCount();
        for (int start = 0; start < starts.getSize(); start += BLOCK_LENGTH) {
            int count = Math.min(starts.getSize() - start, BLOCK_LENGTH);
            toggleBlock(starts, start, start + count);
            deliverGroups(buffers.removed, -1, inbox, workspace);
            groups.addAscending(buffers.removed.getValues(), buffers.removed.getSize());
            groupCount.add(buffers.removed.getSize());
            batch.resetRows(true, count, wordCount);
            batch.appendSources(starts.getValues(), start, count);
            System.arraycopy(buffers.startWords, start * wordCount, batch.words, 0, count * wordCount);
            broadcasts.storePayloads(batch.sources, count, batch.words);
            payloadHash.add(hashPayloads(batch.sources, count, batch.words));
            if (inbox != null) {
                inbox.deliverRows(1, workspace);
            }
        }
    }

    /** Adds ({@code sign} 1) or removes (-1) the signals of a block of groups, with their stored payloads. */
    private void deliverGroups(IndexList block, int sign, @Nullable Inbox inbox, Workspace workspace) {
        if (inbox != null && block.getSize() > 0) {
            inbox.deliverGroups(block, sign, broadcasts, workspace);
        }
    }

    /** Lists the repeating groups of the shards without a section, and makes the other shards the repeating ones. */
    private void listDiscontinuedGroups(IndexList output, IndexList shards) {
        shards.resize(0);
        for (int word = 0; word < continuedShards.getWordCount(); word++) {
            shards.appendBits(
                    word << IndexSet.WORD_SHIFT, repeatingShards.getWord(word) & ~continuedShards.getWord(word));
            repeatingShards.addWord(word, continuedShards.getWord(word));
        }
        continuedShards.clear();
        repeatingShards.toggleAscending(shards.getValues(), shards.getSize());
        output.resize(0);
        for (int index = 0; index < shards.getSize(); index++) {
            int end = graph.getGroupStart(shards.getValues()[index] + 1);
            for (int first = graph.getGroupStart(shards.getValues()[index]);
                    first < end;
                    first = (first | (Long.SIZE - 1)) + 1) {
                long bits = groups.getWord(first >>> IndexSet.WORD_SHIFT) >>> first;
                output.appendBits(first, bits & (-1L >>> Math.max(0, first + Long.SIZE - end)));
            }
        }
    }
}
