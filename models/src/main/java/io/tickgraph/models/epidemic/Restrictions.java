package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Closures and isolation: multipliers on the strength of contacts. A targeted restriction applies once to an edge with
 * a member at either end.
 *
 * @param targetedClosures the closures with a membership condition; element i has bit i + 1 of a membership mask
 */
record Restrictions(
        PersonFields fields, Restriction[] all, @Nullable Restriction isolation, Restriction[] targetedClosures) {
    static final int ISOLATION_BIT = 1;

    /**
     * One multiplier.
     *
     * @param trigger null if always active
     * @param membershipBit 0 if everyone is a member
     */
    record Restriction(
            @Nullable Trigger trigger,
            boolean[] layers,
            double factor,
            int membershipBit,
            Predicate<VertexView> members) {
        private static Restriction parseRestriction(
                Parameter table,
                Layers layers,
                @Nullable Trigger trigger,
                int membershipBit,
                Predicate<VertexView> members) {
            var layerFlags = new boolean[layers.count()];
            layers.parseSet(table.get("layers")).stream().forEach(layer -> layerFlags[layer] = true);
            Parameter factor = table.get("factor");
            return new Restriction(
                    trigger,
                    layerFlags,
                    factor.isPresent() ? Parameters.parseMultiplier(factor) : 0,
                    membershipBit,
                    members);
        }
    }

    static Restrictions declareRestrictions(
            Configuration configuration, List<InterventionEntry> closures, boolean usesIsolation) {
        Layers layers = configuration.layers();
        Restriction isolation = Restriction.parseRestriction(
                configuration.builder().getParameters().get("isolation"), layers, null, ISOLATION_BIT, person -> true);
        var all = new ArrayList<Restriction>();
        var targetedClosures = new ArrayList<Restriction>();
        if (usesIsolation) {
            all.add(isolation);
        }
        for (InterventionEntry entry : closures) {
            if (entry.isTargeted() && targetedClosures.size() == Exposure.MASK_BITS - 1) {
                throw entry.table()
                        .createError(
                                "at most " + targetedClosures.size() + " closures may set 'where' or 'compliance'");
            }
            Restriction closure = Restriction.parseRestriction(
                    entry.table(),
                    layers,
                    entry.declareTrigger(TriggerRule.Wake.NEVER),
                    entry.isTargeted() ? 2 << targetedClosures.size() : 0,
                    entry.declareMembers());
            all.add(closure);
            if (entry.isTargeted()) {
                targetedClosures.add(closure);
            }
        }
        return new Restrictions(
                configuration.fields(),
                all.toArray(Restriction[]::new),
                usesIsolation ? isolation : null,
                targetedClosures.toArray(Restriction[]::new));
    }

    /** Returns the restrictions in {@code candidateMask} of which {@code person} is a member in {@code tick}. */
    int computeMembership(Vertex person, int tick, int candidateMask) {
        int mask = isolation != null && fields.isIsolated(person, tick) ? ISOLATION_BIT : 0;
        for (Restriction closure : targetedClosures) {
            if ((candidateMask & closure.membershipBit()) != 0
                    && closure.members().test(person)) {
                mask |= closure.membershipBit();
            }
        }
        return mask & candidateMask;
    }

    /** Returns the product of the factors of the targeted restrictions in {@code mask}. */
    double computeFactor(int mask) {
        double factor = 1;
        for (Restriction restriction : all) {
            if ((mask & restriction.membershipBit()) != 0) {
                factor *= restriction.factor();
            }
        }
        return factor;
    }
}
