package io.tickgraph.protocol.message;

/**
 * How many executors of one run the heap of one worker can hold.
 *
 * @param idleCount if the worker had no other run
 * @param requiredCount beside the executors of other runs
 * @param optionalCount the same, if one of them is a standby that commits can do without
 * @param lacksSpillSpace whether the disk has recently failed to take the run's spill files, which standbys would add to
 */
public record ExecutorLimits(int idleCount, int requiredCount, int optionalCount, boolean lacksSpillSpace) {
    /** Applies until the worker has loaded the model, and to a model whose executors are in another process. */
    public static final ExecutorLimits UNLIMITED =
            new ExecutorLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);

    public ExecutorLimits(int idleCount, int requiredCount, int optionalCount) {
        this(idleCount, requiredCount, optionalCount, false);
    }

    /** Returns the limits under which the run gets no further executor. */
    public ExecutorLimits withoutFreeHeap() {
        return new ExecutorLimits(idleCount, 0, 0, lacksSpillSpace);
    }

    public ExecutorLimits withLackOfSpillSpace(boolean value) {
        return new ExecutorLimits(idleCount, requiredCount, optionalCount, value);
    }
}
