package io.tickgraph.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A kind of signal. A signal travels along one edge, is sent in tick T and is delivered in T+1 as {@code wordCount}
 * 64-bit words. An edge carries at most one signal of a type per tick and direction.
 *
 * <p>The sender supplies a payload of {@code payloadBytes}, as {@link #getPayloadWordCount} words. If the last word has
 * fewer than 8 bytes, it must fit them as an unsigned number. Without an edge function, the delivered words are the
 * payload words.
 *
 * <p>Every signal counts once in {@code signals_sent} and once in {@code signals_applied}, even if it is then dropped
 * by the edge function or by {@code wakingOnly}. A broadcast counts once per outgoing edge.
 *
 * @param combined whether the recipient reads a count and a reduction of each word instead of individual signals
 * @param combiners one per word if {@code combined}; otherwise empty
 * @param perEdge whether signals are sent by {@link Vertex#send} instead of broadcasts
 * @param wakingOnly whether signals are dropped at a vertex that this type does not wake
 */
public record SignalType(
        int index,
        String name,
        int payloadBytes,
        int wordCount,
        boolean combined,
        List<Combiner> combiners,
        @Nullable EdgeFunction edgeFunction,
        boolean perEdge,
        boolean wakingOnly,
        @Nullable RandomWake randomWake) {
    public static final int MAX_WORD_COUNT = 256;

    public int getPayloadWordCount() {
        return Math.ceilDiv(payloadBytes, Long.BYTES);
    }

    /** Returns the wake function, or null unless the type has both a wake function and a {@link RandomWake}. */
    public @Nullable WakeFunction findWakeFunction() {
        return randomWake != null && edgeFunction instanceof StaticWakeEdgeFunction function
                ? function.wakeFunction()
                : null;
    }

    /** Excludes the components whose hash codes differ between processes. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }

    /** Options of a signal type. {@link #buildCombined} or {@link #buildUncombined} completes the declaration. */
    public static final class Builder {
        private final ModelBuilder model;
        private final String name;
        private final int payloadBytes;
        private @Nullable EdgeFunction edgeFunction;
        private @Nullable RandomWake randomWake;
        private boolean perEdge;
        private boolean wakingOnly;

        Builder(ModelBuilder model, String name, int payloadBytes) {
            this.model = model;
            this.name = name;
            this.payloadBytes = payloadBytes;
        }

        /** Computes the words of a broadcast separately for each edge. */
        public Builder withEdgeFunction(EdgeFunction function) {
            edgeFunction = function;
            return this;
        }

        /**
         * Like {@link #withEdgeFunction(EdgeFunction)}, with wake probabilities that do not depend on the tick. They
         * replace any that {@code function} sets. With {@link #wakeWithProbability} and repeating broadcasts, this
         * saves most evaluations of {@code function}.
         */
        public Builder withEdgeFunction(EdgeFunction function, WakeFunction wakeFunction) {
            return withEdgeFunction(new StaticWakeEdgeFunction(function, wakeFunction, payloadBytes > 0));
        }

        /** Selects {@link Vertex#send} instead of broadcasts. A broadcast with an edge function is faster. */
        public Builder sendPerEdge() {
            perEdge = true;
            return this;
        }

        /**
         * Drops the signals that reach a vertex whose wake flag for this type is off at delivery, so that the vertex
         * sees none even if something else wakes it. This saves the evaluation of their edge function.
         */
        public Builder deliverToWakingOnly() {
            wakingOnly = true;
            return this;
        }

        /** Wakes a recipient only by chance; see {@link RandomWake}. */
        public Builder wakeWithProbability(RandomStream stream, double probability) {
            if (!(probability >= 0)) {
                throw createError("the wake probability must not be negative or NaN, found " + probability);
            }
            randomWake = new RandomWake(stream, probability, null);
            return this;
        }

        /** Scales the wake probability for each recipient. It requires a wake function, and must follow {@link #wakeWithProbability}. */
        public Builder scaleWakeBy(WakeScale scale) {
            if (randomWake == null) {
                throw createError("scaleWakeBy must follow wakeWithProbability");
            }
            randomWake =
                    new RandomWake(randomWake.stream(), randomWake.probability(), scale, randomWake.dropsUnlessWoken());
            return this;
        }

        /**
         * Drops the signals of a vertex that they do not wake, which saves their evaluation if something else wakes it. It requires a
         * wake function, and must follow {@link #wakeWithProbability}.
         */
        public Builder dropUnlessWoken() {
            if (randomWake == null) {
                throw createError("dropUnlessWoken must follow wakeWithProbability");
            }
            randomWake = new RandomWake(randomWake.stream(), randomWake.probability(), randomWake.scale(), true);
            return this;
        }

        /** Declares a type with one combiner per word. With none, the recipient reads only the signal count. */
        public SignalType buildCombined(Combiner... combiners) {
            long maxDegree = Math.max(1, model.getGraph().maxDegree());
            for (Combiner combiner : combiners) {
                if (combiner.reduction() == Reduction.SUM && combiner.maxValue() > Long.MAX_VALUE / maxDegree) {
                    throw createError("a sum of maxDegree=" + maxDegree + " words of maxValue=" + combiner.maxValue()
                            + " overflows 64 bits");
                }
            }
            return buildType(combiners.length, true, List.of(combiners));
        }

        /** Declares a type whose signals are read individually, each with its source id and {@code wordCount} words. */
        public SignalType buildUncombined(int wordCount) {
            return buildType(wordCount, false, List.of());
        }

        private SignalType buildType(int wordCount, boolean combined, List<Combiner> combiners) {
            int payloadWordCount = Math.ceilDiv(payloadBytes, Long.BYTES);
            if (payloadBytes < 0 || wordCount < 0 || Math.max(payloadWordCount, wordCount) > MAX_WORD_COUNT) {
                throw createError("payloadBytes=" + payloadBytes + " and wordCount=" + wordCount
                        + " must each amount to 0.." + MAX_WORD_COUNT + " words");
            }
            if (edgeFunction == null && wordCount != payloadWordCount) {
                throw createError("without an edge function, payloadBytes=" + payloadBytes + " requires "
                        + payloadWordCount + " words or combiners, found " + wordCount);
            }
            if (randomWake != null
                    && (randomWake.scale() != null || randomWake.dropsUnlessWoken())
                    && !(edgeFunction instanceof StaticWakeEdgeFunction)) {
                throw createError((randomWake.dropsUnlessWoken() ? "dropUnlessWoken" : "scaleWakeBy")
                        + " requires a wake function");
            }
            if (edgeFunction != null && perEdge) {
                throw createError("a per-edge type cannot have an edge function");
            }
            return model.registerSignalType(
                    name,
                    index -> new SignalType(
                            index,
                            name,
                            payloadBytes,
                            wordCount,
                            combined,
                            combiners,
                            edgeFunction,
                            perEdge,
                            wakingOnly,
                            randomWake));
        }

        private InvalidInputException createError(String cause) {
            return new InvalidInputException("Cannot declare signal type '" + name + "': " + cause);
        }
    }
}
