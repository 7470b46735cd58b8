package io.tickgraph.engine.shard;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.WakeFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * A model with random signal types, whose vertices start, stop and change broadcasts and hash what they receive. The
 * rates change every few ticks, so a type passes through no senders, a few and nearly all, with few changes and many.
 * Do not change it: {@link RepeatingSignalTest} has the checksum of the batches that release 0.1.0 encoded for it.
 */
final class RandomSignalModel implements Consumer<Vertex> {
    private static final int TYPE_COUNT = 3;
    private static final int PHASE_TICKS = 9;

    private final long seed;
    private final Field hashField;
    private final Timer timer;
    private final RandomStream stream;
    private final RandomStream secondStream;
    private final EdgeAttribute weight;
    private final List<SignalType> types = new ArrayList<>();

    RandomSignalModel(ModelBuilder builder, long seed) {
        this.seed = seed;
        hashField = builder.addField("hash", FieldType.UINT64);
        timer = builder.addTimer("due");
        stream = builder.addRandomStream("first");
        secondStream = builder.addRandomStream("second");
        weight = builder.getGraph().edgeAttributes().getLast();
        var formats = new SplittableRandom(seed);
        var options = new SplittableRandom(Hashing.mix64(seed) + 1);
        while (types.size() < TYPE_COUNT) {
            types.add(declareType(builder, formats, options));
        }
    }

    private SignalType declareType(ModelBuilder builder, SplittableRandom formats, SplittableRandom options) {
        int payloadBytes = (int) selectValue(formats, 0, 0, 1, 8, 19);
        boolean hasFunction = formats.nextBoolean();
        boolean sumsOnly = formats.nextInt(3) > 0;
        var combiners = new Combiner[hasFunction ? formats.nextInt(4) : Math.ceilDiv(payloadBytes, Long.BYTES)];
        Arrays.setAll(
                combiners,
                _ -> new Combiner(
                        sumsOnly ? Reduction.SUM : List.of(Reduction.values()).get(formats.nextInt(4)),
                        (long) selectValue(formats, Combiner.UNBOUNDED, 200, 200)));
        SignalType.Builder type = builder.addSignalType("type" + types.size(), payloadBytes);
        if (hasFunction && options.nextInt(3) > 0) {
            type.withEdgeFunction(createEdgeFunction(payloadBytes, combiners), createWakeFunction(options));
        } else if (hasFunction) {
            type.withEdgeFunction(createEdgeFunction(payloadBytes, combiners));
        }
        if (options.nextInt(4) > 0) {
            type.wakeWithProbability(stream, selectValue(options, 0, 0.001, 0.1, 0.1, 1));
        }
        if (options.nextBoolean()) {
            type.deliverToWakingOnly();
        }
        return formats.nextInt(3) > 0 ? type.buildCombined(combiners) : type.buildUncombined(combiners.length);
    }

    private EdgeFunction createEdgeFunction(int payloadBytes, Combiner[] combiners) {
        return signal -> {
            long hash = signal.drawLong(stream) + 3 * signal.drawLong(secondStream);
            hash += Double.doubleToLongBits(signal.getDouble(weight));
            for (int word = 0; word * Long.BYTES < payloadBytes; word++) {
                hash = Hashing.mix64(hash + signal.getPayload(word));
            }
            for (int word = 0; word < combiners.length; word++) {
                hash = Hashing.mix64(hash);
                if (hash % 4 != 0) {
                    signal.setWord(word, limitWord(hash, combiners[word]));
                }
            }
            if (hash % 3 == 0) {
                signal.setWakeProbability(RandomStream.toUnitInterval(hash));
            }
            return hash % 5 != 0;
        };
    }

    private WakeFunction createWakeFunction(SplittableRandom options) {
        double scale = selectValue(options, 0.001, 0.1, 1.5);
        return switch (options.nextInt(3)) {
            case 0 -> (_, payload) -> scale * (1 + (payload & 3)) / 4;
            case 1 -> (edge, payload) -> scale * ((payload & 7) == 0 ? edge.getDouble(weight) : 1);
            default -> (edge, _) -> scale * ((3 * edge.getSourceId() + edge.getTargetId()) & 7) / 8;
        };
    }

    @Override
    public void accept(Vertex vertex) {
        var random = new SplittableRandom(vertex.drawLong(secondStream));
        long hash = Hashing.mix64(vertex.getLong(hashField) + vertex.getTick());
        boolean acts = vertex.getTimer(timer) == vertex.getTick();
        for (SignalType type : types) {
            if (acts) {
                changeSignals(vertex, type, random);
            }
            if (random.nextInt(4) > 0) {
                hash = hashSignals(vertex, type, hash);
            }
        }
        vertex.setLong(hashField, hash);
        if (acts) {
            vertex.setTimer(timer, vertex.getTick() + 1 + random.nextInt(4));
        } else if (random.nextInt(50) == 0) {
            changeSignals(vertex, types.getFirst(), random);
        }
    }

    private void changeSignals(Vertex vertex, SignalType type, SplittableRandom random) {
        var phase =
                new SplittableRandom(Hashing.mix64(seed * TYPE_COUNT + type.index()) + vertex.getTick() / PHASE_TICKS);
        double repeatProbability = selectValue(phase, 0, 0.003, 0.1, 0.5, 1);
        double onceProbability = selectValue(phase, 0, 0, 0.003, 0.2, 1);
        double callProbability = vertex.getTick() % PHASE_TICKS < 4 ? 1 : selectValue(phase, 0.05, 0.3, 1);
        if (random.nextInt(3) == 0) {
            vertex.setWakeOnSignal(type, random.nextBoolean());
        }
        for (boolean calls = random.nextDouble() < callProbability; calls; calls = random.nextInt(8) == 0) {
            if (random.nextDouble() < repeatProbability) {
                vertex.startBroadcast(type, createPayload(type, random));
            } else if (random.nextDouble() < onceProbability) {
                vertex.broadcast(type, createPayload(type, random));
            } else {
                vertex.stopBroadcast(type);
            }
        }
    }

    private static long hashSignals(Vertex vertex, SignalType type, long initialHash) {
        long hash = Hashing.mix64(initialHash + vertex.getSignalCount(type));
        for (int word = 0; word < type.combiners().size(); word++) {
            hash = Hashing.mix64(hash + vertex.getCombined(type, word));
        }
        for (int index = 0; !type.combined() && index < vertex.getSignalCount(type); index++) {
            hash = Hashing.mix64(hash + vertex.getSignalSourceId(type, index));
            for (int word = 0; word < type.wordCount(); word++) {
                hash = Hashing.mix64(hash + vertex.getSignalWord(type, index, word));
            }
        }
        return hash;
    }

    /** Half of the payloads are equal, so that a restarted broadcast often keeps its payload. */
    private static long[] createPayload(SignalType type, SplittableRandom random) {
        var values = new SplittableRandom(random.nextBoolean() ? 0 : random.nextLong());
        long[] payload = new long[type.getPayloadWordCount()];
        for (int word = 0; word < payload.length; word++) {
            long value = values.nextLong() >>> (Byte.SIZE * Math.max(0, (word + 1) * Long.BYTES - type.payloadBytes()));
            boolean isCombined = type.combined() && type.edgeFunction() == null;
            payload[word] = isCombined ? limitWord(value, type.combiners().get(word)) : value;
        }
        return payload;
    }

    private static long limitWord(long value, Combiner combiner) {
        return combiner.isBounded() ? Math.floorMod(value, combiner.maxValue() + 1) : value;
    }

    private static double selectValue(SplittableRandom random, double... values) {
        return values[random.nextInt(values.length)];
    }
}
