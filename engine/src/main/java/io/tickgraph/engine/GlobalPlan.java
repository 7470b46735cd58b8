package io.tickgraph.engine;

import java.util.List;

/**
 * The run-wide part of a tick: counters, aggregates and triggers. It is declarative, so a coordinator evaluates it
 * without running model code. Methods are pure and never modify their arguments.
 */
public interface GlobalPlan {
    /** Returns the globals before tick 0 and before any setup round. */
    long[] createInitialGlobals();

    /** Converts the globals that {@code parent} had after {@code tick} for a fork that continues under this plan. Like {@link #advanceGlobals}, it may throw {@link GlobalsLimitException}. */
    long[] inheritGlobals(GlobalPlan parent, long[] parentGlobals, int tick);

    /**
     * Returns whether a setup round, such as a step in the selection of an exact sample, must precede the next tick.
     */
    boolean needsSetup(long[] globals);

    /** Returns a lower bound on the size of one shard's term in the next setup round. */
    default long estimateSetupTermBytes(long[] globals) {
        return 0;
    }

    /** Applies the result of {@link SetupTerm#mergeTerms} for {@link ShardExecutor#computeSetup} of all shards. */
    long[] applySetup(long[] globals, long[] term);

    /** Returns whether every shard must execute {@code tick}, given the globals after {@code tick - 1}. */
    boolean wakesAllShards(int tick, long[] globals);

    /**
     * Returns the globals after {@code tick}. {@code contributions} has an element per executed shard, in any order.
     */
    long[] advanceGlobals(int tick, long[] globals, List<long[]> contributions);

    /** Returns the part of {@code globals} that executors need. The rest is state that only a coordinator reads. */
    default long[] selectShardGlobals(long[] globals) {
        return globals;
    }

    List<String> getCounterNames();

    /** Returns the counters of the tick that produced {@code globals}, in the order of {@link #getCounterNames}. */
    long[] getCounters(long[] globals);

    /** Returns the stored form, which {@link Engine#decodeGlobalPlan} reads. */
    byte[] encodePlan();
}
