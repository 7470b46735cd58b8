package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Quota;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Selection;
import io.tickgraph.api.Timer;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.bulk.BulkBlock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All {@code testing} interventions.
 *
 * @param resultTick the tick of the pending positive result, or 0
 * @param diagnosed 1 from a positive test until the person is in a state with one of {@code susceptibleFlags}
 */
record Testing(
        Campaign[] campaigns,
        long[] susceptibleFlags,
        Timer resultTick,
        Field diagnosed,
        Counting counting,
        @Nullable Counter tests) {
    private static final String CAPACITY_KEY = "tests_per_day";

    /** {@code positiveLimits} has {@link Columns#computeDrawLimit} of the probability of a positive result, by state. */
    record Campaign(
            Activity activity, Selection selection, long[] positiveLimits, RandomStream stream, int delayTicks) {}

    /** Returns whether the stage or an ancestor tests, since results arrive even if a fork removes the intervention. */
    static boolean isUsedIn(Stage stage) {
        return stage.computeInherited(
                Testing.class,
                false,
                (ancestor, wasUsed) -> wasUsed
                        || !InterventionEntry.listEntries(ancestor, "testing").isEmpty());
    }

    /** Returns null without testing. For an ancestor, it declares only the fields. */
    static @Nullable Testing declareTesting(Configuration configuration) {
        Stage stage = configuration.stage();
        if (!isUsedIn(stage)) {
            return null;
        }
        Timer resultTick = configuration.declarations().declareTimer("result_tick");
        Field diagnosed = configuration.declarations().declareField("diagnosed", FieldType.UINT8);

        Campaign[] campaigns = InterventionEntry.listEntries(stage, "testing").stream()
                .filter(_ -> !configuration.isAncestor())
                .map(entry -> declareCampaign(configuration, entry, resultTick, diagnosed))
                .toArray(Campaign[]::new);
        return new Testing(
                campaigns,
                Columns.tabulateFlags(
                        stage.disease().states().size(), Cases.findSusceptibleStates(stage.disease())::get),
                resultTick,
                diagnosed,
                configuration.counting(),
                configuration.counting().findCounter("tests"));
    }

    private static BitSet parsePositiveStates(InterventionEntry entry) {
        Parameter states = entry.table().get("states");
        Disease disease = entry.stage().disease();
        return states.isPresent() ? Parameters.parseNames(states, disease.states()) : Cases.findInfectedStates(disease);
    }

    private static Campaign declareCampaign(
            Configuration configuration, InterventionEntry entry, Timer resultTick, Field diagnosed) {
        entry.checkNotRegional(CAPACITY_KEY);
        Parameter table = entry.table();
        List<String> states = entry.stage().disease().states();
        Parameter weightTable = table.get("weights");
        double[] weights = Parameters.parseByName(weightTable, states, Parameters::parseMultiplier, 0);
        Demography.parseDeadStates(entry.stage()).stream().forEach(state -> weights[state] = 0);
        List<Double> classWeights = Arrays.stream(weights)
                .filter(weight -> weight > 0)
                .boxed()
                .distinct()
                .toList();
        if (classWeights.isEmpty() || classWeights.size() > Quota.MAX_CLASS_COUNT) {
            throw weightTable.createError("expected 1.." + Quota.MAX_CLASS_COUNT + " distinct positive weights, found "
                    + classWeights.size());
        }
        long[] classes = Arrays.stream(weights).mapToLong(classWeights::indexOf).toArray();
        BitSet positiveStates = parsePositiveStates(entry);
        double sensitivity = table.get("sensitivity").asDoubleIn(0, 1, 1);
        double falsePositiveProbability = 1 - table.get("specificity").asDoubleIn(0, 1, 1);
        var members = Members.declareMembers(configuration, entry);
        Field stateField = configuration.fields().state();
        return new Campaign(
                Activity.declareActivity(configuration, entry, TriggerRule.Wake.NEVER),
                new DailyCapacity(configuration, entry, CAPACITY_KEY, classWeights.size(), classWeights)
                        .declareSelection(new Eligibility(
                                stateField,
                                classes,
                                List.of(new Eligibility.Exclusion(diagnosed, 1)),
                                resultTick,
                                List.of(),
                                members)),
                IntStream.range(0, states.size())
                        .mapToDouble(state -> positiveStates.get(state) ? sensitivity : falsePositiveProbability)
                        .mapToLong(Columns::computeDrawLimit)
                        .toArray(),
                entry.declareStream(configuration, "result"),
                table.get("delay").asIntIn(0, Integer.MAX_VALUE, 0));
    }

    /** Sets the {@code conditions} of the rows for which {@link #testPeople} may have an effect. */
    void flagAffected(VertexBlock block, long[] conditions) {
        Columns.addConditions(block, block.readTimers(resultTick), conditions);
        Columns.addConditions(block, block.readLongs(diagnosed), conditions);
        for (Campaign campaign : campaigns) {
            Columns.addConditions(block, BulkBlock.of(block).flagSelected(campaign.selection), conditions);
        }
    }

    /** Tests the selected rows, in their {@code states} after this tick. Returns 1 where a positive result arrives, and otherwise 0. */
    long[] testPeople(VertexBlock block, long[] states) {
        int tick = block.getTick();
        long[] results =
                tick == 0 ? block.createColumn() : Columns.flagEqual(block, block.readTimers(resultTick), tick);
        VertexBlock informed = block.selectRows(results);
        informed.writeTimers(resultTick, informed.createColumn());
        long[] negatives = Columns.createConstant(block, 1);
        for (Campaign campaign : campaigns) {
            long[] flags = campaign.activity.flagSelected(block, campaign.selection);
            counting.countEvents(block.selectRows(flags), tests);
            Columns.retainFlags(block, negatives, flags);
            VertexBlock positive =
                    block.selectRows(Columns.retainFlags(block, drawPositives(block, campaign, states), flags));
            boolean isImmediate = campaign.delayTicks == 0;
            positive.scatterColumn(positive.createColumn(), negatives);
            positive.scatterColumn(Columns.createConstant(positive, isImmediate ? 1 : 0), results);
            positive.writeTimers(
                    resultTick,
                    Columns.createConstant(
                            positive, isImmediate ? 0 : PersonFields.addTicks(tick, campaign.delayTicks)));
            Columns.writeConstant(positive, diagnosed, 1);
        }
        long[] recovered = Columns.lookUp(block, susceptibleFlags, states);
        Columns.writeConstant(
                block.selectRows(Columns.retainFlags(block, block.readLongs(diagnosed), recovered)), diagnosed, 0);
        return results;
    }

    private static long[] drawPositives(VertexBlock block, Campaign campaign, long[] states) {
        long[] draws = block.drawLongs(campaign.stream);
        long[] limits = Columns.lookUp(block, campaign.positiveLimits, states);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            draws[row] = ((draws[row] >>> Columns.UNUSED_DRAW_BITS) - limits[row]) >>> (Long.SIZE - 1);
        }
        return draws;
    }
}
