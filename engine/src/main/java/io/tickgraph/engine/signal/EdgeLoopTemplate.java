package io.tickgraph.engine.signal;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.engine.jit.Specializer;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/** The edge loop, which {@link Specializer} may clone for one function. */
final class EdgeLoopTemplate implements EdgeLoop {
    private static final @Nullable EdgeFunction CONSTANT =
            Specializer.getConstant(MethodHandles.lookup(), EdgeFunction.class);

    private final EdgeFunction function;

    EdgeLoopTemplate(EdgeFunction function) {
        this.function = function;
    }

    @Override
    public void evaluateEdges(EdgeEvaluator evaluator, int start, int end) {
        for (int index = start; index < end; index++) {
            evaluator.moveTo(index);
            if ((CONSTANT == null ? function : CONSTANT).apply(evaluator)) {
                evaluator.acceptSignal();
            }
        }
    }
}
