package io.tickgraph.engine;

/**
 * An executor in a child process. It has copied its graph file, so the caller may free the original. Every method except
 * {@link #close} may throw {@link ExecutorLostException}, and so may {@link StateCapture#writeTo}.
 */
public interface IsolatedExecutor extends ShardExecutor {
    /** Reads the whole copy and returns whether it is unchanged. May run concurrently with any call except {@link #close}. */
    boolean verifyGraphCopy();
}
