package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ageing, deaths, and births at the vertex of a dead person.
 *
 * @param birthTick not positive for the initial population
 * @param eventTick the next birthday or the death before it; for a dead person, the birth
 * @param birthDelay null without births
 * @param clearedFields the fields that a death sets to 0, like {@code clearedTimers}
 */
record Demography(
        VertexAttribute initialAge,
        double ticksPerYear,
        ToDoubleFunction<VertexState> mortality,
        States states,
        @Nullable DwellDistribution birthDelay,
        Field birthTick,
        Timer eventTick,
        RandomStream stream,
        List<Field> clearedFields,
        List<Timer> clearedTimers,
        Counting counting) {
    static final String BIRTH_TICK_NAME = "birth_tick";
    static final int MAX_INITIAL_AGE = 150;

    private static final String EVENT_TICK_NAME = "life_event_tick";

    /** @param excluded see {@link #parseExcludedStates} */
    record States(BitSet dead, BitSet excluded, int afterDeath, int afterBirth) {}

    /** Must directly follow the declaration of the {@link PersonFields}. */
    static void declareFields(ModelBuilder builder, Declarations declarations, Stage stage) {
        if (stage.findChangeTick(model -> model.get("demography").isPresent()
                        + Parameters.describeKeys(model.get("demography"), "age_attribute", "dead", "births"))
                > 0) {
            throw stage.model()
                    .get("demography")
                    .createError(
                            "a fork cannot add or remove demography, nor change its age_attribute, dead or births");
        }
        if (stage.model().get("demography").isPresent()) {
            Field age = builder.addField(CurrentAge.FIELD.name(), CurrentAge.FIELD.type());
            if (!age.equals(CurrentAge.FIELD)) {
                throw new IllegalStateException("Expected " + CurrentAge.FIELD + ", found " + age);
            }
            declarations.declareField(BIRTH_TICK_NAME, FieldType.INT32);
            declarations.declareTimer(EVENT_TICK_NAME);
        }
    }

    /** Returns no state without demography. */
    static BitSet parseDeadStates(Stage stage) {
        Parameter table = stage.model().get("demography");
        return table.isPresent()
                ? Parameters.parseNames(table.get("dead"), stage.disease().states())
                : new BitSet();
    }

    /**
     * Returns the states whose entry excludes a person from the interventions of that tick: the dead ones, or none in the
     * lineage of a run of scenario version 3.
     */
    static BitSet parseExcludedStates(Stage stage) {
        return stage.hasFourthVersionIn(0) ? parseDeadStates(stage) : new BitSet();
    }

    /** Returns the states that {@code from} lists, which must be living ones; by default all of those. */
    static BitSet parseLivingStates(Parameter from, Stage stage) {
        BitSet states = Parameters.parseNamesOrAll(from, stage.disease().states());
        BitSet dead = parseDeadStates(stage);
        if (from.isPresent() && states.intersects(dead)) {
            throw from.createError("only a birth can leave a state of demography.dead");
        }
        states.andNot(dead);
        return states;
    }

    /** Returns null without demography. All fields must have been declared. */
    static @Nullable Demography parseDemography(Configuration configuration) {
        Stage stage = configuration.stage();
        Parameter table = stage.model().get("demography");
        if (!table.isPresent()) {
            return null;
        }
        Declarations declarations = configuration.declarations();
        DwellDistribution birthDelay = null;
        if (table.get("births").asBooleanOr(true)) {
            birthDelay = table.get("birth_delay").isPresent()
                    ? DwellParser.parseDwell(table.get("birth_delay"))
                    : DwellDistribution.createUniform(1, 1);
        }
        return new Demography(
                CurrentAge.parseInitialAge(
                        stage.model(), configuration.builder().getGraph()),
                stage.calendar().getTicksPerYear(),
                LifeTable.parseMortality(configuration, table),
                parseStates(table, stage),
                birthDelay,
                declarations.declareField(BIRTH_TICK_NAME, FieldType.INT32),
                declarations.declareTimer(EVENT_TICK_NAME),
                declarations.declareStream("demography"),
                Stream.concat(
                                Stream.of(
                                        configuration.fields().isolatedUntil(),
                                        configuration.fields().protection()),
                                declarations
                                        .listFields()
                                        .filter(field -> !field.name().equals(BIRTH_TICK_NAME)))
                        .toList(),
                declarations
                        .listTimers()
                        .filter(timer -> !timer.name().equals(EVENT_TICK_NAME))
                        .toList(),
                configuration.counting());
    }

    private static States parseStates(Parameter table, Stage stage) {
        Disease disease = stage.disease();
        Parameter birthState = table.get("birth_state");
        var states = new States(
                parseDeadStates(stage),
                parseExcludedStates(stage),
                Parameters.parseName(Parameters.getElements(table.get("dead")).getFirst(), disease.states()),
                birthState.isPresent() ? Parameters.parseName(birthState, disease.states()) : disease.initialState());
        BitSet living = Cases.findInfectedStates(disease);
        living.or(Cases.findSusceptibleStates(disease));
        disease.transitions().forEach(transition -> living.set(transition.from()));
        living.set(disease.initialState());
        living.set(states.afterBirth);
        if (living.intersects(states.dead)) {
            throw table.get("dead")
                    .createError(
                            "a dead state cannot be the initial state or birth_state, have a transition or be part of a transmission");
        }
        return states;
    }

    /** Gives a person the graph's age and a uniformly random birthday. */
    void initializePerson(Vertex person) {
        long age = person.getLong(initialAge);
        if (age < 0 || age > MAX_INITIAL_AGE) {
            throw new InvalidInputException("The attribute '" + initialAge.name() + "' is " + age + ", expected 0.."
                    + MAX_INITIAL_AGE + " years");
        }
        long elapsedTicks = countTicks(age)
                + (long) (person.drawDouble(stream, 1) * (double) (countTicks(age + 1) - countTicks(age)));
        person.setLong(CurrentAge.FIELD, age);
        person.setLong(birthTick, -elapsedTicks);
        scheduleEvent(person);
    }

    boolean isDead(int state) {
        return states.dead.get(state);
    }

    /** Replaces the {@code changes} of the people whose death is due, so that interventions can exclude them. */
    void anticipateDeaths(VertexBlock block, long[] rowStates, long[] changes) {
        if (states.excluded.isEmpty()) {
            return;
        }
        long[] eventTicks = block.readTimers(eventTick);
        for (int row = 0; row < block.getRowCount(); row++) {
            if (eventTicks[row] == block.getTick()
                    && !isDead((int) rowStates[row])
                    && block.getTick() < findNextBirthday(block.getVertex(row))) {
                changes[row] = states.afterDeath;
            }
        }
    }

    /** Returns the rows that neither are dead nor die by their {@code changes}. */
    VertexBlock selectLiving(VertexBlock block, long[] rowStates, long[] changes) {
        long[] conditions = block.createColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            boolean isDying =
                    changes[row] != StateChange.NONE && states.excluded.get(StateChange.getState(changes[row]));
            conditions[row] = isDying || isDead((int) rowStates[row]) ? 0 : 1;
        }
        return block.selectRows(conditions);
    }

    /** Applies birthdays, and replaces the {@code changes} of the people whose death or birth is due. */
    void applyDueEvents(VertexBlock block, long[] rowStates, long[] changes) {
        long[] eventTicks = block.readTimers(eventTick);
        for (int row = 0; row < block.getRowCount(); row++) {
            if (eventTicks[row] == block.getTick()) {
                changes[row] = applyEvent(block.getVertex(row), (int) rowStates[row], changes[row]);
            }
        }
    }

    /** Follows the deaths of any cause among {@code changes}, which led to {@code rowStates}. */
    void handleDeaths(VertexBlock block, long[] rowStates, long[] changes) {
        for (int row = 0; row < block.getRowCount(); row++) {
            if (isDead((int) rowStates[row]) && changes[row] != StateChange.NONE) {
                handleDeath(block.getVertex(row));
            }
        }
    }

    private long applyEvent(Vertex person, int state, long change) {
        if (isDead(state)) {
            person.setLong(birthTick, person.getTick());
            setAge(person, state, 0);
            counting.addToPopulation(person, 1);
            return states.afterBirth;
        }
        if (person.getTick() < findNextBirthday(person)) {
            return states.afterDeath;
        }
        setAge(person, state, person.getLong(CurrentAge.FIELD) + 1);
        return change;
    }

    private void handleDeath(Vertex person) {
        counting.addToPopulation(person, -1);
        clearedFields.forEach(field -> person.setLong(field, 0));
        clearedTimers.forEach(timer -> person.setTimer(timer, 0));
        person.setTimer(
                eventTick,
                birthDelay == null
                        ? 0
                        : PersonFields.addTicks(person.getTick(), birthDelay.sampleTicks(person.drawLong(stream))));
    }

    private void setAge(Vertex person, int state, long age) {
        // Tables that group by age move the person to the new group.
        counting.addToOccupancy(person, state, -1);
        person.setLong(CurrentAge.FIELD, age);
        counting.addToOccupancy(person, state, 1);
        scheduleEvent(person);
    }

    /** The hazard of a year of age is spread over its ticks other than the birthday. */
    private void scheduleEvent(Vertex person) {
        double probability = mortality.applyAsDouble(person);
        double quantile = person.drawDouble(stream);
        long tick = findNextBirthday(person);
        // Spares most people the logarithms, whose ratio is at least quantile / probability if that exceeds 1.
        boolean survivesYear = quantile > probability
                && (ticksPerYear - 1) * quantile > (double) (tick - person.getTick()) * probability;
        if (probability > 0 && !survivesYear) {
            double survivedTicks = (ticksPerYear - 1) * StrictMath.log1p(-quantile) / StrictMath.log1p(-probability);
            tick = Math.min(tick, (long) (person.getTick() + 1 + Math.floor(survivedTicks)));
        }
        person.setTimer(eventTick, Math.toIntExact(tick));
    }

    private long findNextBirthday(Vertex person) {
        return person.getLong(birthTick) + countTicks(person.getLong(CurrentAge.FIELD) + 1);
    }

    private long countTicks(long yearCount) {
        return (long) Math.ceil((double) yearCount * ticksPerYear);
    }
}
