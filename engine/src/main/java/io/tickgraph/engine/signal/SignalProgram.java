package io.tickgraph.engine.signal;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.StaticWakeEdgeFunction;
import io.tickgraph.engine.jit.Specializer;
import java.lang.invoke.MethodHandles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The signal types of a model with the loops over their edge functions, shared by all executors of a run. */
public final class SignalProgram {
    private final List<SignalType> types;
    private final @Nullable EdgeLoop[] edgeLoops;

    public SignalProgram(List<SignalType> types, boolean specialized) {
        this.types = types;
        edgeLoops = new EdgeLoop[types.size()];
        for (SignalType type : types) {
            EdgeFunction function = type.edgeFunction();
            if (function != null) {
                edgeLoops[type.index()] = specialized
                        ? (EdgeLoop) Specializer.createClone(MethodHandles.lookup(), EdgeLoopTemplate.class, function)
                        : new EdgeLoopTemplate(function);
            }
        }
    }

    /** Returns whether the signals of {@code type} can be {@link DeferredSignals}. */
    public static boolean isDeferrable(SignalType type) {
        return type.randomWake() != null && type.edgeFunction() instanceof StaticWakeEdgeFunction;
    }

    List<SignalType> getTypes() {
        return types;
    }

    @Nullable
    EdgeLoop getEdgeLoop(SignalType type) {
        return edgeLoops[type.index()];
    }
}
