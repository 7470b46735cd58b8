package io.tickgraph.reference;

import io.tickgraph.graph.IdDictionary;
import org.jspecify.annotations.Nullable;

/** Model code threw an exception or violated the model API in a reference run. */
public final class ModelFailureException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private ModelFailureException(int tick, long vertexId, Throwable cause) {
        super("The model failed at tick=" + tick + ", vertexId=" + vertexId + ": " + cause, cause);
    }

    private ModelFailureException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** Returns this failure with the user's text ids in its message. */
    public ModelFailureException translateIds(IdDictionary ids) {
        return new ModelFailureException(ids.translateMessage(String.valueOf(getMessage())), getCause());
    }

    /** Wraps what model code threw. An error of the process, such as exhausted memory, is rethrown instead. */
    static ModelFailureException wrapFailure(int tick, long vertexId, Throwable failure) {
        if (failure instanceof VirtualMachineError error && !(failure instanceof StackOverflowError)) {
            throw error;
        }
        return new ModelFailureException(tick, vertexId, failure);
    }
}
