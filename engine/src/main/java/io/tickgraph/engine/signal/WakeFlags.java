package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;

/** The wake flags of one type. A model's changes are only listed, so the flags at delivery stay readable in a tick. */
final class WakeFlags {
    private final CheckedParts parts;
    private final IndexSet nonWaking;
    private CallList calls = new CallList();

    /** The vertices whose flag the calls before {@link #suspendTick} toggle. */
    private final SourceList suspendedToggles;

    private boolean resumed;

    WakeFlags(int vertexCount, CheckedParts parts) {
        this.parts = parts;
        nonWaking = parts.addPart(new IndexSet(vertexCount));
        suspendedToggles = parts.addPart(new SourceList(0));
    }

    IndexSet getNonWaking() {
        return nonWaking;
    }

    /** Lists the changes of a tick in {@code buffer}. */
    void beginTick(CallList buffer) {
        calls = buffer;
        calls.clear(0);
        resumed = false;
    }

    void suspendTick() {
        suspendedToggles.clear();
        drainToggles(suspendedToggles.getSources());
        suspendedToggles.addToChecksum(0);
    }

    /** Restores the changes before {@link #suspendTick}. Later calls must be for other vertices. */
    void resumeTick() {
        resumed = suspendedToggles.getSize() > 0;
    }

    boolean hasChanges() {
        return calls.getSize() > 0 || resumed;
    }

    void setFlag(int vertex, boolean wakes) {
        calls.appendCall(vertex, wakes ? 0 : CallList.IS_MEMBER);
    }

    void setFlags(int[] vertices, int count, long[] conditions) {
        parts.markAccessed();
        calls.appendChanges(vertices, count, conditions, false, nonWaking);
    }

    void applyChanges() {
        if (calls.getSize() > 0) {
            IndexList vertices = Workspace.getCurrent().sources;
            drainToggles(vertices);
            nonWaking.toggleAscending(vertices.getValues(), vertices.getSize());
        }
        if (resumed) {
            resumed = false;
            suspendedToggles.verifyChecksum();
            nonWaking.toggleAscending(suspendedToggles.getSources().getValues(), suspendedToggles.getSize());
        }
    }

    private void drainToggles(IndexList output) {
        if (calls.getSize() > 0) {
            parts.markAccessed();
        }
        calls.resolveCalls(nonWaking, null);
        calls.selectVertices(CallList.TOGGLES, output);
        calls.clear(0);
    }
}
