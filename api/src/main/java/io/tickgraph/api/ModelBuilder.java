package io.tickgraph.api;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of {@link Model#configure} and the declarations that it makes. Each declaration returns a handle for the
 * {@link VertexProgram}. Names are unique within their kind.
 */
public final class ModelBuilder {
    private static final double DEFAULT_SENDING_FRACTION = 0.1;

    private final Parameter parameters;
    private final GraphSchema graph;
    private final long seed;
    private final Set<String> declaredNames =
            new HashSet<>(Set.of("field 'id'", "counter 'tick'", "counter 'digest'", "table 'ticks'"));
    private final List<Field> fields = new ArrayList<>();
    private final List<Timer> timers = new ArrayList<>();
    private final List<SignalType> signalTypes = new ArrayList<>();
    private final List<Counter> counters = new ArrayList<>();
    private final List<Aggregate> aggregates = new ArrayList<>();
    private final List<Trigger> triggers = new ArrayList<>();
    private final List<GroupTrigger> groupTriggers = new ArrayList<>();
    private final List<Sample> samples = new ArrayList<>();
    private final List<Census> censuses = new ArrayList<>();
    private final List<Selection> selections = new ArrayList<>();
    private final List<RandomStream> randomStreams = new ArrayList<>();
    private final List<RowTable> rowTables = new ArrayList<>();
    private final List<CounterTable> counterTables = new ArrayList<>();
    private final Set<String> correctedRules = new LinkedHashSet<>();
    private final List<ModelDefinition.RequiredVertex> requiredVertices = new ArrayList<>();

    private final Set<String> tableColumnNames = new HashSet<>();
    private @Nullable TickCalendar calendar;
    private ModelDefinition.@Nullable Traffic expectedTraffic;

    ModelBuilder(Parameter parameters, GraphSchema graph, long seed) {
        this.parameters = parameters;
        this.graph = graph;
        this.seed = seed;
    }

    /** Returns the scenario's {@code [model]} table. */
    public Parameter getParameters() {
        return parameters;
    }

    public GraphSchema getGraph() {
        return graph;
    }

    public long getSeed() {
        return seed;
    }

    /**
     * Returns the vertex id in {@code parameter}, or the number of a text id. The scenario is refused if the graph has no
     * such vertex.
     */
    public long requireVertexId(Parameter parameter) {
        long id;
        String description;
        if (graph.textIds().isPresent()) {
            String text = parameter.getKind() == Parameter.Kind.INTEGER
                    ? Long.toString(parameter.asLong())
                    : parameter.asString();
            id = graph.textIds().get().numberId(text).number();
            description = '"' + text + '"';
        } else {
            id = parameter.asLongIn(0, Long.MAX_VALUE);
            description = Long.toString(id);
        }
        requiredVertices.add(new ModelDefinition.RequiredVertex(id, description, parameter));
        return id;
    }

    /** Calls {@link #requireCorrectedRule(String, int)} for a {@code rule} that was corrected after release 0.1.0. */
    public boolean requireCorrectedRule(String rule) {
        return requireCorrectedRule(rule, ScenarioHistory.FIRST_VERSION);
    }

    /**
     * Declares that the scenario depends on a {@code rule} that was wrong up to {@code lastAffectedVersion} of {@link
     * ScenarioHistory}.
     *
     * @return false if an affected release stored the run. The model is then never executed, and must declare what it
     *     did then, so that the stored results can be read.
     */
    public boolean requireCorrectedRule(String rule, int lastAffectedVersion) {
        boolean isCorrected = isSubmittedAfter(lastAffectedVersion);
        if (!isCorrected) {
            correctedRules.add(rule);
        }
        return isCorrected;
    }

    /**
     * Returns whether the run was submitted to a release after {@code version} of {@link ScenarioHistory}. A validation
     * that is newer than that version must apply only then, so that stored runs continue.
     */
    public boolean isSubmittedAfter(int version) {
        return parameters.getHistory().version() > version;
    }

    public Field addField(String name, FieldType type) {
        return registerDeclaration("field", name, fields, index -> new Field(index, name, type, List.of()));
    }

    /** Declares an {@code INT64} field of vertex ids, which is exported like a {@link Column#ofVertexId}. */
    public Field addVertexIdField(String name) {
        return registerDeclaration(
                "field", name, fields, index -> new Field(index, name, FieldType.INT64, List.of(), true));
    }

    /** Declares the fields {@code name_0} to {@code name_N}, where N is {@code length - 1}. */
    public ArrayField addArrayField(String name, FieldType type, int length) {
        if (length < 1 || length > ArrayField.MAX_LENGTH) {
            throw new InvalidInputException("Array field '" + name + "' requires a length in 1.."
                    + ArrayField.MAX_LENGTH + ", found " + length);
        }
        return new ArrayField(
                name,
                IntStream.range(0, length)
                        .mapToObj(index -> addField(name + "_" + index, type))
                        .toList());
    }

    /** Declares a field that holds the index of one of 1 to 65,536 labels and is exported as that label. */
    public Field addEnumField(String name, List<String> labels) {
        if (labels.isEmpty() || labels.size() > 1 << 16) {
            throw new InvalidInputException("Field '" + name + "' requires 1..65536 labels, found " + labels.size());
        }
        FieldType type = labels.size() <= 1 << 8 ? FieldType.UINT8 : FieldType.UINT16;
        return registerDeclaration("field", name, fields, index -> new Field(index, name, type, List.copyOf(labels)));
    }

    /** Declares a timer together with the field {@code name} that holds its due tick. */
    public Timer addTimer(String name) {
        int fieldIndex = addField(name, FieldType.INT32).index();
        return registerDeclaration("timer", name, timers, index -> new Timer(index, name, fieldIndex));
    }

    /** Declares a timer outside the digest and the export, for due ticks that follow from parameters or fields. */
    public Timer addDerivedTimer(String name) {
        return registerDeclaration("timer", name, timers, index -> new Timer(index, name, -1));
    }

    /** Starts the declaration of a signal type whose payload has {@code payloadBytes}, possibly 0. */
    public SignalType.Builder addSignalType(String name, int payloadBytes) {
        return new SignalType.Builder(this, name, payloadBytes);
    }

    /** Declares a counter that restarts at 0 in every tick. */
    public Counter addCounter(String name) {
        return registerDeclaration("counter", name, counters, index -> new Counter(index, name, false));
    }

    /** Declares a counter that carries its value forward. */
    public Counter addGauge(String name) {
        return registerDeclaration("counter", name, counters, index -> new Counter(index, name, true));
    }

    public Aggregate addAggregate(String name, Reduction reduction) {
        return registerDeclaration("aggregate", name, aggregates, index -> new Aggregate(index, name, reduction));
    }

    public Trigger addTrigger(String name, TriggerRule rule) {
        Threshold threshold = rule.threshold();
        if (threshold != null
                && threshold.delayTicks() > 0
                && threshold.maxActivations() > 1
                && threshold.offLevel() > threshold.onLevel()) {
            requireCorrectedRule("the renewal of a threshold with a delay");
        }
        return registerDeclaration("trigger", name, triggers, index -> new Trigger(index, name, rule));
    }

    public Sample addSample(String name, long count, Predicate<VertexView> predicate) {
        return registerSample(name, count, predicate, deriveKey(seed, "sample:" + name), List.of());
    }

    /**
     * Declares a sample whose ranks a fork with another seed keeps. See {@link #addPersistentStream(String, int)} for
     * {@code firstTick}.
     */
    public Sample addPersistentSample(String name, long count, Predicate<VertexView> predicate, int firstTick) {
        return registerSample(name, count, predicate, derivePersistentKey("sample:" + name, firstTick), List.of());
    }

    /** Declares a sample ranked by {@code order}. Samples with the same order and predicate are nested. */
    public Sample addSample(String name, long count, Predicate<VertexView> predicate, RandomStream order) {
        return addSample(name, count, predicate, order, List.of());
    }

    /** Declares a sample of the vertices that are in none of the samples {@code excluded}. */
    public Sample addSample(
            String name, long count, Predicate<VertexView> predicate, RandomStream order, List<Sample> excluded) {
        return registerSample(name, count, predicate, order.key(), List.copyOf(excluded));
    }

    private Sample registerSample(
            String name, long count, Predicate<VertexView> predicate, long key, List<Sample> excluded) {
        if (count < 0) {
            throw new InvalidInputException("Sample '" + name + "' requires count >= 0, found " + count);
        }
        return registerDeclaration(
                "sample", name, samples, index -> new Sample(index, name, count, predicate, key, excluded));
    }

    /** Declares groups of vertices, to find an empty one with {@link Vertex#findEmptyGroup}. */
    public Census addCensus(String name, int groupCount, BiConsumer<VertexView, IntConsumer> classifier) {
        if (groupCount < 1) {
            throw new InvalidInputException("Census '" + name + "' requires groupCount >= 1, found " + groupCount);
        }
        return registerDeclaration("census", name, censuses, index -> new Census(index, name, groupCount, classifier));
    }

    public GroupTrigger addGroupTrigger(String name, GroupThreshold threshold) {
        return registerDeclaration(
                "group trigger", name, groupTriggers, index -> new GroupTrigger(index, name, threshold));
    }

    public Selection addSelection(String name, Trigger trigger, Quota quota, ToIntFunction<VertexState> classifier) {
        long key = deriveKey(seed, "selection:" + name);
        return registerDeclaration(
                "selection", name, selections, index -> new Selection(index, name, trigger, quota, classifier, key));
    }

    /**
     * Declares a selection with its own quota in each of {@code strata}, which must not be empty. The class of a vertex is
     * {@code stratum * classCount} plus its class in the stratum. It also selects in tick 0, before which all fields are 0.
     * Selections with the same {@code order} give a vertex the same {@link Selection#computeStratumRank}.
     */
    public Selection addStratifiedSelection(
            String name,
            Trigger trigger,
            List<Quota> strata,
            ToIntFunction<VertexState> classifier,
            RandomStream order) {
        Quota first = strata.getFirst();
        var quota = new Quota(0, first.periodTicks(), first.classCount(), first.weights());
        return registerDeclaration(
                "selection",
                name,
                selections,
                index -> new Selection(index, name, trigger, quota, classifier, order.key(), strata));
    }

    /**
     * Declares the random values of one purpose. Use a separate stream for each decision. A fork with another seed has
     * other values, so a property of a vertex needs {@link #addPersistentStream(String)}.
     */
    public RandomStream addRandomStream(String name) {
        return registerStream(name, deriveKey(seed, "stream:" + name));
    }

    /** Declares random values that a fork with another seed keeps, for a property that is drawn once per vertex. */
    public RandomStream addPersistentStream(String name) {
        return addPersistentStream(name, 0);
    }

    /**
     * Declares random values that have no effect before {@code firstTick}. They follow the seed under which that tick
     * runs: a fork of an earlier tick draws them with its own seed, and any other fork keeps them.
     */
    public RandomStream addPersistentStream(String name, int firstTick) {
        return registerStream(name, derivePersistentKey("stream:" + name, firstTick));
    }

    private RandomStream registerStream(String name, long key) {
        return registerDeclaration("random stream", name, randomStreams, index -> new RandomStream(index, name, key));
    }

    /** Declares an output table. {@code name} becomes a file name: up to 100 letters, digits, '_' and '-'. With an empty {@code idColumnName}, the file omits the emitting vertex. */
    public RowTable addRowTable(String name, String idColumnName, List<Column> columns) {
        checkTable(name, Stream.concat(Stream.of(idColumnName), columns.stream().map(Column::name)));
        return registerDeclaration(
                "table", name, rowTables, index -> new RowTable(index, name, idColumnName, List.copyOf(columns)));
    }

    /**
     * Declares the table {@code transitions}, from which the table {@code rt} is derived. A row has the index in
     * {@code states} of the state that the vertex enters, and the id of its infector or -1.
     */
    public RowTable addTransitionList(List<String> states, CaseDefinition cases) {
        List<Column> columns = List.of(Column.ofCategory("exit_state", states), Column.ofVertexId("contact_pid"));
        return registerDeclaration(
                "table", "transitions", rowTables, index -> new RowTable(index, "transitions", "pid", columns, cases));
    }

    /** Declares grouped counters as an output table; see {@link #addRowTable} for {@code name}. */
    public CounterTable addCounterTable(String name, List<VertexAttribute> groupBy, List<Counter> groupedCounters) {
        return addCounterTable(
                name,
                groupBy.stream().map(GroupColumn::ofAttribute).toList(),
                groupedCounters,
                CounterTable.Period.EVERY_TICK);
    }

    /** Declares counters that are grouped by computed columns, or summed over periods. */
    public CounterTable addCounterTable(
            String name, List<GroupColumn> columns, List<Counter> groupedCounters, CounterTable.Period period) {
        List<VertexAttribute> groupBy =
                columns.stream().map(GroupColumn::attribute).toList();
        // The stored rows of a run up to scenario version 3 ignore the functions if all columns are named by
        // attributes.
        boolean hasOnlyAttributes = columns.stream()
                .allMatch(column -> isSubmittedAfter(ScenarioHistory.THIRD_VERSION)
                        ? column.isGraphAttribute()
                        : column.attribute().index() >= 0);
        List<ToLongFunction<VertexState>> functions = hasOnlyAttributes
                ? List.of()
                : columns.stream()
                        .map(column -> isSubmittedAfter(ScenarioHistory.THIRD_VERSION)
                                ? column.getCheckedFunction()
                                : column.function())
                        .toList();
        checkTable(
                name,
                Stream.concat(
                        groupBy.stream().map(Attribute::name),
                        Stream.concat(
                                groupedCounters.stream().map(Counter::name),
                                Stream.of("tick_count").filter(_ -> period.tickCount() > 1))));
        for (VertexAttribute attribute : groupBy) {
            if (attribute.type() == ValueType.REAL) {
                throw new InvalidInputException(
                        "Table '" + name + "' cannot group by the real attribute '" + attribute.name() + "'");
            }
        }
        return registerDeclaration(
                "table",
                name,
                counterTables,
                index -> new CounterTable(index, name, groupBy, List.copyOf(groupedCounters), functions, period));
    }

    /** Appends the column {@code date} to {@code ticks.csv} and to every output table; null for none. */
    public void setCalendar(@Nullable TickCalendar newCalendar) {
        calendar = newCalendar;
    }

    SignalType registerSignalType(String name, IntFunction<SignalType> factory) {
        return registerDeclaration("signal type", name, signalTypes, factory);
    }

    /**
     * Describes the model's traffic for the estimate of a run's disk; it changes no result. By default, a tenth of the
     * vertices are assumed to send the largest payload in every tick.
     *
     * @param bytesPerEdge the fraction of the vertices that send in a tick, times one more than their {@code payloadBytes}
     * @param tickCount how many such ticks it takes until the model is idle, or {@link Integer#MAX_VALUE}
     */
    public void setExpectedTraffic(double bytesPerEdge, int tickCount) {
        if (!(bytesPerEdge >= 0) || tickCount < 1) {
            throw new InvalidInputException(
                    "The expected traffic requires bytesPerEdge >= 0 and tickCount >= 1, found bytesPerEdge="
                            + bytesPerEdge + " and tickCount=" + tickCount);
        }
        expectedTraffic = new ModelDefinition.Traffic(bytesPerEdge, tickCount);
    }

    /** No edge carries more than one signal of each type. */
    private ModelDefinition.Traffic resolveExpectedTraffic() {
        IntSummaryStatistics sizes =
                signalTypes.stream().mapToInt(type -> 1 + type.payloadBytes()).summaryStatistics();
        return expectedTraffic == null
                ? new ModelDefinition.Traffic(DEFAULT_SENDING_FRACTION * Math.max(0, sizes.getMax()), Integer.MAX_VALUE)
                : new ModelDefinition.Traffic(
                        Math.min(expectedTraffic.bytesPerEdge(), (double) sizes.getSum()), expectedTraffic.tickCount());
    }

    ModelDefinition buildDefinition(VertexProgram program) {
        if (calendar != null && (tableColumnNames.contains("date") || declaredNames.contains("counter 'date'"))) {
            throw new InvalidInputException("With a start date, no counter or output column can be named 'date'");
        }
        if (declaredNames.contains("table 'rt'")
                && rowTables.stream().anyMatch(table -> table.cases() != null)
                && isSubmittedAfter(ScenarioHistory.SECOND_VERSION)) {
            throw new InvalidInputException(
                    "The table name 'rt' is reserved for the table that is derived from the transition list");
        }
        return new ModelDefinition(
                program,
                List.copyOf(fields),
                List.copyOf(timers),
                List.copyOf(signalTypes),
                List.copyOf(counters),
                List.copyOf(aggregates),
                List.copyOf(triggers),
                List.copyOf(groupTriggers),
                List.copyOf(samples),
                List.copyOf(censuses),
                List.copyOf(selections),
                List.copyOf(randomStreams),
                List.copyOf(rowTables),
                List.copyOf(counterTables),
                calendar,
                List.copyOf(correctedRules),
                List.copyOf(requiredVertices),
                parameters.getHistory().version(),
                ScenarioHistory.findFirstJarVersion(parameters),
                resolveExpectedTraffic());
    }

    private <T> T registerDeclaration(String kind, String name, List<T> declarations, IntFunction<T> factory) {
        String qualifiedName = kind + " '" + name + "'";
        if (name.isEmpty() || !declaredNames.add(qualifiedName)) {
            throw new InvalidInputException(
                    "Cannot declare " + qualifiedName + ": the name is empty, reserved or already declared");
        }
        T declaration = factory.apply(declarations.size());
        declarations.add(declaration);
        return declaration;
    }

    private long derivePersistentKey(String purpose, int firstTick) {
        long firstSeed = parameters.getHistory().ancestors().stream()
                .filter(ancestor -> firstTick <= ancestor.lastTick())
                .mapToLong(ancestor -> ancestor.seed().orElse(seed))
                .findFirst()
                .orElse(seed);
        if (firstSeed != seed) {
            requireCorrectedRule(
                    "the values drawn once per vertex in a fork with another seed", ScenarioHistory.SECOND_VERSION);
        }
        return deriveKey(firstSeed, purpose);
    }

    private static long deriveKey(long seed, String purpose) {
        long key = Hashing.mix64(seed + Hashing.GAMMA);
        for (int index = 0; index < purpose.length(); index++) {
            key = RandomStream.drawWithKey(key, purpose.charAt(index) + 1L);
        }
        return key;
    }

    private void checkTable(String name, Stream<String> columnNames) {
        if (!name.matches("[A-Za-z0-9_][A-Za-z0-9_-]{0,99}") || name.matches("state-[0-9]+")) {
            throw new InvalidInputException("Table name '" + name
                    + "' must have 1..100 letters, digits, '_' or '-' and differ from state-TICK");
        }
        var distinctNames = new HashSet<>(Set.of("tick"));
        columnNames.forEach(columnName -> {
            tableColumnNames.add(columnName);
            if (!distinctNames.add(columnName)) {
                throw new InvalidInputException("Table '" + name + "' has two columns named '" + columnName + "'");
            }
        });
    }
}
