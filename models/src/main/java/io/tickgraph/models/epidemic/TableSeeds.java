package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Quota;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Selection;
import io.tickgraph.api.TriggerRule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Declares the seeds of a {@link SeedTable}, with a stratified selection for each kind of row. All selections rank the people
 * alike. The count of a row includes those of the earlier kinds in its tick and stratum, whose seeds take precedence.
 */
final class TableSeeds {
    private static final String NAME = "seeds_file";
    private static final int MAX_KIND_COUNT = 32;

    private final Configuration configuration;
    private final ModelBuilder builder;
    private final SeedTable table;
    private final RandomStream order;
    private final Map<SeedTable.Cell, Long> totalsByCell = new HashMap<>();
    private final List<Seeding.Seed> seeds = new ArrayList<>();

    private TableSeeds(Configuration configuration, SeedTable table) {
        this.configuration = configuration;
        this.table = table;
        builder = configuration.builder();
        order = builder.addRandomStream(NAME);
    }

    /** Returns the seeds in order of precedence. */
    static List<Seeding.Seed> declareSeeds(Configuration configuration, SeedTable table) {
        checkLimits(table);
        Stage stage = configuration.stage();
        if (stage.parent() != null) {
            table.checkSharedRows(stage.parent().seedTable(), stage.firstTick() - 1);
        }
        List<List<Long>> strata =
                table.streamRows(Integer.MAX_VALUE).map(SeedTable.Row::stratum).toList();
        configuration
                .declarations()
                .addCheck(StratumChecks.declareCheck(configuration.builder(), NAME, table.columns(), strata));
        var declarer = new TableSeeds(configuration, table);
        table.rowsByKind().forEach(declarer::declareKind);
        return declarer.seeds;
    }

    private static void checkLimits(SeedTable table) {
        long combinationCount = table.streamRows(Integer.MAX_VALUE)
                .map(row -> List.of(row.kind(), row.stratum()))
                .distinct()
                .count();
        if (table.rowsByKind().size() > MAX_KIND_COUNT || combinationCount > Selection.MAX_TOTAL_CLASS_COUNT) {
            throw table.columns()
                    .source()
                    .createError("expected at most " + MAX_KIND_COUNT + " combinations of state and variant, and "
                            + Selection.MAX_TOTAL_CLASS_COUNT + " of those with a stratum, found "
                            + table.rowsByKind().size() + " and " + combinationCount
                            + ". Those of tick 0 count separately.");
        }
    }

    /** {@code rows} have one kind. */
    static SeedEffect createEffect(Stage stage, List<SeedTable.Row> rows) {
        SeedTable.Kind kind = rows.getFirst().kind();
        BitSet from = Cases.findSusceptibleStates(stage.disease());
        from.set(stage.disease().initialState());
        from.andNot(Demography.parseDeadStates(stage));
        return new SeedEffect(
                from, kind.state(), kind.variant(), summarizeTicks(rows).getMin(), !kind.isInitial());
    }

    private static IntSummaryStatistics summarizeTicks(List<SeedTable.Row> rows) {
        return rows.stream().mapToInt(SeedTable.Row::tick).summaryStatistics();
    }

    private void declareKind(SeedTable.Kind kind, List<SeedTable.Row> rows) {
        var countsByStratum = new LinkedHashMap<List<Long>, NavigableMap<Integer, Long>>();
        for (SeedTable.Row row : rows) {
            long total = totalsByCell.merge(row.getCell(), row.count(), Long::sum);
            NavigableMap<Integer, Long> counts = countsByStratum.computeIfAbsent(row.stratum(), _ -> new TreeMap<>());
            counts.put(row.tick(), Math.min(total, Quota.MAX_COUNT));
            counts.putIfAbsent(row.tick() + 1, 0L);
        }
        SeedEffect effect = createEffect(configuration.stage(), rows);
        TriggerRule ticks = TriggerRule.ALWAYS.withTicks(
                effect.firstTick(), summarizeTicks(rows).getMax());
        String name = NAME + "." + seeds.size();
        Selection selection = builder.addStratifiedSelection(
                name,
                builder.addTrigger(name, ticks),
                countsByStratum.values().stream()
                        .map(counts -> new Quota(0, 1, 1, List.of(), counts))
                        .toList(),
                createClassifier(kind.isInitial(), effect.from(), List.copyOf(countsByStratum.keySet())),
                order);
        seeds.add(effect.createSeed(configuration, ticks, person -> person.isSelected(selection)));
    }

    /** Before tick 0 all fields are 0, and everyone is a candidate. */
    private StratifiedEligibility createClassifier(boolean isInitial, BitSet from, List<List<Long>> strata) {
        var eligibility = new Eligibility(
                configuration.fields().state(),
                isInitial
                        ? new long[configuration.stage().disease().states().size()]
                        : Eligibility.tabulateStates(configuration.stage(), from),
                List.of(),
                null,
                List.of(),
                new Members(PersonFilter.EVERYONE, 1, null));
        List<StratumColumn> columns = table.columns().columns().stream()
                .map(column ->
                        isInitial ? column.withInitialAge(builder.getGraph().vertexAttributes()) : column)
                .toList();
        return new StratifiedEligibility(eligibility, 1, new StratumIndex(columns, strata));
    }
}
