package io.tickgraph.engine.randommodel;

import static io.tickgraph.engine.randommodel.RandomModel.selectDouble;
import static io.tickgraph.engine.randommodel.RandomModel.selectElement;
import static io.tickgraph.engine.randommodel.RandomModel.selectInt;

import io.tickgraph.api.ArrayField;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The fields and timers of a {@link RandomModel}, and its requests for updates. */
final class RandomState {
    private final Field requestedTick;
    private final List<Field> fields = new ArrayList<>();
    private final List<Timer> timers = new ArrayList<>();
    private final int maxDelayTicks;
    private final double stayActiveProbability;

    RandomState(ModelBuilder builder, RandomModel model) {
        requestedTick = builder.addField("requested_tick", FieldType.INT32);
        timers.add(declareTimer(builder, "main", model.createFixedRandom("main timer")));
        if (model.createFixedRandom("real field").nextInt(3) > 0) {
            fields.add(builder.addField("real", FieldType.DOUBLE));
        }
        int declarationCount = model.countDeclarations("fields", 10);
        for (int index = 0; index < declarationCount; index++) {
            declareVariable(builder, "variable" + index, model.createFixedRandom("variable" + index));
        }
        SplittableRandom options = model.createOptionRandom("requests");
        maxDelayTicks = selectInt(options, 1, 4, 4, 12, 300);
        stayActiveProbability = selectDouble(options, 0, 0, 0.2, 0.9);
    }

    private void declareVariable(ModelBuilder builder, String name, SplittableRandom random) {
        FieldType type = selectElement(random, List.of(FieldType.values()));
        switch (random.nextInt(8)) {
            case 0, 1 -> timers.add(declareTimer(builder, name, random));
            case 2 -> fields.add(builder.addVertexIdField(name));
            case 3 ->
                fields.add(builder.addEnumField(
                        name,
                        IntStream.range(0, selectInt(random, 1, 3, 300))
                                .mapToObj(label -> "label" + label)
                                .toList()));
            case 4 -> {
                ArrayField array = builder.addArrayField(name, type, selectInt(random, 1, 3, 3, 70));
                IntStream.range(0, array.getLength()).forEach(index -> fields.add(array.getElement(index)));
            }
            default -> fields.add(builder.addField(name, type));
        }
    }

    private static Timer declareTimer(ModelBuilder builder, String name, SplittableRandom random) {
        return random.nextBoolean() ? builder.addTimer(name) : builder.addDerivedTimer(name);
    }

    Timer getMainTimer() {
        return timers.getFirst();
    }

    /** Returns whether a timer or {@code stayActive} has requested this update, which can then be early. */
    boolean isRequested(Vertex vertex) {
        return vertex.getInt(requestedTick) == vertex.getTick()
                || timers.stream().anyMatch(timer -> vertex.getTimer(timer) == vertex.getTick());
    }

    /** Skips some values, because an engine may load a column only when it is read. */
    void readState(Vertex vertex, InputHash inputs, SplittableRandom random) {
        int stride = selectInt(random, 1, 2, 7);
        for (int index = random.nextInt(stride); index < fields.size(); index += stride) {
            Field field = fields.get(index);
            if (field.type() == FieldType.DOUBLE) {
                inputs.addDouble(vertex.getDouble(field));
            } else {
                inputs.addLong(vertex.getLong(field));
            }
        }
        timers.forEach(timer -> inputs.addLong(vertex.getTimer(timer)));
    }

    void scheduleMainTimer(Vertex vertex, SplittableRandom random) {
        vertex.setTimer(getMainTimer(), vertex.getTick() + 1 + random.nextInt(maxDelayTicks));
    }

    void modifyState(Vertex vertex, SplittableRandom random) {
        while (!fields.isEmpty() && random.nextInt(3) > 0) {
            writeField(vertex, selectElement(random, fields), random);
        }
        while (random.nextInt(3) == 0) {
            int dueTick = createDueTick(vertex.getTick(), random);
            vertex.setTimer(selectElement(random, timers), dueTick);
        }
        if (random.nextDouble() < stayActiveProbability) {
            vertex.stayActive();
            vertex.setLong(requestedTick, vertex.getTick() + 1L);
        }
    }

    /** Writes one timer and one field by column, and reads them before or afterwards. */
    void accessColumns(RandomRows rows, SplittableRandom random) {
        VertexBlock block = rows.block();
        Timer timer = selectElement(random, timers);
        if (random.nextBoolean()) {
            block.writeTimers(timer, rows.createColumn(values -> createDueTick(block.getTick(), values)));
        }
        rows.addInputs(block.readTimers(timer));
        if (fields.isEmpty()) {
            return;
        }
        Field field = selectElement(random, fields);
        long[] bits = rows.createColumn(values -> createBits(field, values));
        if (field.type() == FieldType.DOUBLE) {
            rows.addInputs(block.readDoubles(field));
            block.writeDoubles(
                    field,
                    Arrays.stream(bits).mapToDouble(Double::longBitsToDouble).toArray());
        } else {
            rows.addInputs(block.readLongs(field));
            block.writeLongs(field, bits);
        }
    }

    private int createDueTick(int tick, SplittableRandom random) {
        return switch (random.nextInt(12)) {
            case 0, 1 -> 0;
            case 2 -> Integer.MAX_VALUE;
            default -> tick + 1 + random.nextInt(3 * maxDelayTicks);
        };
    }

    private static void writeField(Vertex vertex, Field field, SplittableRandom random) {
        long bits = createBits(field, random);
        if (field.type() == FieldType.DOUBLE) {
            vertex.setDouble(field, Double.longBitsToDouble(bits));
        } else {
            vertex.setLong(field, bits);
        }
    }

    private static long createBits(Field field, SplittableRandom random) {
        int unusedBits = Long.SIZE - Byte.SIZE * field.type().getSizeBytes();
        long bits = random.nextInt(4) == 0 ? 0 : random.nextLong();
        if (field.type() == FieldType.DOUBLE) {
            return Double.doubleToRawLongBits(selectDouble(random, Double.NaN, -0.0, Double.longBitsToDouble(bits)));
        } else if (field.labels().isEmpty()) {
            return field.type().isSigned() ? bits >> unusedBits : bits >>> unusedBits;
        }
        return random.nextInt(field.labels().size());
    }
}
