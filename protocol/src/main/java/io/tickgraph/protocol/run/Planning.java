package io.tickgraph.protocol.run;

import io.tickgraph.protocol.state.Frontier;

/** The state that the planners of one run share. */
record Planning(
        RunLedger ledger,
        TickWindow window,
        WorkerLinks links,
        Assignments assignments,
        Capacity capacity,
        CostModel costs) {

    static Planning create(RunLedger ledger, Frontier committed, Runnable requestRound) {
        var window = new TickWindow(committed);
        var links = new WorkerLinks(ledger, window, requestRound);
        var assignments = new Assignments(ledger, window, links);
        return new Planning(
                ledger,
                window,
                links,
                assignments,
                new Capacity(ledger, links, requestRound),
                new CostModel(ledger.graph, assignments, links));
    }

    /** Returns the tick that an executor of {@code shard} must reach without the batches of other shards. */
    int getRequiredTick(int shard) {
        return window.getRequired().getPosition(shard).tick();
    }

    /** Returns whether {@code link} is a member of {@code shard}, or has room to become one. */
    boolean canHostReplica(WorkerLink link, Assignments.Shard shard) {
        return shard.findMemberOn(link) != null || capacity.hasDiskForReplica(link, shard.index);
    }

    /** Names {@code link}, and the shard's primary if that is another worker. */
    String describeExecutors(WorkerLink link, int shard) {
        Member primary = shard < 0 ? null : assignments.shards.get(shard).findPrimary();
        return primary == null || primary.link.equals(link) ? link.name : link.name + " and " + primary.link.name;
    }

    /** Returns how long copying the shard's state takes at about 50 MB/s. */
    long getCopyNanos(int shard) {
        return ledger.spec.stateBytes()[shard] * 20;
    }
}
