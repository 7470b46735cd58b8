package io.tickgraph.engine.reference;

/** Model code threw an exception or violated the model API in a reference run. */
public final class ModelFailureException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ModelFailureException(int tick, long vertexId, Throwable cause) {
        super("The model failed at tick=" + tick + ", vertexId=" + vertexId + ": " + cause, cause);
    }
}
