package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.BoundaryRows;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls with which a model adds vertices to a set, or removes them, in one phase of a tick. The set itself does not
 * change in that phase. A call is its vertex followed by flags, and has a payload of {@code wordCount} words.
 *
 * <p>A <b>selector</b> is a predicate on the flags, as a truth table with one bit per combination.
 */
final class CallList {
    /** Flag: the vertex is to be a member of the set. */
    static final int IS_MEMBER = 1;

    /** Flag that {@link #resolveCalls} sets: the vertex is a member before the call. */
    static final int WAS_MEMBER = 2;

    /** Flag: the vertex broadcasts in this tick only. */
    static final int ONCE = 4;

    /** Flag: the payload is valid. */
    static final int HAS_PAYLOAD = 8;

    /** The payload differs from the stored one. */
    static final int NEW_PAYLOAD = 16;

    /** A shift of an int uses only these bits of its distance, so a selector is applied without a mask. */
    private static final int FLAG_BITS = 5;

    /** The calls that add or remove their vertex. */
    static final int TOGGLES = createSelector(flags -> hasFlag(flags, IS_MEMBER) != hasFlag(flags, WAS_MEMBER));

    private static final int UNSENT_PAYLOADS =
            createSelector(flags -> hasFlag(flags, HAS_PAYLOAD) && !hasFlag(flags, IS_MEMBER | ONCE));
    private static final long[][] NO_COLUMNS = new long[0][];

    private final IndexList calls = new IndexList();
    private long[] words = LongArrays.EMPTY_ARRAY;
    private int wordCount;

    /** The largest vertex of any call, or -1. */
    private int maxVertex = -1;

    /** Whether the vertices are strictly ascending. */
    private boolean ascending = true;

    /** The number of leading calls whose flags {@link #appendChanges} has already resolved. */
    private int resolvedCount;

    /** After {@link #resolveCalls}, a selector that is true for at least the flags of every call. */
    private int presentFlags;

    /** A bitmap of the vertices of the first {@link #markedCount} calls. It is filled only if blocks overlap. */
    private long[] markedWords = LongArrays.EMPTY_ARRAY;

    private int markedCount;

    /** Scratch space with an element per row of a block. */
    private final IndexList blockRows = new IndexList();

    static int createSelector(IntPredicate predicate) {
        int selector = 0;
        for (int flags = 0; flags < 1 << FLAG_BITS; flags++) {
            selector |= predicate.test(flags) ? 1 << flags : 0;
        }
        return selector;
    }

    /** Returns whether {@code flags} has any bit of {@code mask}. */
    static boolean hasFlag(int flags, int mask) {
        return (flags & mask) != 0;
    }

    /** Removes all calls, and sets the size of a payload. */
    void clear(int payloadWordCount) {
        unmarkVertices();
        calls.resize(0);
        wordCount = payloadWordCount;
        maxVertex = -1;
        ascending = true;
        resolvedCount = 0;
        presentFlags = 0;
    }

    int getSize() {
        return calls.getSize();
    }

    /** Returns the payload words, call by call, with capacity for all current calls. */
    long[] getWords() {
        words = LongArrays.grow(words, Math.multiplyExact(getSize(), wordCount));
        return words;
    }

    void appendCall(int vertex, int flags) {
        if (vertex > maxVertex) {
            maxVertex = vertex;
        } else {
            ascending = false;
        }
        calls.append((vertex << FLAG_BITS) | flags);
    }

    /** Sets a payload word of the last call. */
    void setLastPayload(int word, long value) {
        int position = (getSize() - 1) * wordCount + word;
        (position < words.length ? words : getWords())[position] = value;
    }

    /** Appends a call for each of the first {@code count} of the ascending {@code vertices}. */
    void appendCalls(int[] vertices, int count, int flags, long[][] payloadColumns) {
        int first = getSize();
        int[] values = calls.resize(first + count);
        for (int row = 0; row < count; row++) {
            values[first + row] = (vertices[row] << FLAG_BITS) | flags;
        }
        extendRange(first);
        long[] payloads = getWords();
        for (int word = 0; word < wordCount; word++) {
            long[] column = payloadColumns[word];
            for (int row = 0, position = first * wordCount + word; row < count; row++, position += wordCount) {
                payloads[position] = column[row];
            }
        }
    }

