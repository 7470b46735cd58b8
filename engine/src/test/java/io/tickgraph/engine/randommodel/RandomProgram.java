package io.tickgraph.engine.randommodel;

import static io.tickgraph.engine.randommodel.RandomModel.selectDouble;
import static io.tickgraph.engine.randommodel.RandomModel.selectInt;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexProgram;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The per-vertex code of a {@link RandomModel}. <b>Late calls</b> are those that abort an early update, such as reading
 * a signal. In some ticks the requested updates make none, so that early updates succeed.
 */
final class RandomProgram implements VertexProgram {
    private static final int LATE_CALL_KINDS = 6;

    private final RandomModel model;
    private final List<VertexAttribute> attributes;
    private final RandomStream stream;
    private final Field hashField;

    /** Before this tick, an update has no effect unless it has another cause than a trigger that remains active. */
    private final Field idleUntil;

    private final RandomState state;
    private final RandomGlobals globals;
    private final RandomSubsets subsets;
    private final RandomTables tables;
    private final RandomSignals signals;

    /** The probabilities that a vertex acts: in an update for its main timer or in tick 0, and in any other. */
    private final double timerActionProbability;

    private final double otherActionProbability;
    private final double earlyTickProbability;
    private final double requestedDeferralProbability;
    private final double otherDeferralProbability;
    private final int firstDeferralTick;
    private final int maxDeferralTicks;

    RandomProgram(ModelBuilder builder, RandomModel model) {
        this.model = model;
        attributes = builder.getGraph().vertexAttributes();
        stream = builder.addRandomStream("vertex");
        hashField = builder.addField("hash", FieldType.UINT64);
        idleUntil = builder.addField("idle_until", FieldType.INT32);
        Field disabledWakes = RandomSignals.declareWakeField(builder);
        state = new RandomState(builder, model);
        globals = new RandomGlobals(builder, model);
        subsets = new RandomSubsets(builder, model, globals, hashField);
        tables = new RandomTables(builder, model, globals.listCommonCounters(), hashField);
        var types = new RandomSignalTypes(builder, globals, hashField, state.getMainTimer());
        signals = new RandomSignals(builder, model, types, disabledWakes);

        SplittableRandom options = model.createOptionRandom("rates");
        timerActionProbability = selectDouble(options, 1, 1, 1, 0.5, 0.02);
        otherActionProbability = selectDouble(options, 0.02, 0.02, 0.25, 1);
        earlyTickProbability = selectDouble(options, 0, 0.85, 0.85, 1);
        requestedDeferralProbability = selectDouble(options, 0, 0.01, 0.5, 1);
        otherDeferralProbability = selectDouble(options, 0, 0.5, 1);
        firstDeferralTick = selectInt(options, 0, 1) * options.nextInt(20);
        maxDeferralTicks = selectInt(options, 3, 20, 600);
    }

    @Override
    public void initialize(Vertex vertex) {
        executeCalls(vertex, true, true);
    }

    @Override
    public void update(Vertex vertex) {
        boolean isRequested = isRequested(vertex);
        if (!skipUpdate(vertex, isRequested)) {
            executeCalls(vertex, isRequested, true);
        }
    }

    boolean isRequested(Vertex vertex) {
        return state.isRequested(vertex);
    }

    /** Returns whether the update must have no effect, and if so may renew the deferral. */
    boolean skipUpdate(Vertex vertex, boolean isRequested) {
        boolean isIdle = vertex.getTick() < vertex.getLong(idleUntil) && !isRequested && !hasOtherCause(vertex);
        if (isIdle && vertex.drawDouble(stream) < 0.9) {
            vertex.deferTriggerWakes(vertex.getInt(idleUntil));
        }
        return isIdle;
    }

    boolean makesLateCalls(int tick, boolean isRequested) {
        return !isRequested || !isEarlyTick(tick);
    }

    /** A fork in any other tick has an unchanged scenario. */
    boolean startsGeneration(int tick) {
        return tick == model.firstTick();
    }

    /** Makes calls that depend on the tick and on {@code stage} only, on random selections of the rows. */
    void executeColumnCalls(VertexBlock block, int stage, boolean readsSignals) {
        SplittableRandom random = createTickRandom(block.getTick() ^ (stage + 1) << 24);
        var all = new RandomRows(block, hashField);
        for (RandomRows rows = all; random.nextInt(5) > 0; ) {
            rows = (random.nextBoolean() ? all : rows).selectRows(selectDouble(random, 0.02, 0.5, 1, 1));
            switch (random.nextInt(6)) {
                case 0 -> readIdentityColumns(rows);
                case 1 -> state.accessColumns(rows, random);
                case 2 -> tables.writeColumns(rows, random);
                case 3 -> signals.writeColumns(rows, random);
                default -> {
                    if (readsSignals) {
                        signals.readColumns(rows, random);
                    }
                }
            }
        }
    }

    private void readIdentityColumns(RandomRows rows) {
        VertexBlock block = rows.block();
        rows.addInputs(block.readIds());
        rows.addInputs(block.drawLongs(stream));
        rows.addInputs(block.readLongs(attributes.getFirst()));
        attributes.forEach(attribute -> rows.addInputs(block.readDoubles(attribute)));
    }

