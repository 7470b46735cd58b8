package io.tickgraph.engine.guard;

/** The methods that {@link ModelInstrumenter} makes a jar's classes call. */
public final class ModelHooks {
    private static final HeapGuard HEAP_GUARD = new HeapGuard();

    private ModelHooks() {}

    /** Replaces {@link System#exit}. */
    @SuppressWarnings("DoNotCallSuggester")
    public static void refuseExit(int status) {
        throw new ModelAbortError("The model tried to exit the process with status " + status);
    }

    /** Replaces {@link Runtime#exit} and {@link Runtime#halt}. */
    public static void refuseExit(Runtime runtime, int status) {
        refuseExit(status);
    }

    public static void checkHeapAtEntry() {
        if (HEAP_GUARD.isReserveReleased()) {
            HEAP_GUARD.checkCallingModel(true);
        }
    }

    public static void checkHeapInLoop() {
        if (HEAP_GUARD.isReserveReleased()) {
            HEAP_GUARD.checkCallingModel(false);
        }
    }
}
