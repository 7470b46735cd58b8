package io.tickgraph.engine.guard;

/** The model has filled the heap. Executing its tick again would fill the heap of another process. */
public final class HeapExhaustionError extends ModelAbortError {
    private static final long serialVersionUID = 1L;

    HeapExhaustionError(String cause) {
        super("The model exhausted the heap of " + (Runtime.getRuntime().maxMemory() >> 20) + " MiB: " + cause);
    }
}
