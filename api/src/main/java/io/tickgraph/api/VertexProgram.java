package io.tickgraph.api;

/**
 * The per-vertex code of a configured model. Many threads share one instance and any tick may be executed again, so it
 * must be immutable and deterministic: no clock, no random generator other than {@link RandomStream}, and
 * {@link StrictMath} for transcendental functions. The order of vertices within a tick is unobservable.
 */
public interface VertexProgram {
    /** Executes tick 0 for every vertex. All fields start at zero. {@link #update} is not called in tick 0. */
    void initialize(Vertex vertex);

    /**
     * Executes a tick T &gt; 0. It is called exactly once if any of the following holds, and otherwise not at all:
     *
     * <ul>
     *   <li>a signal is delivered whose type wakes the vertex ({@link Vertex#setWakeOnSignal}, {@link RandomWake});
     *   <li>a timer of the vertex equals T;
     *   <li>the vertex called {@link Vertex#stayActive} in T-1;
     *   <li>a {@link Selection} selects the vertex for T;
     *   <li>a trigger wakes all vertices in T ({@link TriggerRule.Wake}), unless {@link Vertex#deferTriggerWakes} applies.
     * </ul>
     */
    void update(Vertex vertex);

    /**
     * Refreshes whatever the vertex derived from the parent's parameters, such as wake flags and repeating payloads.
     * It is called for every vertex at the start of a fork's first tick, as part of that tick, before signals are
     * delivered and before the conditions of {@link #update} are evaluated. It sees no signals and must not call
     * {@link Vertex#send}. Under an unchanged scenario it must change nothing.
     *
     * @see ModelDefinition#checkForkOf
     */
    default void adaptToFork(Vertex vertex) {}
}
