package io.tickgraph.engine;

import io.tickgraph.api.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What shards report in a setup round: <b>summands</b>, which are added element-wise, and <b>items</b>, which are
 * concatenated in any order. The encoded form has the summands, the items, and the number of items.
 */
public final class SetupTerm {
    private final LongArrayList summands = new LongArrayList();
    private final LongArrayList items = new LongArrayList();

    /** Returns the encoded term of all shards that the encoded {@code terms} of one round cover. */
    public static long[] mergeTerms(List<long[]> terms) {
        var merged = new SetupTerm();
        terms.forEach(merged::addTerm);
        return merged.encodeTerm();
    }

    /** Merges the encoded {@code term} into this one, which is empty or belongs to the same round. */
    public void addTerm(long[] term) {
        int summandCount = countSummands(term);
        summands.size(Math.max(summands.size(), summandCount));
        long[] sums = summands.elements();
        for (int index = 0; index < summandCount; index++) {
            sums[index] += term[index];
        }
        items.addElements(items.size(), term, summandCount, term.length - 1 - summandCount);
    }

    /** Returns the items of an encoded term. Its summands start at index 0. */
    public static long[] copyItems(long[] term) {
        return Arrays.copyOfRange(term, countSummands(term), term.length - 1);
    }

    /** Returns a hash of an encoded term that does not depend on the order of its items. */
    public static long hashTerm(long[] term) {
        int summandCount = countSummands(term);
        long hash = 0;
        for (int index = 0; index < term.length - 1; index++) {
            hash += Hashing.mix64((Math.min(index, summandCount) + 1) * Hashing.GAMMA + term[index]);
        }
        return hash;
    }

    public void appendSummands(long... values) {
        summands.addElements(summands.size(), values);
    }

    public void appendItem(long value) {
        items.add(value);
    }

    public long[] encodeTerm() {
        long[] term = new long[summands.size() + items.size() + 1];
        summands.getElements(0, term, 0, summands.size());
        items.getElements(0, term, summands.size(), items.size());
        term[term.length - 1] = items.size();
        return term;
    }

    private static int countSummands(long[] term) {
        return term.length - 1 - Math.toIntExact(term[term.length - 1]);
    }
}
