package io.tickgraph.engine.shard;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Column;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.Sample;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexProgram;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Hashes everything that a vertex can observe into a field, and derives pseudo-random calls of the whole API from that
 * hash, so any difference between two engines changes the digest. A vertex acts in one of {@code
 * mean_action_interval} updates. With {@code allows_early_updates}, only even ids request updates, and in seven of
 * eight ticks they use nothing that aborts an early update.
 */
public final class EveryFeatureModel implements Model {
    private static final List<String> LABELS = List.of("a", "b", "c");

    @Override
    public String getName() {
        return "every-feature";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        return new Program(builder);
    }

    private static final class Program implements VertexProgram {
        private final int meanActionInterval;
        private final boolean extended;
        private final boolean allowsEarlyUpdates;
        private final GraphSchema graph;
        private final Field hashField;
        private final RandomStream stream;
        private final RowTable rows;
        private final List<Field> fields = new ArrayList<>();
        private final List<Timer> timers = new ArrayList<>();
        private final List<SignalType> types = new ArrayList<>();
        private final List<Trigger> triggers = new ArrayList<>();
        private final List<Counter> counters;
        private final List<Aggregate> aggregates;
        private final List<Sample> samples;

        Program(ModelBuilder builder) {
            meanActionInterval =
                    builder.getParameters().get("mean_action_interval").asIntIn(1, 1000);
            extended = builder.getParameters().get("extended").asBooleanOr(false);
            allowsEarlyUpdates =
                    builder.getParameters().get("allows_early_updates").asBooleanOr(false);
            graph = builder.getGraph();
            VertexAttribute age = graph.vertexAttributes().getFirst();
            hashField = builder.addField("hash", FieldType.UINT64);
            stream = builder.addRandomStream("stream");
            Arrays.stream(FieldType.values()).forEach(type -> fields.add(builder.addField(type.name(), type)));
            fields.add(builder.addEnumField("label", LABELS));
            timers.addAll(List.of(builder.addTimer("due"), builder.addDerivedTimer("derived")));
            counters = List.of(builder.addCounter("updates"), builder.addGauge("level"));
            aggregates = Arrays.stream(Reduction.values())
                    .map(reduction -> builder.addAggregate(reduction.name(), reduction))
                    .toList();
            samples = LongStream.of(0, 1, graph.vertexCount() / 3 + 2, Long.MAX_VALUE)
                    .mapToObj(count -> builder.addSample("sample" + count, count, vertex -> vertex.getLong(age) > 0))
                    .toList();
            rows = builder.addRowTable(
                    "rows", "id", List.of(Column.ofCategory("label", LABELS), Column.ofInteger("value")));
            builder.addCounterTable("by_age", List.of(age), counters.reversed());
            declareTriggers(builder);
            declareSignalTypes(builder);
            if (extended) {
                fields.add(builder.addField("appended", FieldType.INT16));
                timers.add(builder.addTimer("appended_due"));
                types.add(builder.addSignalType("appended", 0).buildCombined());
            }
        }

        private void declareTriggers(ModelBuilder builder) {
            long level = graph.vertexCount() / 2;
            List<TriggerRule> rules = List.of(
                    TriggerRule.ALWAYS.withSchedule(3, List.of(0, 2)),
                    TriggerRule.ALWAYS.withTicks(extended ? 25 : 14, 28).withWake(TriggerRule.Wake.ON_CHANGE),
                    TriggerRule.ALWAYS.withTicks(35, 36).withWake(TriggerRule.Wake.WHILE_ACTIVE),
                    TriggerRule.ALWAYS
                            .withTicks(2, 99)
                            .withThreshold(new Threshold(counters.subList(0, 1), level, level, 3, 2, 2))
                            .withWake(TriggerRule.Wake.ON_ACTIVATION));
            rules.forEach(rule -> triggers.add(builder.addTrigger("trigger" + triggers.size(), rule)));
        }

