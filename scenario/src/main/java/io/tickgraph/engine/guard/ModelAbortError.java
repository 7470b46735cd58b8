package io.tickgraph.engine.guard;

/** Thrown into model code that would end its process. It is an error, so that {@code catch (Exception e)} misses it. */
public sealed class ModelAbortError extends Error permits HeapExhaustionError {
    private static final long serialVersionUID = 1L;

    ModelAbortError(String message) {
        super(message);
    }
}
