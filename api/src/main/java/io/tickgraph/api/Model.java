package io.tickgraph.api;

/**
 * A simulation model. An implementation is public and has a public constructor without parameters. A scenario selects
 * it by {@link #getName} if it is listed in {@code META-INF/services/io.tickgraph.api.Model}, or by its class name.
 */
public interface Model {
    String getName();

    /**
     * Reads the parameters, declares fields, signals, counters and outputs, and returns the per-vertex code. Every
     * process of a run calls this method, so the result must depend on {@code builder} only.
     *
     * @throws InvalidInputException if a parameter is invalid; see {@link Parameter#createError}
     */
    VertexProgram configure(ModelBuilder builder);
}
