package io.tickgraph.models.epidemic;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Reachability among states. */
final class StateGraph {
    private record Change(BitSet from, int to) {}

    private final List<Change> changes = new ArrayList<>();

    void addChange(BitSet from, int to) {
        changes.add(new Change(from, to));
    }

    void addChange(int from, int to) {
        var states = new BitSet();
        states.set(from);
        addChange(states, to);
    }

    /** Returns {@code initialStates} and the states to which a sequence of changes leads from them. */
    BitSet findReachable(IntStream initialStates) {
        var reached = new BitSet();
        initialStates.forEach(reached::set);
        for (int count = 0; count < reached.cardinality(); ) {
            count = reached.cardinality();
            for (Change change : changes) {
                if (!reached.get(change.to) && reached.intersects(change.from)) {
                    reached.set(change.to);
                }
            }
        }
        return reached;
    }
}
