package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.TickView;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The closures, the schedules and the isolation of one stage. The edge function applies those in {@code scheduled}, for which a payload has
 * membership bits. The recipient applies the others, from the sender's profile.
 *
 * @param scheduled the restrictions of the edge function, by tick
 * @param byMembershipBit element i has bit i of a membership mask; the first is isolation
 * @param minStrength see {@link ContactStrength#findMinStrength}
 */
record Restrictions(
        PersonFields fields,
        Layers layers,
        Restriction[] all,
        TickCache<Restriction[]> scheduled,
        boolean usesIsolation,
        Restriction[] byMembershipBit,
        ExposureFormat format,
        TickCache<Restriction[]> recipientClosures,
        @Nullable Schedules schedules,
        double minStrength) {
    static final int ISOLATION_BIT = 1;

    /** No exposure has this word, since its strength would be negative. */
    static final long NO_WORD = -1;

    static Restrictions declareRestrictions(Configuration configuration) {
        Stage stage = configuration.stage();
        int isolationTick = CaseResponse.findFirstIsolationTick(stage);
        boolean usesIsolation = isolationTick < Integer.MAX_VALUE;
        var isolationTicks =
                new ActiveTicks(isolationTick, Integer.MAX_VALUE, Calendar.ALL_WEEKDAYS_MASK, stage.calendar());
        Restriction isolation = Restriction.parseRestriction(
                stage.model().get("isolation"),
                stage.layers(),
                new Activity(isolationTicks),
                ISOLATION_BIT,
                Members.EVERYONE);
        var all = new ArrayList<Restriction>(usesIsolation ? List.of(isolation) : List.of());
        var byMembershipBit = new ArrayList<>(List.of(isolation));
        var recipientClosures = new ArrayList<Restriction>();
        var recipientIndexes = new BitSet();
        listRecipientClosures(stage).forEach(entry -> recipientIndexes.set(entry.index()));
        for (InterventionEntry entry : InterventionEntry.listEntries(stage, "closure")) {
            boolean hasBit = entry.isTargeted() && !recipientIndexes.get(entry.index());
            Restriction closure = Restriction.parseRestriction(
                    entry.table(),
                    stage.layers(),
                    Activity.declareActivity(configuration, entry, TriggerRule.Wake.NEVER),
                    hasBit ? 1 << byMembershipBit.size() : 0,
                    Members.declareMembers(configuration, entry));
            (recipientIndexes.get(entry.index()) ? recipientClosures : all).add(closure);
            if (hasBit) {
                byMembershipBit.add(closure);
            }
        }
        if (configuration.hasStoredTriggers()
                && stage.listLineage().stream().anyMatch(Restrictions::changesInheritedEffect)) {
            configuration.builder().requireCorrectedRule("a fork's change of a closure or of isolation");
        }
        Restriction[] restrictions = all.toArray(Restriction[]::new);
        all.addAll(recipientClosures);
        return new Restrictions(
                configuration.fields(),
                stage.layers(),
                all.toArray(Restriction[]::new),
                TickCache.indexByTick(restrictions, Restriction::activity),
                usesIsolation,
                byMembershipBit.toArray(Restriction[]::new),
                ExposureFormat.selectFormat(configuration),
                TickCache.indexByTick(recipientClosures.toArray(Restriction[]::new), Restriction::activity),
                Schedules.parseSchedules(configuration),
                ContactStrength.findMinStrength(stage));
    }

    /** Returns the closures with a threshold by group, and those for which no membership bit is left. */
    static List<InterventionEntry> listRecipientClosures(Stage stage) {
        var closures = new ArrayList<InterventionEntry>();
        int targetedCount = 0;
        for (InterventionEntry entry : InterventionEntry.listEntries(stage, "closure")) {
            if (GroupLevel.isUsedBy(entry) || (entry.isTargeted() && ++targetedCount >= Exposure.MASK_BITS)) {
                closures.add(entry);
            }
        }
        return closures;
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

    boolean readsLayer() {
        return all.length > 0 || format.isExtended() || schedules != null;
    }

    /** Returns whether the signals that are sent in {@code tick} pass unchanged, whatever their layer. */
    boolean isIdle(int tick, TickView triggers) {
        for (Restriction restriction : scheduled.getValue(tick)) {
            if (restriction.activity().isTriggered(triggers)) {
                return false;
            }
        }
        return schedules == null && !format.isExtended();
    }

    /** Returns {@link #isIdle} of the tick before that of {@code view}. */
    boolean wasIdle(Vertex view) {
        for (Restriction restriction : scheduled.getValue(view.getTick() - 1)) {
            if (restriction.activity().wasTriggeredFor(view, view)) {
                return false;
            }
        }
        return schedules == null && !format.isExtended();
    }

    /** Returns the restrictions in {@code candidateMask} of which each row is a member in {@code tick}. */
    long[] computeMemberships(VertexBlock block, int tick, int candidateMask) {
        long[] masks = usesIsolation && (candidateMask & ISOLATION_BIT) != 0
                ? fields.flagIsolated(block, tick)
                : block.createColumn();
        for (int bit = 1; bit < byMembershipBit.length; bit++) {
            for (int row = 0; (candidateMask & (1 << bit)) != 0 && row < block.getRowCount(); row++) {
                masks[row] |= byMembershipBit[bit].members().test(block.getVertex(row)) ? 1L << bit : 0;
            }
        }
        return masks;
    }

    /** Returns the {@link Exposure} payloads of this tick for the states or tracing rules in {@code indexes}. */
    long[] encodePayloads(VertexBlock senders, long[] indexes) {
        long[] payloads = computeMemberships(senders, senders.getTick(), ~0);
        for (int row = 0, rowCount = senders.getRowCount(); row < rowCount; row++) {
            payloads[row] = Exposure.encodePayload((int) indexes[row], (int) payloads[row]);
        }
        return payloads;
    }

    /**
     * Applies the restrictions of which the sender is a member, and sets the words of {@code signal}.
     *
     * @return false if its strength is 0
     */
    boolean restrictSignal(EdgeSignal signal, int layer, double initialStrength, int contactClass, boolean isTracing) {
        double strength = schedules == null
                ? initialStrength
                : initialStrength
                        * schedules.getFactors(signal.getTick(), isTracing).byLayer()[layer];
        long word = encodeRestricted(
                scheduled.getValue(signal.getTick()),
                signal,
                isTracing ? ISOLATION_BIT : 0,
                signal.getPayload(0),
                layer,
                strength,
                contactClass);
        if (word == NO_WORD) {
            return false;
        }
        signal.setWord(0, word);
        if (format.isExtended()) {
            signal.setWord(
                    1,
                    format.encodeSecondWord(
                            signal.getPayload(0), signal.getPayload(format.getProfileWordIndex()), layer));
        }
        return true;
    }

    /**
     * Returns the first word of an exposure after the {@code restrictions} of which its sender is a member, or {@link #NO_WORD} if its
     * strength is 0.
     *
     * @param triggers null if all of them are triggered
     */
    long encodeRestricted(
            Restriction[] restrictions,
            @Nullable TickView triggers,
            int ignoredMask,
            long payload,
            int layer,
            double initialStrength,
            int contactClass) {
        int senderMask = Exposure.getMask(payload);
        double strength = initialStrength;
        int pendingMask = 0;
        // An unsigned comparison keeps the compiler from splitting and unrolling this short loop.
        for (int index = 0; Integer.compareUnsigned(index, restrictions.length) < 0; index++) {
            Restriction restriction = restrictions[index];
            if ((restriction.membershipBit() & ignoredMask) == 0
                    && (triggers == null || restriction.activity().isTriggered(triggers))) {
                // A branch on the layer or the mask could not be predicted.
                int pendingBit = restriction.layerBits()[layer] & ~senderMask;
                pendingMask |= pendingBit;
                strength *= restriction.layerFactors()[2 * layer + Integer.bitCount(pendingBit)];
            }
        }
        // The mask is NO_WORD unless strength > 0.
        long bits = Double.doubleToRawLongBits(strength);
        long mask = ((bits - 1) | (Double.doubleToRawLongBits(Double.POSITIVE_INFINITY) - bits)) >> (Long.SIZE - 1);
        return Exposure.encodeWord(strength, (float) minStrength, contactClass, pendingMask) | mask;
    }

    /** Returns the restrictions that {@link #restrictSignal} applies in the tick of {@code view}. */
    Restriction[] listTriggered(TickView view) {
        Restriction[] candidates = scheduled.getValue(view.getTick());
        Restriction[] triggered = new Restriction[candidates.length];
        int count = 0;
        for (Restriction restriction : candidates) {
            triggered[count] = restriction;
            count += restriction.activity().isTriggered(view) ? 1 : 0;
        }
        return Arrays.copyOf(triggered, count);
    }
}
