package io.tickgraph.engine.memory;

import io.tickgraph.engine.jit.VectorApi;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A bit set with one summary bit per word, so that scanning and clearing cost in proportion to the members. A
 * <b>region</b> is the 64 words of one summary word.
 */
public final class IndexSet implements CheckedState {
    public static final int WORD_SHIFT = 6;
    public static final int REGION_SHIFT = 2 * WORD_SHIFT;
    public static final int REGION_SIZE = 1 << REGION_SHIFT;

    /** From so many non-empty words, a loop over a whole region is faster than one over them. */
    private static final int MIN_DENSE_WORD_COUNT = 16;

    private final long[] words;

    /** Bit {@code i} is set if {@code words[i] != 0}. */
    private final long[] summary;

    /** The expected checksum of {@link #words}, followed by {@link #summary}. */
    private long checksum;

    /** The sum of the prefetched words. Storing it keeps the compiler from removing the loads. */
    long prefetchChecksum;

    public IndexSet(int capacity) {
        words = new long[countWords(capacity)];
        summary = new long[countWords(words.length)];
    }

    public static int countWords(int bitCount) {
        return Math.ceilDiv(bitCount, Long.SIZE);
    }

    public boolean contains(int index) {
        return getBit(index) != 0;
    }

    /** Like {@link #contains}, and faster if the set is nearly empty and not in the cache. */
    public boolean containsRare(int index) {
        return (summary[index >>> REGION_SHIFT] >>> (index >>> WORD_SHIFT) & 1) != 0 && contains(index);
    }

    /** Returns 1 for a member and 0 otherwise. */
    public int getBit(int index) {
        return (int) (words[index >>> WORD_SHIFT] >>> index) & 1;
    }

    public void add(int index) {
        int wordIndex = index >>> WORD_SHIFT;
        if (words[wordIndex] == 0) {
            checksum += setBits(summary, wordIndex >>> WORD_SHIFT, 1L << wordIndex);
        }
        checksum += setBits(words, wordIndex, 1L << index);
    }

    /** Adds the first {@code count} of {@code indexes}, which may be in any order. */
    public void addIndexes(int[] indexes, int count) {
        prefetchIfDense(count);
        long difference = 0;
        for (int position = 0; position < count; position++) {
            int wordIndex = indexes[position] >>> WORD_SHIFT;
            difference += setBits(words, wordIndex, 1L << indexes[position])
                    + setBits(summary, wordIndex >>> WORD_SHIFT, 1L << wordIndex);
        }
        checksum += difference;
    }

    /** Adds the first {@code count} of the strictly ascending {@code indexes}. */
    public void addAscending(int[] indexes, int count) {
        if (count > 0 && indexes[count - 1] - indexes[0] == count - 1) {
            addRange(indexes[0], indexes[0] + count);
            return;
        }
        long difference = 0;
        for (int position = 0; position < count; position++) {
            difference += setBits(words, indexes[position] >>> WORD_SHIFT, 1L << indexes[position]);
        }
        checksum += difference;
        updateSummary(indexes, count);
    }

    /** Toggles the first {@code count} of the ascending {@code indexes}. */
    public void toggleAscending(int[] indexes, int count) {
        long difference = 0;
        for (int position = 0; position < count; position++) {
            difference += toggleBit(indexes[position]);
        }
        checksum += difference;
    }

    /** Toggles {@code indexes[start..end)}, and replaces the lists' contents with those that this removes and adds. */
    public void toggleAndSplit(int[] indexes, int start, int end, IndexList removed, IndexList added) {
        int[] removedValues = removed.resize(end - start);
        int[] addedValues = added.resize(end - start);
        int removedCount = 0;
        long difference = 0;
        for (int position = start; position < end; position++) {
            int index = indexes[position];
            removedValues[removedCount] = index;
            addedValues[position - start - removedCount] = index;
            removedCount += getBit(index);
            difference += toggleBit(index);
        }
        checksum += difference;
        removed.resize(removedCount);
        added.resize(end - start - removedCount);
    }