    /**
     * Appends calls for the first {@code count} of the ascending {@code vertices}, except those that change nothing.
     *
     * @param nonZeroAdds whether a condition other than 0 adds its vertex to {@code set}, instead of removing it
     */
    void appendChanges(int[] vertices, int count, long[] conditions, boolean nonZeroAdds, IndexSet set) {
        if (count > 0 && vertices[0] <= maxVertex) {
            appendBlock(vertices, count, conditions, nonZeroAdds, NO_COLUMNS, set);
            return;
        }
        int first = getSize();
        int[] values = calls.resize(first + count);
        int[] toggles = blockRows.resize(count);
        encodeToggles(vertices, count, conditions, nonZeroAdds ? WAS_MEMBER : IS_MEMBER, toggles);
        calls.resize(appendEffective(toggles, count, set.getWords(), values, first));
        extendRange(first);
        if (resolvedCount == first) {
            resolvedCount = getSize();
            presentFlags |= first < getSize() ? (1 << IS_MEMBER) | (1 << WAS_MEMBER) : 0;
        }
    }

    /** Like {@link #appendChanges}, but appends every addition, with its row of {@code payloadColumns}. */
    void appendBlock(
            int[] vertices, int count, long[] conditions, boolean nonZeroAdds, long[][] payloadColumns, IndexSet set) {
        long[] marked = markOverlap(vertices, count, set);
        long[] members = set.getWords();
        int inversion = nonZeroAdds ? 0 : 1;
        int[] rows = blockRows.resize(count);
        int rowCount = 0;
        for (int row = 0; row < count; row++) {
            int vertex = vertices[row];
            int wordIndex = vertex >>> IndexSet.WORD_SHIFT;
            NativeMemory.setElement(rows, rowCount, row);
            long word = NativeMemory.getElement(members, wordIndex) | NativeMemory.getElement(marked, wordIndex);
            rowCount += ((int) (word >>> vertex) & 1) | (testNonZero(conditions[row]) ^ inversion);
        }
        int first = getSize();
        int[] values = calls.resize(first + rowCount);
        int flags = wordCount > 0 ? IS_MEMBER | HAS_PAYLOAD : IS_MEMBER;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            values[first + index] =
                    (vertices[row] << FLAG_BITS) | (flags & -(testNonZero(conditions[row]) ^ inversion));
        }
        extendRange(first);
        long[] payloads = getWords();
        for (int word = 0; word < Math.min(wordCount, payloadColumns.length); word++) {
            long[] column = payloadColumns[word];
            for (int index = 0; index < rowCount; index++) {
                payloads[(first + index) * wordCount + word] = column[rows[index]];
            }
        }
    }

    /**
     * Leaves one call per vertex, ascending: the last one, with the last payload. Sets {@link #WAS_MEMBER} for the
     * members of {@code set} that are not in {@code excluded}.
     */
    void resolveCalls(IndexSet set, @Nullable IndexSet excluded) {
        sortCalls();
        int[] values = calls.getValues();
        long[] members = set.getWords();
        int present = presentFlags;
        for (int index = resolvedCount, size = getSize(); index < size; index++) {
            int vertex = values[index] >>> FLAG_BITS;
            long word = members[vertex >>> IndexSet.WORD_SHIFT];
            if (excluded != null) {
                word &= ~excluded.getWord(vertex >>> IndexSet.WORD_SHIFT);
            }
            int call = (values[index] & ~WAS_MEMBER) | (((int) (word >>> vertex) & 1) * WAS_MEMBER);
            values[index] = call;
            present |= 1 << call;
        }
        presentFlags = present;
    }

    /** Clears {@link #HAS_PAYLOAD} in each resolved call that stops a broadcast, and has the payload of an earlier call. */
    void discardUnsentPayloads() {
        if (mayMatch(UNSENT_PAYLOADS)) {
            int[] values = calls.getValues();
            for (int index = 0; index < getSize(); index++) {
                values[index] &= ~(((UNSENT_PAYLOADS >>> values[index]) & 1) * HAS_PAYLOAD);
                presentFlags |= 1 << values[index];
            }
        }
    }

    /**
     * Sets {@link #NEW_PAYLOAD} for those of the {@code count} calls from {@code indexes[first]} whose payload word
     * {@code word} differs from their element of {@code oldWords}.
     */
    void flagNewPayloads(int[] indexes, int first, int count, int word, long[] oldWords) {
        int[] values = calls.getValues();
        int present = presentFlags;
        for (int position = 0; position < count; position++) {
            int index = indexes[first + position];
            values[index] |= testNonZero(words[index * wordCount + word] ^ oldWords[position]) * NEW_PAYLOAD;
            present |= 1 << values[index];
        }
        presentFlags = present;
    }

    /** Returns false only if no resolved call matches {@code selector}. */
    boolean mayMatch(int selector) {
        return (selector & presentFlags) != 0;
    }

    /** Removes the resolved calls that do not match {@code selector}. */
    void retainCalls(int selector) {
        if (!mayMatch(~selector)) {
            return;
        }
        int[] values = calls.getValues();
        long[] payloads = getWords();
        int count = getSize();
        for (int word = 0; word < wordCount; word++) {
            for (int index = 0, position = word; index < count; index++) {
                payloads[position] = payloads[index * wordCount + word];
                position += wordCount & -((selector >>> values[index]) & 1);
            }
        }
        int size = 0;
        for (int index = 0; index < count; index++) {
            int call = values[index];
            NativeMemory.setElement(values, size, call);
            size += (selector >>> call) & 1;
        }
        calls.resize(size);
        presentFlags &= selector;
    }

    /** Replaces the content of {@code output} with the vertices of the resolved calls that match {@code selector}. */
    void selectVertices(int selector, IndexList output) {
        int count = mayMatch(selector) ? getSize() : 0;
        int[] values = calls.getValues();
        int[] selected = output.resize(count);
        if (!mayMatch(~selector)) {
            for (int index = 0; index < count; index++) {
                selected[index] = values[index] >>> FLAG_BITS;
            }
            return;
        }
        long size = 0;
        for (int index = 0; index < count; index++) {
            int call = values[index];
            NativeMemory.setElement(selected, size, call >>> FLAG_BITS);
            size += (selector >>> call) & 1;
        }
        output.resize((int) size);
    }

    /** Like {@link #selectVertices}, for the indexes of the calls. */
    void selectIndexes(int selector, IndexList output) {
        int count = mayMatch(selector) ? getSize() : 0;
        int[] values = calls.getValues();
        int[] selected = output.resize(count);
        if (!mayMatch(~selector)) {
            for (int index = 0; index < count; index++) {
                selected[index] = index;
            }
            return;
        }
        long size = 0;
        for (int index = 0; index < count; index++) {
            NativeMemory.setElement(selected, size, index);
            size += (selector >>> values[index]) & 1;
        }
        output.resize((int) size);
    }

    /**
     * Like {@link #selectVertices}, with a {@link BoundaryRows#createTag tag} for each call: its index, and as the weight
     * its change of the set's size. Returns the sum of the weights.
     */
    int selectTags(int selector, IndexList vertices, IndexList tags) {
        selectVertices(selector, vertices);
        selectIndexes(selector, tags);
        int[] values = calls.getValues();
        int[] selected = tags.getValues();
        int weightSum = 0;
        for (int position = 0, count = tags.getSize(); position < count; position++) {
            int call = values[selected[position]];
            int weight = (call & IS_MEMBER) - ((call & WAS_MEMBER) >>> 1);
            selected[position] = BoundaryRows.createTag(selected[position], weight);
            weightSum += weight;
        }
        return weightSum;
    }

    /** Stores the resolved calls in a list that is kept between ticks. */
    void copyTo(SourceList list) {
        list.copyFrom(calls, getWords(), getSize() * wordCount);
    }

    /** Merges the calls that {@link #copyTo} has stored with these resolved calls, which are for other vertices. */
    void mergeCalls(SourceList list) {
        int first = getSize();
        list.appendSourcesTo(calls);
        System.arraycopy(list.getWords(), 0, getWords(), first * wordCount, list.getSize() * wordCount);
        extendRange(first);
        int[] values = calls.getValues();
        int present = presentFlags;
        for (int index = first; index < getSize(); index++) {
            present |= 1 << values[index];
        }
        presentFlags = present;
        sortCalls();
    }

    /** Stores a call per vertex: with {@code zeroFlags} if its condition is 0, otherwise with the other flag of membership. */
    private static void encodeToggles(int[] vertices, int count, long[] conditions, int zeroFlags, int[] output) {
        for (int row = 0; row < count; row++) {
            int mask = (int) ((conditions[row] | -conditions[row]) >> (Long.SIZE - 1));
            output[row] = (vertices[row] << FLAG_BITS) + ((mask & (IS_MEMBER | WAS_MEMBER)) ^ zeroFlags);
        }
    }

    /** Stores those of {@code toggles} that change {@code members} from {@code output[first]}, and returns their end. */
    private static int appendEffective(int[] toggles, int count, long[] members, int[] output, int first) {
        long size = first;
        for (int row = 0; row < count; row++) {
            long call = toggles[row];
            NativeMemory.setElement(output, size, (int) call);
            long word = NativeMemory.getElement(members, call >>> (FLAG_BITS + IndexSet.WORD_SHIFT));
            size += ((word >>> (call >>> FLAG_BITS)) ^ call) & IS_MEMBER;
        }
        return (int) size;
    }

    private static int testNonZero(long value) {
        return (int) ((value | -value) >>> (Long.SIZE - 1));
    }

    /** Must follow the appending of ascending calls from index {@code first}. */
    private void extendRange(int first) {
        if (first < getSize()) {
            int[] values = calls.getValues();
            ascending &= values[first] >>> FLAG_BITS > maxVertex;
            maxVertex = Math.max(maxVertex, values[getSize() - 1] >>> FLAG_BITS);
        }
    }

    /** Returns a bitmap as large as {@code set}, with the bits of those of {@code vertices} that have a call. */
    private long[] markOverlap(int[] vertices, int count, IndexSet set) {
        markedWords = LongArrays.grow(markedWords, set.getWordCount());
        if (count > 0 && vertices[0] <= maxVertex) {
            int[] values = calls.getValues();
            for (; markedCount < getSize(); markedCount++) {
                int vertex = values[markedCount] >>> FLAG_BITS;
                markedWords[vertex >>> IndexSet.WORD_SHIFT] |= 1L << vertex;
            }
        }
        return markedWords;
    }

    private void unmarkVertices() {
        int[] values = calls.getValues();
        for (int index = 0; index < markedCount; index++) {
            markedWords[values[index] >>> (FLAG_BITS + IndexSet.WORD_SHIFT)] = 0;
        }
        markedCount = 0;
    }

    /** Sorts the calls by vertex, and replaces those of one vertex with their combined effect. */
    private void sortCalls() {
        unmarkVertices();
        if (ascending) {
            return;
        }
        long[] keys = new long[getSize()];
        int[] values = calls.getValues();
        Arrays.setAll(keys, index -> ((long) (values[index] >>> FLAG_BITS) << Integer.SIZE) | index);
        Arrays.sort(keys);
        int[] oldCalls = Arrays.copyOf(values, keys.length);
        long[] oldWords = Arrays.copyOf(getWords(), keys.length * wordCount);
        int last = -1;
        for (long key : keys) {
            int call = oldCalls[(int) key];
            boolean isFirstOfVertex = last < 0 || (values[last] ^ call) >>> FLAG_BITS != 0;
            int inheritedFlags = isFirstOfVertex ? 0 : values[last] & HAS_PAYLOAD;
            last += isFirstOfVertex ? 1 : 0;
            for (int word = 0; word < wordCount && hasFlag(call, HAS_PAYLOAD); word++) {
                words[last * wordCount + word] = oldWords[(int) key * wordCount + word];
            }
            values[last] = call | inheritedFlags;
        }
        calls.resize(last + 1);
        resolvedCount = 0;
        ascending = true;
    }
}
