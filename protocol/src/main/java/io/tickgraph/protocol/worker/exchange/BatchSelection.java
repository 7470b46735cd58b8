package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.worker.heap.Outbox;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The batches of one tick that go to one worker, grouped by their outboxes. */
final class BatchSelection {
    private final List<Part> parts = new ArrayList<>();
    private long sizeBytes;

    /** The outbox of one shard. */
    record Source(int shard, Outbox outbox) {}

    /** The batches at the ascending {@code indexes} of one outbox, of which there is at least one. */
    record Part(Source source, int[] indexes) {
        int[] listDestinations() {
            return Arrays.stream(indexes)
                    .map(index -> source.outbox().destinations()[index])
                    .toArray();
        }
    }

    /**
     * Returns a selection for each receiver, in a time that follows the number of batches.
     *
     * @param receiverByShard an index below {@code receiverCount}, or -1 if the shard's batches go to no worker
     */
    static BatchSelection[] splitOutboxes(List<Source> sources, int[] receiverByShard, int receiverCount) {
        var selections = new BatchSelection[receiverCount];
        Arrays.setAll(selections, _ -> new BatchSelection());
        var counts = new int[receiverCount];
        var indexes = new int[receiverCount][];
        for (Source source : sources) {
            int[] destinations = source.outbox().destinations();
            for (int destination : destinations) {
                if (receiverByShard[destination] >= 0) {
                    counts[receiverByShard[destination]]++;
                }
            }
            // Filling each array from its end returns its count to 0 for the next source.
            for (int index = destinations.length - 1; index >= 0; index--) {
                int receiver = receiverByShard[destinations[index]];
                if (receiver >= 0) {
                    if (indexes[receiver] == null) {
                        indexes[receiver] = new int[counts[receiver]];
                    }
                    indexes[receiver][--counts[receiver]] = index;
                    if (counts[receiver] == 0) {
                        selections[receiver].addPart(new Part(source, indexes[receiver]));
                        indexes[receiver] = null;
                    }
                }
            }
        }
        return selections;
    }

    /** Selects the batches for the ascending {@code destinations}. */
    static BatchSelection selectBatches(List<Source> sources, int[] destinations) {
        var selection = new BatchSelection();
        for (Source source : sources) {
            int[] all = source.outbox().destinations();
            int[] indexes = IntStream.range(0, all.length)
                    .filter(index -> Arrays.binarySearch(destinations, all[index]) >= 0)
                    .toArray();
            if (indexes.length > 0) {
                selection.addPart(new Part(source, indexes));
            }
        }
        return selection;
    }

    void addPart(Part part) {
        parts.add(part);
        for (int index : part.indexes()) {
            sizeBytes += part.source().outbox().getBatchBytes(index);
        }
    }

    List<Part> getParts() {
        return parts;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    boolean isEmpty() {
        return parts.isEmpty();
    }
}