    /** Prefetches the whole set if {@code accessCount} scattered accesses would read most of its cache lines anyway. */
    public void prefetchIfDense(int accessCount) {
        int stride = NativeMemory.CACHE_LINE_BYTES / Long.BYTES;
        if (accessCount > words.length / stride) {
            long sum = 0;
            for (int wordIndex = 0; wordIndex < words.length; wordIndex += stride) {
                sum += words[wordIndex];
            }
            prefetchChecksum = sum;
        }
    }

    public void remove(int index) {
        setWord(index >>> WORD_SHIFT, words[index >>> WORD_SHIFT] & ~(1L << index));
    }

    public void toggle(int index) {
        setWord(index >>> WORD_SHIFT, words[index >>> WORD_SHIFT] ^ (1L << index));
    }

    /** Returns the checksum, which depends only on the members and the capacity. */
    public long getChecksum() {
        return checksum;
    }

    public int getWordCount() {
        return words.length;
    }

    public int getRegionCount() {
        return summary.length;
    }

    /** Returns the backing array, for reading. */
    public long[] getWords() {
        return words;
    }

    public long getWord(int wordIndex) {
        return words[wordIndex];
    }

    public void addWord(int wordIndex, long bits) {
        checksum += setBits(words, wordIndex, bits)
                + setBits(summary, wordIndex >>> WORD_SHIFT, testNonZero(bits) << wordIndex);
    }

    /** Calls {@link #addWord} with {@code bits[0..count)} for the first words of a region. */
    public void addRegion(int region, long[] bits, int count) {
        addRegion(region, bits, 0, count);
    }

    private void addRegion(int region, long[] bits, int start, int count) {
        int firstWord = region << WORD_SHIFT;
        long difference = 0;
        long summaryBits = 0;
        int vectorCount = VectorApi.countVectorized(count);
        if (vectorCount > 0) {
            difference -= ChecksumsSimd.weighWords(firstWord, words, firstWord, vectorCount);
            summaryBits = ChecksumsSimd.setBits(words, firstWord, bits, start, vectorCount);
            difference += ChecksumsSimd.weighWords(firstWord, words, firstWord, vectorCount);
        }
        for (int offset = vectorCount; offset < count; offset++) {
            difference += setBits(words, firstWord + offset, bits[start + offset]);
            summaryBits |= testNonZero(bits[start + offset]) << offset;
        }
        checksum += difference + setBits(summary, region, summaryBits);
    }

