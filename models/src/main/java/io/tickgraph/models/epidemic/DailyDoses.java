package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.Quota;
import io.tickgraph.api.Selection;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexState;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** A vaccination with {@code doses_per_day}. */
record DailyDoses(Activity activity, Dose dose, Selection selection) implements Vaccination {
    private static final String CAPACITY_KEY = "doses_per_day";

    private record Classifier(Dose dose, Members members, PersonFilter[] priorities)
            implements ToIntFunction<VertexState> {
        @Override
        public int applyAsInt(VertexState person) {
            if (dose.isEligible(person, (int) person.getLong(dose.fields().state()))) {
                for (int index = 0; index < priorities.length; index++) {
                    if (priorities[index].test(person)) {
                        return members.test(person) ? index : Selection.NO_CLASS;
                    }
                }
            }
            return Selection.NO_CLASS;
        }
    }

    static boolean isUsedBy(Parameter table) {
        return table.get(CAPACITY_KEY).isPresent();
    }

    static DailyDoses declareDoses(Configuration configuration, InterventionEntry entry, Dose dose, Members members) {
        Stream.of("count", "rollout", "probability")
                .forEach(key -> Parameters.requireExclusiveKey(entry.table(), CAPACITY_KEY, key));
        entry.checkNotRegional(CAPACITY_KEY);
        Parameter priority = entry.table().get("priority");
        PersonFilter[] priorities = Parameters.getElements(priority).stream()
                .map(filter -> PersonFilter.parseFilter(filter, entry.stage().attributes()))
                .toArray(PersonFilter[]::new);
        if (priorities.length > Quota.MAX_CLASS_COUNT) {
            throw priority.createError(
                    "expected at most " + Quota.MAX_CLASS_COUNT + " filters, found " + priorities.length);
        }
        return new DailyDoses(
                Activity.declareActivity(configuration, entry, TriggerRule.Wake.NEVER),
                dose,
                entry.declareSelection(
                        configuration,
                        CAPACITY_KEY,
                        priorities.length,
                        List.of(),
                        new Classifier(dose, members, priorities)));
    }

    @Override
    public long vaccinatePerson(Vertex person, int state, long change) {
        // An earlier campaign may have vaccinated the person in this tick, after the selection.
        return person.isSelected(selection) && activity.isActiveFor(person) && !dose.isGivenByOtherCampaign(person)
                ? dose.giveDose(person, change)
                : change;
    }
}
