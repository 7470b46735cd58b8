package io.tickgraph.reference;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** The signals of one type that all vertices receive in one tick. Threads add signals concurrently, then read them. */
final class Inbox {
    private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);
    private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

    private final SignalType type;
    private final int[] counts;
    private final Reduction[] reductions;
    /** Indexed by word, then by vertex. */
    private final long[][] combinedWords;
    /** Per vertex, the address of its latest uncombined signal: the index of a list and an offset in it. */
    private final long[] latestSignals;
    /** Per sending task, its uncombined signals: address of the recipient's previous signal, source id, words. */
    private final LongArrayList[] signalLists;

    /** Per vertex, the sum of the wake probabilities that an edge function gave its signals. */
    private final long[] wakeUnits;

    Inbox(SignalType type, int vertexCount, int rangeCount) {
        this.type = type;
        counts = new int[vertexCount];
        reductions = type.combiners().stream().map(Combiner::reduction).toArray(Reduction[]::new);
        combinedWords = new long[reductions.length][vertexCount];
        latestSignals = new long[type.combined() ? 0 : vertexCount];
        signalLists = new LongArrayList[rangeCount];
        wakeUnits = new long[type.randomWake() != null && type.edgeFunction() != null ? vertexCount : 0];
    }

    /** Removes the signals to the vertices {@code start..end-1}, and the storage of those sent by this range. */
    void clearRange(int rangeIndex, int start, int end) {
        Arrays.fill(counts, start, end, 0);
        for (int word = 0; word < reductions.length; word++) {
            Arrays.fill(combinedWords[word], start, end, reductions[word].getIdentity());
        }
        if (wakeUnits.length > 0) {
            Arrays.fill(wakeUnits, start, end, 0);
        }
        signalLists[rangeIndex] = new LongArrayList();
    }

    /** Adds the signal whose words start at {@code words[offset]}. */
    void addSignal(int rangeIndex, long sourceId, int target, long[] words, int offset) {
        INTS.getAndAdd(counts, target, 1);
        if (type.combined()) {
            for (int word = 0; word < reductions.length; word++) {
                combineWord(combinedWords[word], target, reductions[word], words[offset + word]);
            }
        } else {
            LongArrayList signals = signalLists[rangeIndex];
            long address = ((long) rangeIndex << Integer.SIZE) | signals.size();
            signals.add((long) LONGS.getAndSet(latestSignals, target, address));
            signals.add(sourceId);
            for (int word = 0; word < type.wordCount(); word++) {
                signals.add(words[offset + word]);
            }
        }
    }

    void addWakeUnits(int target, long units) {
        LONGS.getAndAdd(wakeUnits, target, units);
    }

    long getWakeUnits(int vertex) {
        return wakeUnits[vertex];
    }

    int getCount(int vertex) {
        return counts[vertex];
    }

    long getCombined(int vertex, int wordIndex) {
        return combinedWords[wordIndex][vertex];
    }

    /** Returns the uncombined signals of {@code vertex} in canonical order, each as its source id and its words. */
    long[][] listSignals(int vertex) {
        long[][] signals = new long[counts[vertex]][1 + type.wordCount()];
        long address = latestSignals[vertex];
        for (long[] signal : signals) {
            LongArrayList list = signalLists[(int) (address >>> Integer.SIZE)];
            list.getElements((int) address + 1, signal, 0, signal.length);
            address = list.getLong((int) address);
        }
        Arrays.sort(signals, Arrays::compare);
        return signals;
    }

    private static void combineWord(long[] accumulators, int target, Reduction reduction, long word) {
        long current;
        do {
            current = (long) LONGS.getVolatile(accumulators, target);
        } while (!LONGS.compareAndSet(accumulators, target, current, reduction.apply(current, word)));
    }
}
