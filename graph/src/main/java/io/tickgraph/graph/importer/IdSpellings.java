package io.tickgraph.graph.importer;

import io.tickgraph.graph.spill.SpillDirectory;
import io.tickgraph.graph.table.Row;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Detects different ids with the same number, and stores each distinct text id once. The heap holds a 64-bit
 * fingerprint per vertex, and nothing under {@link IdScheme.Kind#INTEGER}. Thread-safe.
 */
final class IdSpellings {
    private static final int PAGE_BITS = 16;

    private record Collision(long number, long fingerprint) {}

    private final IdScheme scheme;
    private final IdTextStore texts;
    private final Set<Collision> collisions = ConcurrentHashMap.newKeySet();

    /** The first fingerprint of each provisional vertex index, or 0. */
    private final AtomicReferenceArray<AtomicLongArray> fingerprintPages =
            new AtomicReferenceArray<>((Integer.MAX_VALUE >> PAGE_BITS) + 1);

    IdSpellings(IdScheme scheme, SpillDirectory spillDirectory) {
        this.scheme = scheme;
        texts = new IdTextStore(spillDirectory);
    }

    IdTextStore getTexts() {
        return texts;
    }

    Buffer createBuffer() {
        return new Buffer();
    }

    /** Returns the id with {@code number} for an error message. */
    String describeId(long number) throws IOException {
        return scheme.isText() ? Row.quoteText(texts.findTexts(number).getFirst()) : Long.toString(number);
    }

    /**
     * Requests another pass if texts have the same hash. The first in byte order keeps it, and each other one gets the
     * next number that is neither in {@code sortedNumbers} nor reassigned.
     */
    void checkCollisions(long[] sortedNumbers) throws IOException {
        if (collisions.isEmpty()) {
            return;
        }
        Map<String, Long> reassignedNumbers = new TreeMap<>(scheme.reassignedNumbers());
        for (long hash : collisions.stream()
                .mapToLong(Collision::number)
                .distinct()
                .sorted()
                .toArray()) {
            List<String> collidingTexts = texts.findTexts(hash);
            long number = hash;
            for (String text : collidingTexts.subList(1, collidingTexts.size())) {
                while (Arrays.binarySearch(sortedNumbers, number) >= 0 || reassignedNumbers.containsValue(number)) {
                    number = (number + 1) & Long.MAX_VALUE;
                }
                reassignedNumbers.put(text, number);
            }
        }
        throw new IdScheme.ChangeException(new IdScheme(scheme.kind(), scheme.reason(), reassignedNumbers));
    }

    /** Stores {@code fingerprint} unless the vertex has one. Returns the previous fingerprint, or 0. */
    private long recordFingerprint(int vertex, long fingerprint) {
        int pageIndex = vertex >>> PAGE_BITS;
        if (fingerprintPages.get(pageIndex) == null) {
            fingerprintPages.compareAndSet(pageIndex, null, new AtomicLongArray(1 << PAGE_BITS));
        }
        AtomicLongArray page = fingerprintPages.get(pageIndex);
        int offset = vertex & ((1 << PAGE_BITS) - 1);
        long previous = page.get(offset);
        return previous != 0 ? previous : page.compareAndExchange(offset, 0, fingerprint);
    }

    /** The occurrences that one thread has read, until their vertex indexes are assigned. Not thread-safe. */
    final class Buffer {
        private static final int MAX_WORD_COUNT = 1 << 20;

        private final LongArrayList fingerprints = new LongArrayList();
        private final LongArrayList textRecords = new LongArrayList();
        private final IntArrayList recordOffsets = new IntArrayList();

        private Buffer() {}

        boolean isFull() {
            return textRecords.size() >= MAX_WORD_COUNT;
        }

        void addId(VertexId id) {
            if (scheme.kind() != IdScheme.Kind.INTEGER) {
                fingerprints.add(id.fingerprint());
            }
            if (scheme.isText()) {
                recordOffsets.add(textRecords.size());
                IdTextStore.encodeRecord(id.number(), id.text(), textRecords);
            }
        }

        /** {@code numbers} and {@code vertices} have one element for each added id. */
        void flushIds(LongArrayList numbers, int[] vertices) throws IOException {
            var newRecordOffsets = new IntArrayList();
            for (int index = 0; index < fingerprints.size(); index++) {
                long fingerprint = fingerprints.getLong(index);
                long previous = recordFingerprint(vertices[index], fingerprint);
                if (previous == fingerprint) {
                    continue;
                }
                if (scheme.isText()) {
                    if (previous == 0 || collisions.add(new Collision(numbers.getLong(index), fingerprint))) {
                        newRecordOffsets.add(recordOffsets.getInt(index));
                    }
                } else if (previous != 0) {
                    throw new IdScheme.ChangeException(new IdScheme(
                            IdScheme.Kind.TEXT,
                            "the number " + numbers.getLong(index) + " has two spellings (--ids integer merges them)"));
                }
            }
            if (!newRecordOffsets.isEmpty()) {
                texts.addRecords(textRecords.elements(), newRecordOffsets);
            }
            fingerprints.clear();
            textRecords.clear();
            recordOffsets.clear();
        }
    }
}