    @Override
    public void adaptToFork(Vertex vertex) {
        if (startsGeneration(vertex.getTick()) && vertex.drawDouble(stream, 1) < 0.5) {
            executeCalls(vertex, false, false);
        }
    }

    private boolean hasOtherCause(Vertex vertex) {
        return globals.hasWakingTransition(vertex) || subsets.isSelected(vertex) || signals.isWokenBySignal(vertex);
    }

    void executeCalls(Vertex vertex, boolean isRequested, boolean maySend) {
        InputHash inputs = readIdentity(vertex);
        SplittableRandom random = inputs.createRandom();
        boolean isTimerDue = vertex.getTimer(state.getMainTimer()) == vertex.getTick();
        boolean acts = random.nextDouble() < (isTimerDue ? timerActionProbability : otherActionProbability);
        state.readState(vertex, inputs, random);
        globals.readTriggers(vertex, inputs);
        subsets.readMemberships(vertex, inputs);
        globals.countUpdate(vertex);
        vertex.setLong(hashField, inputs.getValue());
        boolean makesLateCalls = makesLateCalls(vertex.getTick(), isRequested);
        // Late calls precede or follow the effects, which an aborted early update must then undo.
        boolean actsFirst = random.nextBoolean();
        if (makesLateCalls && !actsFirst) {
            executeLateCalls(vertex, inputs, acts && maySend);
        }
        if (acts) {
            executeActions(vertex, inputs, isTimerDue);
        }
        deferWakes(vertex, isRequested, random);
        if (makesLateCalls && actsFirst) {
            executeLateCalls(vertex, inputs, acts && maySend);
        }
        vertex.setLong(hashField, inputs.getValue());
    }

    private InputHash readIdentity(Vertex vertex) {
        InputHash inputs = new InputHash()
                .addLong(vertex.getLong(hashField))
                .addLong(vertex.getId())
                .addLong(vertex.getOutDegree())
                .addLong(vertex.drawLong(stream))
                .addLong(vertex.drawLong(stream, 5))
                .addDouble(vertex.drawDouble(stream))
                .addDouble(vertex.drawDouble(stream, 2))
                .addLong(stream.draw(vertex.getId(), 0, 3))
                .addLong(vertex.getLong(attributes.getFirst()));
        attributes.forEach(attribute -> inputs.addDouble(vertex.getDouble(attribute)));
        return inputs;
    }

    private boolean isEarlyTick(int tick) {
        return tick > 0 && createTickRandom(tick).nextDouble() < earlyTickProbability;
    }

    private SplittableRandom createTickRandom(int tick) {
        return new InputHash().addLong(model.seed()).addLong(tick).createRandom();
    }

    private void executeActions(Vertex vertex, InputHash inputs, boolean isTimerDue) {
        SplittableRandom random = inputs.createRandom();
        if (isTimerDue) {
            state.scheduleMainTimer(vertex, random);
        }
        state.modifyState(vertex, random);
        globals.contributeValues(vertex, random);
        tables.emitRows(vertex, random);
        signals.changeWakeFlags(vertex, random);
        signals.changeBroadcasts(vertex, random);
        signals.readEdges(vertex, inputs, random);
        state.readState(vertex, inputs, random);
    }

    /**
     * In half of the ticks, all late calls are of one kind, so each kind must abort an early update by itself. In the
     * others, any kind can be the first.
     */
    private void executeLateCalls(Vertex vertex, InputHash inputs, boolean sends) {
        SplittableRandom random = inputs.createRandom();
        int firstKind = createTickRandom(-vertex.getTick()).nextInt(2 * LATE_CALL_KINDS);
        int kindCount = firstKind < LATE_CALL_KINDS ? 1 : LATE_CALL_KINDS;
        for (int offset = 0; offset < kindCount; offset++) {
            switch ((firstKind + offset) % LATE_CALL_KINDS) {
                case 0 -> signals.readSignals(vertex, inputs, random);
                case 1 -> globals.readTickView(vertex, inputs);
                case 2 -> globals.readCounters(vertex, inputs);
                case 3 -> globals.readGroups(vertex, inputs, random);
                case 4 -> globals.addToGroups(vertex, random);
                default -> {
                    if (sends) {
                        signals.sendAlongEdges(vertex, random);
                    }
                }
            }
        }
    }

    private void deferWakes(Vertex vertex, boolean isRequested, SplittableRandom random) {
        vertex.setLong(idleUntil, 0);
        double probability = isRequested ? requestedDeferralProbability : otherDeferralProbability;
        for (; vertex.getTick() >= firstDeferralTick && random.nextDouble() < probability; probability = 0.1) {
            int dueTick =
                    random.nextInt(8) == 0 ? Integer.MAX_VALUE : vertex.getTick() + random.nextInt(maxDeferralTicks);
            // Each of several declarations must be true.
            vertex.setLong(idleUntil, Math.max(dueTick, vertex.getLong(idleUntil)));
            vertex.deferTriggerWakes(dueTick);
        }
    }
}
