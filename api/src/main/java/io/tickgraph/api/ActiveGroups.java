package io.tickgraph.api;

import java.util.BitSet;

/** The groups for which a {@link GroupTrigger} holds in this tick, and those for which it held in the previous one. */
public final class ActiveGroups {
    private final BitSet previous;
    private final BitSet current;

    /** The sets must not be modified afterwards. */
    public ActiveGroups(BitSet previous, BitSet current) {
        this.previous = previous;
        this.current = current;
    }

    public boolean isActive(int group) {
        return current.get(group);
    }

    public boolean wasActive(int group) {
        return previous.get(group);
    }

    /** Returns the groups that are or were active, ascending. */
    public int[] listGroups() {
        var union = (BitSet) current.clone();
        union.or(previous);
        return union.stream().toArray();
    }
}
