package io.tickgraph.engine.signal;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.StaticWakeEdgeFunction;
import io.tickgraph.engine.jit.Specializer;
import io.tickgraph.engine.jit.VectorSupport;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the executors of a run share about the model's signal types. */
public final class SignalProgram {
    /**
     * One type.
     *
     * @param edgeLoop null if the delivered words are the payload
     * @param hasWideVectors see {@link VectorSupport#hasWideVectors}
     */
    record Plan(
            SignalType type,
            DeliveryStrategy strategy,
            @Nullable EdgeLoop edgeLoop,
            boolean hasWideVectors) {}

    /** The edge function with which a type that declares none is pulled. */
    private record PayloadCopy(int wordCount) implements EdgeFunction {
        @Override
        public boolean apply(EdgeSignal signal) {
            for (int word = 0; word < wordCount; word++) {
                signal.setWord(word, signal.getPayload(word));
            }
            return true;
        }
    }

    private final List<Plan> plans;

    public SignalProgram(List<SignalType> types, boolean specialized) {
        plans = types.stream().map(type -> createPlan(type, specialized)).toList();
    }

    /** Returns the memory per vertex that the signals of the {@code counted} types need besides their captured state. */
    public double estimateVertexBytes(
            double meanDegree, double cutDegree, boolean directed, Predicate<SignalType> counted) {
        double sizeBytes = 0;
        for (SignalType type : plans.stream().map(Plan::type).filter(counted).toList()) {
            sizeBytes += 2
                    + (type.combined() ? type.wordCount() * Long.BYTES : Integer.BYTES)
                    + cutDegree * (type.payloadBytes() + (GroupTargets.supportsType(type) ? Long.BYTES : 0) + 0.5);
        }
        if (plans.stream().anyMatch(plan -> plan.strategy() == DeliveryStrategy.PULL)) {
            sizeBytes += Long.BYTES * cutDegree + (directed ? Long.BYTES * (1 + meanDegree - cutDegree) : 0);
        }
        return sizeBytes + Integer.BYTES;
    }

    List<Plan> getPlans() {
        return plans;
    }

    private static Plan createPlan(SignalType type, boolean specialized) {
        DeliveryStrategy strategy = DeliveryStrategy.selectStrategy(type);
        EdgeFunction function = type.edgeFunction();
        if (function == null && strategy == DeliveryStrategy.PULL) {
            double probability = Objects.requireNonNull(type.randomWake()).probability();
            function = new StaticWakeEdgeFunction(new PayloadCopy(type.wordCount()), (_, _) -> probability, false);
        }
        EdgeLoop loop = null;
        if (function != null) {
            loop = specialized
                    ? (EdgeLoop) Specializer.createClone(MethodHandles.lookup(), EdgeLoopTemplate.class, function)
                    : new EdgeLoopTemplate(function);
        }
        return new Plan(type, strategy, loop, VectorSupport.hasWideVectors());
    }
}