        private void declareSignalTypes(ModelBuilder builder) {
            Combiner[] combiners = Arrays.stream(Reduction.values())
                    .flatMap(reduction -> Stream.of(
                            Combiner.of(reduction),
                            Combiner.ofBounded(reduction, 1L << 40),
                            Combiner.ofBounded(reduction, 3)))
                    .toArray(Combiner[]::new);
            types.addAll(List.of(
                    builder.addSignalType("count", 0)
                            .wakeWithProbability(stream, 0.4)
                            .buildCombined(),
                    builder.addSignalType("words", combiners.length * Long.BYTES - 5)
                            .deliverToWakingOnly()
                            .buildCombined(combiners),
                    builder.addSignalType("list", 9)
                            .wakeWithProbability(stream, 0.7)
                            .buildUncombined(2),
                    builder.addSignalType("function", 3)
                            .withEdgeFunction(signal -> fillWords(signal, combiners))
                            .buildCombined(combiners),
                    builder.addSignalType("function_list", 2)
                            .wakeWithProbability(stream, 0.2)
                            .withEdgeFunction(signal -> fillWords(signal, combiners[2], combiners[0]))
                            .deliverToWakingOnly()
                            .buildUncombined(2),
                    builder.addSignalType("static_wake", 1)
                            .wakeWithProbability(stream, 1)
                            .withEdgeFunction(signal -> fillWords(signal, combiners), this::computeWakeProbability)
                            .buildCombined(combiners),
                    builder.addSignalType("static_wake_list", 9)
                            .wakeWithProbability(stream, 1)
                            .withEdgeFunction(signal -> fillWords(signal, combiners[0]), this::computeWakeProbability)
                            .deliverToWakingOnly()
                            .buildUncombined(1),
                    builder.addSignalType("edge_sum", 8).sendPerEdge().buildCombined(combiners[0]),
                    builder.addSignalType("edge_list", 12)
                            .sendPerEdge()
                            .deliverToWakingOnly()
                            .buildUncombined(2),
                    builder.addSignalType("edge_source", 0).sendPerEdge().buildUncombined(0)));
        }

        private double computeWakeProbability(Edge edge, long payload) {
            long hash = combineHash(combineHash(edge.getSourceId(), edge.getTargetId()), payload);
            return hash % 9 == 0
                    ? 1.5
                    : RandomStream.toUnitInterval(hash)
                            * edge.getDouble(graph.edgeAttributes().getLast());
        }

        private boolean fillWords(EdgeSignal signal, Combiner... combiners) {
            long hash = combineHash(combineHash(hashEdge(signal), hashTick(signal)), signal.getPayload(0));
            for (int word = 0; word < combiners.length; word++) {
                hash = combineHash(hash, extended ? 1 : 0);
                if (hash % 3 != 0) {
                    signal.setWord(word, limitValue(hash, combiners[word].maxValue()));
                }
            }
            if (hash % 2 == 0) {
                signal.setWakeProbability(1.2 * RandomStream.toUnitInterval(hash));
            }
            return hash % 5 != 0;
        }

        @Override
        public void initialize(Vertex vertex) {
            update(vertex);
        }

        @Override
        public void update(Vertex vertex) {
            SplittableRandom random = observeInputs(vertex);
            vertex.addToCounter(counters.getFirst(), 1);
            if (random.nextInt(meanActionInterval) == 0) {
                modifyState(vertex, random);
                for (SignalType type : types) {
                    if (type.perEdge() && !ignoresLateInputs(vertex)) {
                        sendAlongEdges(vertex, type, random);
                    }
                }
            }
        }

        @Override
        public void adaptToFork(Vertex vertex) {
            if (extended && vertex.getId() % 2 == 0) {
                modifyState(vertex, observeInputs(vertex));
            }
        }

        private SplittableRandom observeInputs(Vertex vertex) {
            var inputs = LongStream.builder()
                    .add(vertex.getLong(hashField))
                    .add(vertex.getId())
                    .add(vertex.getOutDegree())
                    .add(vertex.drawLong(stream))
                    .add(vertex.drawLong(stream, 5));
            graph.vertexAttributes()
                    .forEach(attribute -> inputs.add(Double.doubleToLongBits(vertex.getDouble(attribute))));
            fields.forEach(field -> inputs.add(
                    field.type() == FieldType.DOUBLE
                            ? Double.doubleToLongBits(vertex.getDouble(field))
                            : vertex.getLong(field)));
            timers.forEach(timer -> inputs.add(vertex.getTimer(timer)));
            triggers.forEach(trigger -> inputs.add(vertex.getActivationTick(trigger)));
            samples.forEach(sample -> inputs.add(vertex.getSampleSize(sample)).add(vertex.isInSample(sample) ? 1 : 0));
            if (!ignoresLateInputs(vertex)) {
                inputs.add(hashTick(vertex));
                counters.forEach(counter -> inputs.add(vertex.getCounter(counter)));
                types.forEach(type -> readSignals(vertex, type, inputs));
            }
            vertex.setLong(hashField, inputs.build().reduce(0, Program::combineHash));
            return new SplittableRandom(vertex.getLong(hashField));
        }

        private boolean ignoresLateInputs(Vertex vertex) {
            return allowsEarlyUpdates && vertex.getId() % 2 == 0 && vertex.getTick() % 8 != 7;
        }

