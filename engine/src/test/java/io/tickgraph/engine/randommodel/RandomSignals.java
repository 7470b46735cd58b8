package io.tickgraph.engine.randommodel;

import static io.tickgraph.engine.randommodel.RandomModel.selectDouble;
import static io.tickgraph.engine.randommodel.RandomModel.selectElement;

import io.tickgraph.api.BlockSignals;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Sends and reads the signals of a {@link RandomModel}. The rates change every {@link #PHASE_TICKS} ticks, so a type
 * passes through no senders, a few and nearly all, with few changes and many.
 */
final class RandomSignals {
    private static final int PHASE_TICKS = 9;

    private final long seed;
    private final RandomSignalTypes functions;
    private final List<SignalType> types = new ArrayList<>();

    /** Has a bit for each type that does not wake the vertex. */
    private final Field disabledWakes;

    RandomSignals(ModelBuilder builder, RandomModel model, RandomSignalTypes functions, Field disabledWakes) {
        seed = model.seed();
        this.functions = functions;
        this.disabledWakes = disabledWakes;
        // Only the first send of an early update is executed, and few random types have both sendPerEdge and a short
        // payload.
        if (model.createFixedRandom("short per-edge types").nextBoolean()) {
            types.add(builder.addSignalType("empty", 0).sendPerEdge().buildUncombined(0));
            types.add(builder.addSignalType("word", 4).sendPerEdge().buildUncombined(1));
        }
        IntStream.range(0, model.countDeclarations("signal types", 5))
                .mapToObj(index -> "type" + index)
                .map(name -> functions.declareType(
                        builder, name, model.createFixedRandom(name), model.createOptionRandom(name)))
                .forEachOrdered(types::add);
    }

    static Field declareWakeField(ModelBuilder builder) {
        return builder.addField("disabled_wakes", FieldType.UINT16);
    }

    /** Returns whether a signal has certainly woken {@code vertex}. It aborts an early update. */
    boolean isWokenBySignal(Vertex vertex) {
        return types.stream()
                .anyMatch(type -> type.randomWake() == null
                        && (vertex.getLong(disabledWakes) >> type.index() & 1) == 0
                        && vertex.getSignalCount(type) > 0);
    }

    /** Skips some types, because an engine may evaluate signals only when they are read. */
    void readSignals(Vertex vertex, InputHash inputs, SplittableRandom random) {
        for (SignalType type : types) {
            if (random.nextInt(4) == 0) {
                continue;
            }
            for (int word = 0; word < type.combiners().size(); word++) {
                inputs.addLong(vertex.getCombined(type, word));
            }
            int signalCount = vertex.getSignalCount(type);
            inputs.addLong(signalCount);
            for (int index = 0; index < (type.combined() ? 0 : signalCount); index++) {
                for (int word = 0; word < type.wordCount(); word++) {
                    inputs.addLong(vertex.getSignalWord(type, index, word));
                }
                inputs.addLong(vertex.getSignalSourceId(type, index));
            }
        }
    }

    void readColumns(RandomRows rows, SplittableRandom random) {
        VertexBlock block = rows.block();
        SignalType type = selectElement(random, types);
        if (random.nextBoolean()) {
            rows.addInputs(block.countSignals(type));
        }
        for (int word = 0; word < type.combiners().size(); word++) {
            rows.addInputs(block.readCombined(type, word));
        }
        if (!type.combined()) {
            BlockSignals signals = block.readSignals(type);
            long[] hashes = block.createColumn();
            for (int row = 0; row < block.getRowCount(); row++) {
                var inputs = new InputHash();
                for (int position = signals.starts()[row]; position < signals.starts()[row + 1]; position++) {
                    inputs.addLong(signals.sourceIds()[position]);
                    for (int word = 0; word < type.wordCount(); word++) {
                        inputs.addLong(signals.words()[word][position]);
                    }
                }
                hashes[row] = inputs.getValue();
            }
            rows.addInputs(hashes);
        }
    }

    void writeColumns(RandomRows rows, SplittableRandom random) {
        VertexBlock block = rows.block();
        SignalType type = selectElement(random, types);
        double probability = selectDouble(random, 0, 0.1, 0.5, 1);
        long[] conditions = rows.createColumn(values -> values.nextDouble() < probability ? values.nextLong() : 0);
        long[][] payloads = rows.createColumns(type.getPayloadWordCount(), values -> createPayload(type, values));
        if (type.perEdge() || random.nextInt(3) == 0) {
            long[] flags = block.readLongs(disabledWakes);
            for (int row = 0; row < block.getRowCount(); row++) {
                flags[row] = (flags[row] & ~(1L << type.index())) | (conditions[row] != 0 ? 0 : 1L << type.index());
            }
            block.writeLongs(disabledWakes, flags);
            block.setWakeOnSignal(type, conditions);
        } else if (random.nextInt(3) == 0) {
            block.broadcast(type, payloads);
        } else {
            block.setRepeatingBroadcast(type, conditions, payloads);
        }
    }

    void changeWakeFlags(Vertex vertex, SplittableRandom random) {
        for (SignalType type : types) {
            while (random.nextInt(4) == 0) {
                boolean wakes = random.nextBoolean();
                long otherFlags = vertex.getLong(disabledWakes) & ~(1L << type.index());
                vertex.setWakeOnSignal(type, wakes);
                vertex.setLong(disabledWakes, otherFlags | (wakes ? 0 : 1L << type.index()));
            }
        }
    }

    void changeBroadcasts(Vertex vertex, SplittableRandom random) {
        for (SignalType type : types) {
            SplittableRandom phase = createPhaseRandom(vertex, type);
            double repeatRate = selectDouble(phase, 0, 0.003, 0.1, 0.5, 1);
            double onceRate = selectDouble(phase, 0, 0, 0.003, 0.2, 1);
            double callRate = vertex.getTick() % PHASE_TICKS < 4 ? 1 : selectDouble(phase, 0.05, 0.3, 1);
            for (; !type.perEdge() && random.nextDouble() < callRate; callRate = 0.125) {
                boolean repeats = random.nextDouble() < repeatRate;
                if (repeats || random.nextDouble() < onceRate) {
                    sendBroadcast(vertex, type, repeats, random);
                } else {
                    vertex.stopBroadcast(type);
                }
            }
        }
    }

    private static void sendBroadcast(Vertex vertex, SignalType type, boolean repeats, SplittableRandom random) {
        long[] payload = createPayload(type, random);
        boolean passesArray = payload.length > 1 || random.nextInt(4) == 0;
        if (repeats && passesArray) {
            vertex.startBroadcast(type, payload);
        } else if (repeats && payload.length == 1) {
            vertex.startBroadcast(type, payload[0]);
        } else if (repeats) {
            vertex.startBroadcast(type);
        } else if (passesArray) {
            vertex.broadcast(type, payload);
        } else if (payload.length == 1) {
            vertex.broadcast(type, payload[0]);
        } else {
            vertex.broadcast(type);
        }
    }

    /** It aborts an early update if it sends. */
    void sendAlongEdges(Vertex vertex, SplittableRandom random) {
        for (SignalType type : types) {
            double sendRate = type.perEdge() ? selectDouble(createPhaseRandom(vertex, type), 0, 0.01, 0.5, 1) : 0;
            int degree = sendRate > 0 ? vertex.getOutDegree() : 0;
            int firstEdge = random.nextInt(degree + 1);
            for (int offset = 0; offset < degree; offset++) {
                if (random.nextDouble() < sendRate) {
                    sendSignal(vertex, type, (firstEdge + offset) % degree, random);
                }
            }
        }
    }

    private static void sendSignal(Vertex vertex, SignalType type, int edgeIndex, SplittableRandom random) {
        long[] payload = createPayload(type, random);
        if (payload.length > 1 || random.nextInt(4) == 0) {
            vertex.send(type, edgeIndex, payload);
        } else if (payload.length == 1) {
            vertex.send(type, edgeIndex, payload[0]);
        } else {
            vertex.send(type, edgeIndex);
        }
    }

    void readEdges(Vertex vertex, InputHash inputs, SplittableRandom random) {
        while (vertex.getOutDegree() > 0 && random.nextInt(3) == 0) {
            functions.readEdge(vertex.getEdge(random.nextInt(vertex.getOutDegree())), inputs);
        }
    }

    private SplittableRandom createPhaseRandom(Vertex vertex, SignalType type) {
        return new InputHash()
                .addLong(seed)
                .addLong(type.index())
                .addLong(vertex.getTick() / PHASE_TICKS)
                .createRandom();
    }

    /** Half of the payloads are equal, so that a restarted broadcast often keeps its payload. */
    private static long[] createPayload(SignalType type, SplittableRandom random) {
        long[] payload = new SplittableRandom(random.nextInt(2) * random.nextLong())
                .longs(type.getPayloadWordCount())
                .toArray();
        if (type.payloadBytes() % Long.BYTES > 0) {
            payload[payload.length - 1] &= (1L << (Byte.SIZE * (type.payloadBytes() % Long.BYTES))) - 1;
        }
        for (int word = 0;
                type.edgeFunction() == null && word < type.combiners().size();
                word++) {
            payload[word] =
                    RandomSignalTypes.limitWord(payload[word], type.combiners().get(word));
        }
        return payload;
    }
}
