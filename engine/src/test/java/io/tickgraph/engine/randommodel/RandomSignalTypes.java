package io.tickgraph.engine.randommodel;

import static io.tickgraph.engine.randommodel.RandomModel.selectDouble;
import static io.tickgraph.engine.randommodel.RandomModel.selectElement;
import static io.tickgraph.engine.randommodel.RandomModel.selectInt;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.Field;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.ScaledWakeFunction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.api.WakeScale;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Declares the signal types of a {@link RandomModel}, with their edge functions, wake functions and wake scales. */
final class RandomSignalTypes {
    private static final double[] WAKE_SCALES = {0, 0.01, 0.3, 0.9, 1, 1, 4, Double.NaN};

    private static final double[] PAYLOAD_FACTORS = {0.7, 0, 1e-9, 0.01, 1, 2.5, 40, 1e7, 0.3};

    private final RandomGlobals globals;
    private final Field hashField;
    private final Timer timer;
    private final List<RandomStream> streams;
    private final EdgeAttribute layer;
    private final EdgeAttribute weight;

    RandomSignalTypes(ModelBuilder builder, RandomGlobals globals, Field hashField, Timer timer) {
        this.globals = globals;
        this.hashField = hashField;
        this.timer = timer;
        streams = List.of(builder.addRandomStream("first signal"), builder.addPersistentStream("second signal", 1));
        layer = builder.getGraph().findEdgeAttribute("layer").orElseThrow();
        weight = builder.getGraph().findEdgeAttribute("weight").orElseThrow();
    }

    /** {@code format} determines what a fork must keep, and {@code options} the rest. */
    SignalType declareType(ModelBuilder builder, String name, SplittableRandom format, SplittableRandom options) {
        int payloadBytes = selectInt(format, 0, 0, 0, 1, 2, 3, 4, 8, 9, 19, 91);
        SignalType.Builder type = builder.addSignalType(name, payloadBytes);
        boolean hasFunction = format.nextBoolean();
        if (!hasFunction && format.nextInt(5) < 2) {
            type.sendPerEdge();
        }
        SplittableRandom words = hasFunction ? options : format;
        boolean isCombined = words.nextInt(3) > 0;
        boolean sumsOnly = words.nextBoolean();
        Combiner[] combiners = Stream.generate(() -> createCombiner(words, sumsOnly))
                .limit(hasFunction ? selectInt(words, 0, 1, 1, 2, 3, 12) : Math.ceilDiv(payloadBytes, Long.BYTES))
                .toArray(Combiner[]::new);
        // A generator of its own leaves the other choices of a seed as they are.
        var extraOptions =
                new SplittableRandom(Arrays.toString(combiners).hashCode() + 31L * name.hashCode() + payloadBytes);
        boolean hasWakeFunction = hasFunction && options.nextInt(3) > 0;
        if (hasWakeFunction) {
            type.withEdgeFunction(
                    createEdgeFunction(payloadBytes, combiners, options),
                    scaleAtRandom(createWakeFunction(options), extraOptions));
        } else if (hasFunction) {
            type.withEdgeFunction(createEdgeFunction(payloadBytes, combiners, options));
        }
        if (options.nextInt(4) > 0) {
            type.wakeWithProbability(selectElement(options, streams), selectDouble(options, 0, 0.001, 0.1, 0.4, 1));
            if (hasWakeFunction && options.nextBoolean()) {
                type.scaleWakeBy(createWakeScale());
            }
            if (hasWakeFunction && extraOptions.nextInt(3) == 0) {
                type.dropUnlessWoken();
            }
        }
        if (options.nextBoolean()) {
            type.deliverToWakingOnly();
        }
        return isCombined ? type.buildCombined(combiners) : type.buildUncombined(combiners.length);
    }

    private static Combiner createCombiner(SplittableRandom random, boolean isSum) {
        Reduction reduction = isSum ? Reduction.SUM : selectElement(random, List.of(Reduction.values()));
        return random.nextInt(3) == 0
                ? Combiner.of(reduction)
                : Combiner.ofBounded(reduction, selectElement(random, List.of(0L, 3L, 200L, 200L, 70_000L, 1L << 40)));
    }

    private EdgeFunction createEdgeFunction(int payloadBytes, Combiner[] combiners, SplittableRandom options) {
        long salt = options.nextLong();
        double dropProbability = selectDouble(options, 0, 0.2, 0.9);
        return signal -> {
            InputHash inputs = new InputHash().addLong(salt);
            readEdge(signal, inputs);
            globals.readTickView(signal, inputs);
            for (int word = 0; word * Long.BYTES < payloadBytes; word++) {
                inputs.addLong(signal.getPayload(word));
            }
            SplittableRandom random = inputs.createRandom();
            for (int word = 0; word < combiners.length; word++) {
                if (random.nextInt(4) > 0) {
                    signal.setWord(word, limitWord(random.nextLong(), combiners[word]));
                }
            }
            if (random.nextInt(3) == 0) {
                signal.setWakeProbability(1.2 * random.nextDouble());
            }
            return random.nextDouble() >= dropProbability;
        };
    }

    /** The probability depends on the payload only, on attributes too, or on the ends of the edge. */
    private WakeFunction createWakeFunction(SplittableRandom options) {
        double maxProbability = selectDouble(options, 0.001, 0.1, 0.1, 1.5);
        int kind = options.nextInt(5);
        return (edge, payload) -> maxProbability
                * switch (kind) {
                    case 0 -> (1 + (payload & 3)) / 4.0;
                    case 1 -> (payload & 7) == 0 ? edge.getDouble(weight) : 1;
                    case 2 -> (1 + edge.getLong(layer) + (payload & 1)) / 3.0;
                    case 3 -> edge.getLong(layer) * edge.getDouble(weight);
                    default ->
                        RandomStream.toUnitInterval(
                                RandomStream.drawWithKey(edge.getSourceId(), edge.getTargetId() + payload));
                };
    }

    private static WakeFunction scaleAtRandom(WakeFunction base, SplittableRandom options) {
        var scaled = new ScaledWakeFunction(
                base, options.nextInt(8), payload -> PAYLOAD_FACTORS[Math.floorMod(payload, PAYLOAD_FACTORS.length)]);
        // This hides the factor from an engine.
        WakeFunction opaque = (edge, payload) -> scaled.computeProbability(edge, payload);
        return selectElement(options, List.of(base, base, base, scaled, scaled, opaque));
    }

    private WakeScale createWakeScale() {
        return (recipient, tick) -> WAKE_SCALES[
                Math.floorMod(
                        recipient.getLong(hashField) + recipient.getId() + recipient.getTimer(timer) + tick,
                        WAKE_SCALES.length)];
    }

    void readEdge(Edge edge, InputHash inputs) {
        inputs.addLong(edge.getSourceId())
                .addLong(edge.getTargetId())
                .addLong(edge.getLong(layer))
                .addDouble(edge.getDouble(weight))
                .addLong(edge.drawLong(streams.getFirst()))
                .addDouble(edge.drawDouble(streams.getLast()));
    }

    static long limitWord(long word, Combiner combiner) {
        return combiner.isBounded() ? Long.remainderUnsigned(word, combiner.maxValue() + 1) : word;
    }
}
