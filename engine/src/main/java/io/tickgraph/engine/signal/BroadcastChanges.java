package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.IndexList;

/**
 * The broadcasts to remove from an inbox and to add to it, so that it has those of the next tick. If more change than a
 * limit allows, the record is incomplete, and the inbox must be rebuilt instead.
 */
final class BroadcastChanges {
    /** The limit with which nothing is recorded. */
    static final int NOT_RECORDED = -1;

    private final boolean remote;
    private final SourceList removed;
    private final SourceList added;

    /** One more than the number of changes that may still be recorded; not positive if the record is incomplete. */
    private final CheckedLong capacity;

    /** Creates an incomplete record of incoming groups if {@code remote}, otherwise of vertices. */
    BroadcastChanges(SignalType type, boolean remote, CheckedParts parts) {
        this.remote = remote;
        removed = parts.addPart(new SourceList(type.getPayloadWordCount()));
        added = parts.addPart(new SourceList(type.getPayloadWordCount()));
        capacity = parts.addPart(new CheckedLong());
    }

    /** Discards the recorded changes, and accepts up to {@code maxChangeCount} new ones. */
    void startRecording(long maxChangeCount) {
        removed.clear();
        added.clear();
        capacity.set(maxChangeCount + 1);
    }

    /** Makes the record incomplete unless it can take {@code changeCount} more changes. */
    void requireCapacity(int changeCount) {
        if (changeCount >= capacity.get()) {
            capacity.set(0);
        }
    }

    boolean isComplete() {
        return capacity.get() > 0;
    }

    /** Records that the broadcasts of {@code sources} end. {@code payloads} must still have their payloads. */
    void recordRemovals(IndexList sources, CheckedArray[] payloads) {
        if (reserveChanges(sources.getSize())) {
            int first = removed.getSize();
            removed.getSources().appendAll(sources.getValues(), sources.getSize());
            removed.loadPayloads(first, payloads);
            removed.addToChecksum(first);
        }
    }

    /** Records that the broadcasts of {@code sources} start, each with the payload at its element of {@code indexes} in {@code words}. */
    void recordAdditions(IndexList sources, long[] words, int[] indexes) {
        if (reserveChanges(sources.getSize())) {
            int first = added.getSize();
            added.getSources().appendAll(sources.getValues(), sources.getSize());
            added.gatherPayloads(first, words, indexes);
            added.addToChecksum(first);
        }
    }

    /** Records that the broadcasts in the rows of {@code batch} end. */
    void recordRemovedRows(EdgeBatch batch, int wordCount) {
        if (reserveChanges(batch.rowCount)) {
            int first = removed.getSize();
            removed.getSources().appendAll(batch.sources, batch.rowCount);
            System.arraycopy(batch.words, 0, removed.getWords(), first * wordCount, batch.rowCount * wordCount);
            removed.addToChecksum(first);
        }
    }

    /** Applies the changes of a complete record. */
    void applyTo(Inbox inbox, Workspace workspace) {
        long changeCount = getChangeCount();
        inbox.counts.prefetchIfDense(changeCount * (remote ? 1 : Long.BYTES));
        applyList(removed, -1, inbox, workspace);
        applyList(added, 1, inbox, workspace);
    }

    private long getChangeCount() {
        return (long) removed.getSize() + added.getSize();
    }

    private void applyList(SourceList list, int sign, Inbox inbox, Workspace workspace) {
        list.verifyChecksum();
        for (int first = 0; first < list.getSize(); first += workspace.edges.rowCount) {
            workspace.edges.selectSources(remote, list, first);
            inbox.deliverRows(sign, workspace);
        }
    }

    private boolean reserveChanges(int count) {
        capacity.add(-count);
        return count > 0 && isComplete();
    }
}
