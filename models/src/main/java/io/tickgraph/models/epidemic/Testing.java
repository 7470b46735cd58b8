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
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All {@code testing} interventions.
 *
 * @param resultTick the tick of the pending positive result, or 0
 * @param diagnosed 1 from a positive test until the person is in one of {@code susceptibleStates}
 */
record Testing(
        Campaign[] campaigns,
        BitSet susceptibleStates,
        Timer resultTick,
        Field diagnosed,
        Counting counting,
        @Nullable Counter tests) {
    private static final String CAPACITY_KEY = "tests_per_day";

    /** {@code positiveProbabilities} is indexed by state. */
    record Campaign(
            Activity activity,
            Selection selection,
            double[] positiveProbabilities,
            RandomStream stream,
            int delayTicks) {}

    /** Returns whether the stage or an ancestor tests, since results arrive even if a fork removes the intervention. */
    static boolean isUsedIn(Stage stage) {
        return stage.listLineage().stream()
                .anyMatch(ancestor ->
                        !InterventionEntry.listEntries(ancestor, "testing").isEmpty());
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
                Cases.findSusceptibleStates(stage.disease()),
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
        int[] classes = Arrays.stream(weights).mapToInt(classWeights::indexOf).toArray();
        BitSet positiveStates = parsePositiveStates(entry);
        double sensitivity = table.get("sensitivity").asDoubleIn(0, 1, 1);
        double falsePositiveProbability = 1 - table.get("specificity").asDoubleIn(0, 1, 1);
        var members = Members.declareMembers(configuration, entry);
        Field stateField = configuration.fields().state();
        return new Campaign(
                Activity.declareActivity(configuration, entry, TriggerRule.Wake.NEVER),
                entry.declareSelection(
                        configuration,
                        CAPACITY_KEY,
                        classWeights.size(),
                        classWeights,
                        person -> person.getLong(diagnosed) == 0
                                        && person.getTimer(resultTick) == 0
                                        && members.test(person)
                                ? classes[(int) person.getLong(stateField)]
                                : Selection.NO_CLASS),
                IntStream.range(0, states.size())
                        .mapToDouble(state -> positiveStates.get(state) ? sensitivity : falsePositiveProbability)
                        .toArray(),
                entry.declareStream(configuration, "result"),
                table.get("delay").asIntIn(0, Integer.MAX_VALUE, 0));
    }

    /** Sets the {@code conditions} of the rows for which {@link #testPerson} may have an effect. */
    void flagAffected(VertexBlock block, long[] conditions) {
        Columns.addConditions(block, block.readTimers(resultTick), conditions);
        Columns.addConditions(block, block.readLongs(diagnosed), conditions);
        for (Campaign campaign : campaigns) {
            for (int row = 0; row < block.getRowCount(); row++) {
                conditions[row] |= block.getVertex(row).isSelected(campaign.selection) ? 1 : 0;
            }
        }
    }

    /** Tests {@code person} if selected, in the {@code state} after this tick. Returns whether a positive result arrives. */
    boolean testPerson(Vertex person, int state) {
        int tick = person.getTick();
        boolean hasResult = tick > 0 && person.getTimer(resultTick) == tick;
        if (hasResult) {
            person.setTimer(resultTick, 0);
        }
        boolean isPositive = false;
        for (Campaign campaign : campaigns) {
            if (person.isSelected(campaign.selection) && campaign.activity.isActiveFor(person)) {
                counting.countEvent(person, tests);
                if (!isPositive && person.drawDouble(campaign.stream) < campaign.positiveProbabilities[state]) {
                    isPositive = true;
                    hasResult = campaign.delayTicks == 0;
                    person.setTimer(resultTick, hasResult ? 0 : PersonFields.addTicks(tick, campaign.delayTicks));
                    person.setLong(diagnosed, 1);
                }
            }
        }
        if (susceptibleStates.get(state) && person.getLong(diagnosed) != 0) {
            person.setLong(diagnosed, 0);
        }
        return hasResult;
    }
}
