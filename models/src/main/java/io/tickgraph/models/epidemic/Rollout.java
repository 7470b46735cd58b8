package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Sample;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import org.jspecify.annotations.Nullable;

/**
 * A vaccination that is offered to every eligible member in each active tick.
 *
 * @param recipients the members for whom a dose exists; null if all
 */
record Rollout(
        Activity activity,
        Dose dose,
        Eligibility.Exclusion[] exclusions,
        Members members,
        @Nullable Sample recipients,
        Timing timing)
        implements Vaccination {
    /** Spreads the doses over the active ticks. */
    record Timing(int startTick, int rolloutTicks, long rolloutKey, double probability, RandomStream uptakeStream) {
        int computeEarliestTick(Vertex person) {
            double quantile = RandomStream.toUnitInterval(RandomStream.drawWithKey(rolloutKey, person.getId()));
            return PersonFields.addTicks(startTick, (int) (quantile * rolloutTicks));
        }
    }

    static Rollout declareRollout(Configuration configuration, InterventionEntry entry, Dose dose, Members members) {
        Parameter table = entry.table();
        if (table.get("rollout").isPresent() && table.get("threshold").isPresent()) {
            throw table.get("rollout")
                    .createError("'rollout' counts from 'start'; with 'threshold', set 'probability' instead");
        }
        var timing = new Timing(
                Vaccination.findStartTick(entry),
                table.get("rollout").asIntIn(1, Integer.MAX_VALUE, 1),
                entry.declarePersistentStream(configuration, "rollout").computeTickKey(0, 0),
                table.get("probability").asDoubleIn(0, 1, 1),
                entry.declareStream(configuration, "uptake"));
        if (timing.rolloutTicks > 1 && timing.startTick > entry.parseTicks().firstTick()) {
            configuration.builder().requireCorrectedRule("the 'rollout' of a vaccination that a fork adds");
        }
        Parameter count = table.get("count");
        if (count.isPresent() && entry.stage().model().get("demography").isPresent()) {
            throw count.createError(
                    "'count' chooses its people once, but with demography they age and die; use 'doses_per_day'");
        }
        return new Rollout(
                Activity.declareActivity(configuration, entry, TriggerRule.Wake.WHILE_ACTIVE),
                dose,
                dose.listExclusions().toArray(Eligibility.Exclusion[]::new),
                members,
                count.isPresent()
                        ? configuration
                                .builder()
                                .addPersistentSample(
                                        "interventions." + entry.index(),
                                        count.asLongIn(0, Long.MAX_VALUE),
                                        members,
                                        entry.findFirstUseTick(configuration, "count"))
                        : null,
                timing);
    }

    @Override
    public long[] flagRecipients(VertexBlock block, long[] states, long[] changes) {
        long[] flags = Columns.allocate(block);
        for (int row = 0; row < block.getRowCount(); row++) {
            flags[row] = isDue(block.getVertex(row), (int) states[row], changes[row]) ? 1 : 0;
        }
        return flags;
    }

    private boolean isDue(Vertex person, int state, long change) {
        return person.getTick() >= timing.computeEarliestTick(person)
                && person.drawDouble(timing.uptakeStream) < timing.probability
                && isCandidate(person, change == StateChange.NONE ? state : StateChange.getState(change), change)
                && activity.isActiveFor(person);
    }

    @Override
    public int findNextWakeTick(Vertex person) {
        return activity.isTriggered(person)
                        && isCandidate(person, person.getInt(dose.fields().state()), StateChange.NONE)
                ? DrawLookahead.findSuccessTick(
                        person, timing.uptakeStream, timing.probability, timing.computeEarliestTick(person))
                : Integer.MAX_VALUE;
    }

    private boolean isCandidate(Vertex person, int state, long change) {
        return dose.hasEffect(person, change)
                && dose.from().get(state)
                && !isExcluded(person)
                && (recipients == null ? members.test(person) : person.isInSample(recipients));
    }

    private boolean isExcluded(Vertex person) {
        for (Eligibility.Exclusion exclusion : exclusions) {
            if (exclusion.excludesPerson(person)) {
                return true;
            }
        }
        return false;
    }
}
