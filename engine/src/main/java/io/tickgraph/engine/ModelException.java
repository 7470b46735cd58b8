package io.tickgraph.engine;

import org.jspecify.annotations.Nullable;

/** Model code threw an exception or violated the model API. */
public class ModelException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ModelException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** Wraps what model code threw. An error of the process, such as exhausted memory, is rethrown instead. */
    public static ModelException wrapFailure(String context, Throwable failure) {
        rethrowProcessError(failure);
        return new ModelException(context + ": " + failure, failure);
    }

    /** Throws {@code failure} if it is an error of the process, and not of the model code that it has ended. */
    public static void rethrowProcessError(Throwable failure) {
        if (failure instanceof VirtualMachineError error && !(failure instanceof StackOverflowError)) {
            throw error;
        }
    }
}
