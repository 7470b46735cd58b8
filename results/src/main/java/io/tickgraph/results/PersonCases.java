package io.tickgraph.results;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * Each person's latest case and state, in 6 bytes. An id below twice the number of people is its own index. A hash
 * table gives indexes to the others, which takes another 21 to 43 bytes per person.
 */
final class PersonCases {
    static final int NO_CASE = -1;

    private static final int PAGE_BITS = 12;
    private static final int PAGE_LENGTH = 1 << PAGE_BITS;
    private static final long NO_INDEX = -1;

    private final long directIdLimit;
    private final Long2LongOpenHashMap indexesById = new Long2LongOpenHashMap();
    private Page[] pages = new Page[0];

    private record Page(int[] caseIndexes, char[] states) {}

    PersonCases(long personCount) {
        directIdLimit = 2 * personCount;
        indexesById.defaultReturnValue(NO_INDEX);
    }

    /** Returns the index of the latest case of the person with {@code id}, or {@link #NO_CASE}. */
    int findCaseIndex(long id) {
        long index = id < directIdLimit ? id : indexesById.get(id);
        Page page =
                index == NO_INDEX || index >>> PAGE_BITS >= pages.length ? null : pages[(int) (index >>> PAGE_BITS)];
        return page == null ? NO_CASE : page.caseIndexes()[getOffset(index)];
    }

    /** Returns the index of the person with {@code id}. A new person has no case, and the state 0. */
    long addPerson(long id) {
        long index = id;
        if (id >= directIdLimit) {
            long newIndex = directIdLimit + indexesById.size();
            long knownIndex = indexesById.putIfAbsent(id, newIndex);
            index = knownIndex == NO_INDEX ? newIndex : knownIndex;
        }
        int pageIndex = Math.toIntExact(index >>> PAGE_BITS);
        if (pageIndex >= pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
        }
        if (pages[pageIndex] == null) {
            pages[pageIndex] = new Page(new int[PAGE_LENGTH], new char[PAGE_LENGTH]);
            Arrays.fill(pages[pageIndex].caseIndexes(), NO_CASE);
        }
        return index;
    }

    void setCaseIndex(long index, int caseIndex) {
        pages[(int) (index >>> PAGE_BITS)].caseIndexes()[getOffset(index)] = caseIndex;
    }

    /** Returns the previous state. */
    char replaceState(long index, char state) {
        char[] states = pages[(int) (index >>> PAGE_BITS)].states();
        char previous = states[getOffset(index)];
        states[getOffset(index)] = state;
        return previous;
    }

    private static int getOffset(long index) {
        return (int) index & (PAGE_LENGTH - 1);
    }
}
