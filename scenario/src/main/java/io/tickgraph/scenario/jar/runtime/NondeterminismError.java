package io.tickgraph.scenario.jar.runtime;

/** A jar executed a call that has no deterministic form. An error, so that {@code catch (Exception e)} misses it. */
public final class NondeterminismError extends Error {
    /** The name of the class loader of a jar, as stack traces show it. */
    public static final String JAR_LOADER_NAME = "model-jar";

    private static final long serialVersionUID = 1L;

    NondeterminismError(String operation, String advice) {
        super(operation + " at " + findCallSite() + " is not reproducible. " + advice);
    }

    @SuppressWarnings("DoNotCallSuggester")
    public static void refuseCall(String call, String advice) {
        throw new NondeterminismError("The call of " + call, advice);
    }

    private static String findCallSite() {
        return StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::toStackTraceElement)
                        .filter(frame -> JAR_LOADER_NAME.equals(frame.getClassLoaderName()))
                        .findFirst())
                .map(frame -> frame.toString().replace(JAR_LOADER_NAME + "//", ""))
                .orElse("an unknown location");
    }
}
