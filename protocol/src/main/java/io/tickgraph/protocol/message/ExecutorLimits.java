package io.tickgraph.protocol.message;

/**
 * How many executors of one run the heap of one worker can hold.
 *
 * @param idleCount if the worker had no other run
 * @param requiredCount beside the executors of other runs
 * @param optionalCount the same, if one of them is a standby that commits can do without
 */
public record ExecutorLimits(int idleCount, int requiredCount, int optionalCount) {
    /** Applies until the worker has loaded the model, and to a model whose executors are in another process. */
    public static final ExecutorLimits UNLIMITED =
            new ExecutorLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);
}