    /** Returns the first non-empty word at or after {@code wordIndex}, or {@link #getWordCount}. */
    public int findNextWord(int wordIndex) {
        long mask = -1L << wordIndex;
        for (int summaryIndex = wordIndex >>> WORD_SHIFT; summaryIndex < summary.length; summaryIndex++) {
            long bits = summary[summaryIndex] & mask;
            if (bits != 0) {
                return (summaryIndex << WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
            }
            mask = -1L;
        }
        return words.length;
    }

    public boolean isEmpty() {
        return findNextWord(0) == words.length;
    }

    /** Adds the indexes {@code start..end-1}. */
    public void addRange(int start, int end) {
        for (int first = start & -Long.SIZE; first < end; first += Long.SIZE) {
            addWord(
                    first >>> WORD_SHIFT,
                    (-1L << Math.max(0, start - first)) & (-1L >>> Math.max(0, first + Long.SIZE - end)));
        }
    }

    /** Counts the members in a time that is proportional to the capacity. */
    public int countMembers() {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        return count;
    }

    /** Adds the members of a set with the same capacity. */
    public void addAll(IndexSet other) {
        for (int region = 0; region < summary.length; region++) {
            int firstWord = region << WORD_SHIFT;
            if (Long.bitCount(other.summary[region]) >= MIN_DENSE_WORD_COUNT) {
                addRegion(region, other.words, firstWord, Math.min(Long.SIZE, words.length - firstWord));
                continue;
            }
            for (long bits = other.summary[region]; bits != 0; bits &= bits - 1) {
                addWord(getWordIndex(region, bits), other.words[getWordIndex(region, bits)]);
            }
        }
    }

    /** Adds the members of {@code included} that are not in {@code excluded}. All sets have the same capacity. */
    public void addDifference(IndexSet included, IndexSet excluded) {
        for (int summaryIndex = 0; summaryIndex < summary.length; summaryIndex++) {
            for (long bits = included.summary[summaryIndex]; bits != 0; bits &= bits - 1) {
                int wordIndex = getWordIndex(summaryIndex, bits);
                addWord(wordIndex, included.words[wordIndex] & ~excluded.words[wordIndex]);
            }
        }
    }

    /** Removes the members of a set with the same capacity. */
    public void removeAll(IndexSet other) {
        for (int summaryIndex = 0; summaryIndex < summary.length; summaryIndex++) {
            for (long bits = other.summary[summaryIndex]; bits != 0; bits &= bits - 1) {
                int wordIndex = getWordIndex(summaryIndex, bits);
                setWord(wordIndex, words[wordIndex] & ~other.words[wordIndex]);
            }
        }
    }

    /** Removes the members that are not in {@code other}, which has the same capacity. */
    public void retainAll(IndexSet other) {
        for (int wordIndex = findNextWord(0); wordIndex < words.length; wordIndex = findNextWord(wordIndex + 1)) {
            setWord(wordIndex, words[wordIndex] & other.words[wordIndex]);
        }
    }

    /** Replaces the content of {@code output} with the members, ascending. */
    public void listMembers(IndexList output) {
        listRegions(0, summary.length, output);
    }

    /** Like {@link #listMembers}, for the regions {@code firstRegion..endRegion-1}. */
    public void listRegions(int firstRegion, int endRegion, IndexList output) {
        listDifference(null, firstRegion, endRegion, output);
    }

    /** Like {@link #listRegions}, without the members of a set with the same capacity. */
    public void listDifference(@Nullable IndexSet excluded, int firstRegion, int endRegion, IndexList output) {
        int size = 0;
        for (int region = firstRegion; region < endRegion; region++) {
            int[] values = output.resize(size + Long.bitCount(summary[region]) * Long.SIZE);
            for (long bits = summary[region]; bits != 0; bits &= bits - 1) {
                int wordIndex = getWordIndex(region, bits);
                long word = excluded == null ? words[wordIndex] : words[wordIndex] & ~excluded.words[wordIndex];
                size = IndexList.writeBits(wordIndex << WORD_SHIFT, word, values, size);
            }
        }
        output.resize(size);
    }

    /** Replaces the content of {@code output} with the members in a range of words. */
    public void listWords(int firstWord, int endWord, IndexList output) {
        output.resize(0);
        for (int wordIndex = findNextWord(firstWord); wordIndex < endWord; ) {
            int summaryIndex = wordIndex >>> WORD_SHIFT;
            long bits = summary[summaryIndex] & (-1L << wordIndex);
            if (summaryIndex == endWord >>> WORD_SHIFT) {
                bits &= ~(-1L << endWord);
            }
            for (; bits != 0; bits &= bits - 1) {
                int listedWord = getWordIndex(summaryIndex, bits);
                output.appendBits(listedWord << WORD_SHIFT, words[listedWord]);
            }
            wordIndex = findNextWord((summaryIndex + 1) << WORD_SHIFT);
        }
    }

    public void clear() {
        for (int region = 0; region < summary.length; region++) {
            long bits = summary[region];
            if (Long.bitCount(bits) >= MIN_DENSE_WORD_COUNT) {
                int first = region << WORD_SHIFT;
                int end = Math.min(words.length, first + Long.SIZE);
                checksum -= Checksums.weighWords(0, words, first, end);
                Arrays.fill(words, first, end, 0);
            } else {
                for (; bits != 0; bits &= bits - 1) {
                    checksum += replaceWord(words, getWordIndex(region, bits), 0);
                }
            }
            checksum += replaceWord(summary, region, 0);
        }
    }

    /** Writes each non-empty word after its index plus one, then a zero. */
    public void writeTo(ByteWriter output) {
        for (int wordIndex = findNextWord(0); wordIndex < words.length; wordIndex = findNextWord(wordIndex + 1)) {
            output.writeVarint(wordIndex + 1L);
            output.writeFixed(words[wordIndex], Long.BYTES);
        }
        output.writeVarint(0);
    }

    /** Adds the members that {@link #writeTo} wrote, which must be less than {@code capacity}. */
    public void readFrom(ByteReader input, int capacity) {
        for (int tag = input.readCount(words.length); tag != 0; tag = input.readCount(words.length)) {
            long bits = input.readFixed(Long.BYTES);
            ByteReader.checkFormat(
                    tag * Long.SIZE - Long.numberOfLeadingZeros(bits) <= capacity, "a set member is out of range");
            addWord(tag - 1, bits);
        }
    }

    @Override
    public boolean isIntact() {
        return checksum
                == Checksums.weighWords(0, words, 0, words.length)
                        + Checksums.weighWords(words.length, summary, 0, summary.length);
    }

    @Override
    public void flipBit(long bitIndex) {
        if (words.length > 0) {
            int wordIndex = (int) ((bitIndex >>> WORD_SHIFT) % (words.length + summary.length));
            (wordIndex < words.length ? words : summary)[wordIndex % words.length] ^= 1L << bitIndex;
        }
    }

    private void setWord(int wordIndex, long bits) {
        int summaryIndex = wordIndex >>> WORD_SHIFT;
        long summaryBits = (summary[summaryIndex] & ~(1L << wordIndex)) | (testNonZero(bits) << wordIndex);
        checksum += replaceWord(words, wordIndex, bits) + replaceWord(summary, summaryIndex, summaryBits);
    }

    /** Returns the change of the checksum. */
    private long toggleBit(int index) {
        int wordIndex = index >>> WORD_SHIFT;
        long oldWord = words[wordIndex];
        long newWord = oldWord ^ (1L << index);
        long difference = replaceWord(words, wordIndex, newWord);
        if ((oldWord & newWord) != 0) {
            return difference;
        }
        int region = wordIndex >>> WORD_SHIFT;
        return difference + replaceWord(summary, region, summary[region] ^ (1L << wordIndex));
    }

    /** Sets {@code bits} in {@code array[index]}, and returns the change of the checksum. */
    private long setBits(long[] array, int index, long bits) {
        return replaceWord(array, index, array[index] | bits);
    }

    /** Stores {@code word} in {@code array[index]}, and returns the change of the checksum. */
    @SuppressWarnings("ReferenceEquality") // The array is one of two fields.
    private long replaceWord(long[] array, int index, long word) {
        long difference = Checksums.weighChange(array == words ? index : words.length + index, array[index], word);
        array[index] = word;
        return difference;
    }

    /**
     * Recomputes the summary bits of the words that contain the first {@code count} of the ascending {@code indexes}.
     */
    private void updateSummary(int[] indexes, int count) {
        int endWord = count == 0 ? 0 : (indexes[count - 1] >>> WORD_SHIFT) + 1;
        int wordIndex = count == 0 ? 0 : indexes[0] >>> WORD_SHIFT;
        if (endWord - wordIndex > 2 * count) {
            for (int position = 0; position < count; position++) {
                setWord(indexes[position] >>> WORD_SHIFT, words[indexes[position] >>> WORD_SHIFT]);
            }
            return;
        }
        updateRegions(wordIndex >>> WORD_SHIFT, countWords(endWord));
    }

    private void updateRegions(int firstRegion, int endRegion) {
        for (int region = firstRegion; region < endRegion; region++) {
            long bits = 0;
            int first = region << WORD_SHIFT;
            for (int index = Math.min(words.length, first + Long.SIZE) - 1; index >= first; index--) {
                bits = 2 * bits + testNonZero(words[index]);
            }
            checksum += replaceWord(summary, region, bits);
        }
    }

    private static long testNonZero(long bits) {
        return (bits | -bits) >>> (Long.SIZE - 1);
    }

    private static int getWordIndex(int summaryIndex, long summaryBits) {
        return (summaryIndex << WORD_SHIFT) + Long.numberOfTrailingZeros(summaryBits);
    }
}
