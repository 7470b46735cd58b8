package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.Quota;
import io.tickgraph.api.Selection;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.VertexBlock;
import java.util.List;
import java.util.stream.Stream;

/** A vaccination with {@code doses_per_day}. */
record DailyDoses(Activity activity, Dose dose, Selection selection) implements Vaccination {
    private static final String CAPACITY_KEY = "doses_per_day";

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
                new DailyCapacity(configuration, entry, CAPACITY_KEY, priorities.length, List.of())
                        .declareSelection(new Eligibility(
                                dose.fields().state(),
                                Eligibility.tabulateStates(entry.stage(), dose.from()),
                                dose.listExclusions(),
                                null,
                                List.of(priorities),
                                members)));
    }

    @Override
    public long[] flagRecipients(VertexBlock block, long[] states, long[] changes) {
        long[] flags = activity.flagSelected(block, selection);
        // An earlier campaign may have vaccinated the person in this tick, after the selection.
        Eligibility.Exclusion sharedVaccine = dose.sharedVaccine();
        return sharedVaccine == null
                ? flags
                : Columns.retainFlags(block, person -> !sharedVaccine.excludesPerson(person), flags);
    }
}