        private static void readSignals(Vertex vertex, SignalType type, LongConsumer inputs) {
            inputs.accept(vertex.getSignalCount(type));
            for (int word = 0; word < type.combiners().size(); word++) {
                inputs.accept(vertex.getCombined(type, word));
            }
            for (int index = 0; !type.combined() && index < vertex.getSignalCount(type); index++) {
                inputs.accept(vertex.getSignalSourceId(type, index));
                for (int word = 0; word < type.wordCount(); word++) {
                    inputs.accept(vertex.getSignalWord(type, index, word));
                }
            }
        }

        private void modifyState(Vertex vertex, SplittableRandom random) {
            Field field = fields.get(random.nextInt(fields.size()));
            int unusedBits = Long.SIZE - Byte.SIZE * field.type().getSizeBytes();
            if (field.type() == FieldType.DOUBLE) {
                vertex.setDouble(field, random.nextBoolean() ? Double.NaN : -random.nextDouble());
            } else if (field.labels().isEmpty()) {
                vertex.setLong(
                        field,
                        field.type().isSigned() ? random.nextLong() >> unusedBits : random.nextLong() >>> unusedBits);
            } else {
                vertex.setLong(field, random.nextInt(LABELS.size()));
            }
            boolean requestsUpdates = !allowsEarlyUpdates || vertex.getId() % 2 == 0;
            vertex.setTimer(
                    timers.get(random.nextInt(timers.size())),
                    random.nextInt(4) == 0 || !requestsUpdates ? 0 : vertex.getTick() + 1 + random.nextInt(12));
            if (random.nextInt(5) == 0 && requestsUpdates) {
                vertex.stayActive();
            }
            vertex.addToCounter(counters.getLast(), random.nextInt(-2, 3));
            vertex.contribute(aggregates.get(random.nextInt(aggregates.size())), random.nextLong());
            while (random.nextBoolean()) {
                vertex.emitRow(
                        rows,
                        random.nextBoolean() ? Column.NULL : random.nextInt(LABELS.size()),
                        random.nextLong() >> random.nextInt(Long.SIZE));
            }
            for (SignalType type : types) {
                vertex.setWakeOnSignal(type, random.nextBoolean());
                vertex.setLong(hashField, combineHash(vertex.getLong(hashField), vertex.getSignalCount(type)));
                while (!type.perEdge() && random.nextBoolean()) {
                    replaceBroadcast(vertex, type, random);
                }
            }
        }

        private static void replaceBroadcast(Vertex vertex, SignalType type, SplittableRandom random) {
            switch (random.nextInt(7)) {
                case 0 -> vertex.startBroadcast(type, createPayload(type, random));
                case 6 -> vertex.startBroadcast(type, createPayload(type, new SplittableRandom(0)));
                case 1, 2 -> vertex.stopBroadcast(type);
                default -> vertex.broadcast(type, createPayload(type, random));
            }
        }

        private void sendAlongEdges(Vertex vertex, SignalType type, SplittableRandom random) {
            for (int index = vertex.getOutDegree() - 1; index >= 0; index--) {
                if (random.nextBoolean()) {
                    vertex.setLong(hashField, combineHash(vertex.getLong(hashField), hashEdge(vertex.getEdge(index))));
                    vertex.send(type, index, createPayload(type, random));
                }
            }
        }

        private static long[] createPayload(SignalType type, SplittableRandom random) {
            long[] payload = random.longs(type.getPayloadWordCount()).toArray();
            for (int word = 0; word < payload.length; word++) {
                payload[word] >>>= Byte.SIZE * Math.max(0, (word + 1) * Long.BYTES - type.payloadBytes());
                if (type.combined() && type.edgeFunction() == null) {
                    payload[word] =
                            limitValue(payload[word], type.combiners().get(word).maxValue());
                }
            }
            return payload;
        }

        private long hashEdge(Edge edge) {
            long hash = combineHash(combineHash(edge.drawLong(stream), edge.getSourceId()), edge.getTargetId());
            hash = combineHash(hash, edge.getLong(graph.edgeAttributes().getFirst()));
            return combineHash(
                    hash,
                    Double.doubleToLongBits(
                            edge.getDouble(graph.edgeAttributes().getLast())));
        }

        private long hashTick(TickView view) {
            long hash = view.getTick();
            for (Trigger trigger : triggers) {
                hash = combineHash(hash, view.isActive(trigger) ? 1 : 0);
            }
            for (Aggregate aggregate : aggregates) {
                hash = combineHash(hash, view.getAggregate(aggregate));
            }
            return hash;
        }

        private static long limitValue(long value, long maxValue) {
            return maxValue == Combiner.UNBOUNDED ? value : Math.floorMod(value, maxValue + 1);
        }

        private static long combineHash(long hash, long value) {
            return Hashing.mix64(Hashing.mix64(hash + Hashing.GAMMA) ^ value);
        }
    }
}
