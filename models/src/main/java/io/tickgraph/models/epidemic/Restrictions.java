package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The closures and the isolation of one stage.
 *
 * @param scheduled the elements of {@code all} that are scheduled in a tick
 * @param byMembershipBit element i has bit i of a membership mask; the first is isolation
 */
record Restrictions(
        PersonFields fields,
        Layers layers,
        Restriction[] all,
        TickCache<Restriction[]> scheduled,
        boolean usesIsolation,
        Restriction[] byMembershipBit) {
    static final int ISOLATION_BIT = 1;

    static Restrictions declareRestrictions(Configuration configuration) {
        Stage stage = configuration.stage();
        int isolationTick = CaseResponse.findFirstIsolationTick(stage);
        boolean usesIsolation = isolationTick < Integer.MAX_VALUE;
        var isolationTicks =
                new ActiveTicks(isolationTick, Integer.MAX_VALUE, Calendar.ALL_WEEKDAYS_MASK, stage.calendar());
        Restriction isolation = Restriction.parseRestriction(
                stage.model().get("isolation"),
                stage.layers(),
                new Activity(isolationTicks, null),
                ISOLATION_BIT,
                Members.EVERYONE);
        var all = new ArrayList<Restriction>(usesIsolation ? List.of(isolation) : List.of());
        var byMembershipBit = new ArrayList<>(List.of(isolation));
        for (InterventionEntry entry : InterventionEntry.listEntries(stage, "closure")) {
            if (entry.isTargeted() && byMembershipBit.size() == Exposure.MASK_BITS) {
                throw entry.table()
                        .createError(
                                "at most " + (Exposure.MASK_BITS - 1) + " closures may set 'where' or 'compliance'");
            }
            Restriction closure = Restriction.parseRestriction(
                    entry.table(),
                    stage.layers(),
                    Activity.declareActivity(configuration, entry, TriggerRule.Wake.NEVER),
                    entry.isTargeted() ? 1 << byMembershipBit.size() : 0,
                    Members.declareMembers(configuration, entry));
            all.add(closure);
            if (entry.isTargeted()) {
                byMembershipBit.add(closure);
            }
        }
        if (configuration.hasStoredTriggers()
                && stage.listLineage().stream().anyMatch(Restrictions::changesInheritedEffect)) {
            configuration.builder().requireCorrectedRule("a fork's change of a closure or of isolation");
        }
        Restriction[] restrictions = all.toArray(Restriction[]::new);
        return new Restrictions(
                configuration.fields(),
                stage.layers(),
                restrictions,
                TickCache.indexByTick(restrictions, Restriction::activity),
                usesIsolation,
                byMembershipBit.toArray(Restriction[]::new));
    }

    private static boolean changesInheritedEffect(Stage stage) {
        Stage parent = stage.parent();
        return parent != null
                && !describeEffects(stage, _ -> true)
                        .containsAll(describeEffects(parent, ticks -> ticks.containsTick(stage.firstTick() - 1)));
    }

    /** Describes what isolation and the selected closures do to a signal. */
    private static Set<Object> describeEffects(Stage stage, Predicate<ActiveTicks> isSelected) {
        var effects = new HashSet<Object>();
        if (!CaseResponse.listEntries(stage).isEmpty()) {
            effects.add(Parameters.describeNode(stage.model().get("isolation")));
        }
        int targetedCount = 0;
        for (InterventionEntry entry : InterventionEntry.listEntries(stage, "closure")) {
            int bitIndex = entry.isTargeted() ? ++targetedCount : 0;
            if (isSelected.test(entry.parseTicks())) {
                effects.add(List.of(
                        entry.index(),
                        bitIndex,
                        Parameters.describeKeys(entry.table(), "layers", "factor", "where", "compliance")));
            }
        }
        return effects;
    }

    /** Returns the restrictions in {@code candidateMask} of which {@code person} is a member in {@code tick}. */
    int computeMembership(Vertex person, int tick, int candidateMask) {
        int mask = usesIsolation && fields.isIsolated(person, tick) ? ISOLATION_BIT : 0;
        for (int bit = 1; bit < byMembershipBit.length; bit++) {
            if ((candidateMask & (1 << bit)) != 0
                    && byMembershipBit[bit].members().test(person)) {
                mask |= 1 << bit;
            }
        }
        return mask & candidateMask;
    }

    /**
     * Applies the restrictions of which the sender is a member.
     *
     * @return the {@link Exposure} word of the signal, or {@link Exposure#NONE} if its strength becomes 0
     */
    long restrictSignal(EdgeSignal signal, int layer, double initialStrength, int contactClass, int ignoredMask) {
        int senderMask = Exposure.getMask(signal.getPayload(0));
        double strength = initialStrength;
        int pendingMask = 0;
        for (Restriction restriction : scheduled.getValue(signal.getTick())) {
            if (restriction.layers()[layer]
                    && (restriction.membershipBit() & ignoredMask) == 0
                    && restriction.activity().isTriggered(signal)) {
                int pendingBit = restriction.membershipBit() & ~senderMask;
                pendingMask |= pendingBit;
                strength *= pendingBit == 0 ? restriction.factor() : 1;
            }
        }
        return strength > 0 ? Exposure.encodeWord(strength, contactClass, pendingMask) : Exposure.NONE;
    }

    /** Returns the product of the restrictions that are pending in {@code word} and of which the recipient was a member. */
    double computeRecipientFactor(Vertex recipient, long word) {
        double factor = 1;
        for (int mask = computeMembership(recipient, recipient.getTick() - 1, Exposure.getMask(word));
                mask != 0;
                mask &= mask - 1) {
            factor *= byMembershipBit[Integer.numberOfTrailingZeros(mask)].factor();
        }
        return factor;
    }
}
