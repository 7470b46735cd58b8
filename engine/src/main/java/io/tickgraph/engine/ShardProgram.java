package io.tickgraph.engine;

import java.lang.foreign.MemorySegment;

/** A model configured by one scenario for one graph. Thread-safe. */
public interface ShardProgram {
    GlobalPlan getGlobalPlan();

    /** Returns the approximate size of a capture of {@code shard}. */
    long estimateStateBytes(int shard);

    /** Returns the approximate memory of an executor of {@code shard}, without its memory-mapped topology. */
    long estimateMemoryBytes(int shard);

    /** Returns the approximate size of an executor's objects on the heap of this JVM. */
    default long estimateExecutorHeapBytes() {
        return 0;
    }

    /** Returns the part of {@link #estimateExecutorHeapBytes} that is for arrays with an element per shard, under dense traffic. */
    default long estimateShardArrayBytes() {
        return 0;
    }

    /** Creates an executor on the content of the shard's graph file, which must stay mapped until it is closed. */
    ShardExecutor createExecutor(int shard, MemorySegment shardFile);

    /**
     * Ends the program's child process, if it has one, without blocking. Every running and later call that needs the process
     * then throws {@link ExecutorLostException}. Executors must still be closed.
     */
    default void stopExecutors() {}

    /** Like {@link #stopExecutors}, but the next executor starts a new process. Resets {@link #getPeakProcessBytes}. */
    default void releaseProcess() {}

    /** Returns the most resident memory that a child process of this program has had. Does not block. */
    default long getPeakProcessBytes() {
        return 0;
    }

    /** If the child processes exceed their limit together, those with a higher {@code rank} are evicted. Does not block. */
    default void setProcessRank(int rank) {}
}
