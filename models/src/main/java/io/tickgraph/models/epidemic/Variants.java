package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Variants and immunity.
 *
 * @param variantField the number, from 1, of the variant from infection until the person is susceptible again; null if
 *     the scenario has only vaccines
 */
record Variants(
        @Nullable Field variantField,
        Variant[] all,
        Immunity[] immunities,
        BitSet infectedStates,
        BitSet susceptibleStates,
        BitSet severeStates,
        Counting counting) {
    private static final int MAX_VARIANT_COUNT = 1 << ExposureFormat.VARIANT_BITS;

    record Variant(
            double transmissibility,
            double severity,
            Field acquisition,
            @Nullable Counter infections) {}

    static List<String> parseNames(Stage stage) {
        Parameter variants = stage.model().get("variants");
        List<String> names = variants.asList().stream()
                .map(entry -> entry.get("name").asString())
                .toList();
        if (names.size() > MAX_VARIANT_COUNT || Set.copyOf(names).size() < names.size()) {
            throw variants.createError("expected at most " + MAX_VARIANT_COUNT + " variants with distinct names, found "
                    + Parameters.formatNames(names));
        }
        return names;
    }

    static String formatCounterName(String variantName) {
        return "infections_" + variantName;
    }

    static void declareFields(Configuration configuration) {
        Stage stage = configuration.stage();
        List<String> names = parseNames(stage);
        List<String> parentNames = stage.parent() == null ? names : parseNames(stage.parent());
        if (parentNames.isEmpty() != names.isEmpty() || Collections.indexOfSubList(names, parentNames) != 0) {
            throw stage.model()
                    .get("variants")
                    .createError(
                            "a fork can only append to the variants of its parent, which must have at least one; the parent has "
                                    + parentNames);
        }
        if (!names.isEmpty()) {
            configuration.declarations().declareField("variant", FieldType.UINT8);
        }
        Immunity.listSources(stage).forEach(source -> Immunity.declareField(configuration, source));
    }

    /** Returns null without variants and immunity. */
    static @Nullable Variants parseVariants(Configuration configuration) {
        Stage stage = configuration.stage();
        Variant[] all = stage.model().get("variants").asList().stream()
                .map(entry -> new Variant(
                        Parameters.parseMultiplier(entry.get("transmissibility")),
                        Parameters.parseMultiplier(entry.get("severity")),
                        Immunity.declareField(configuration, entry.get("name").asString()),
                        configuration
                                .counting()
                                .findCounter(formatCounterName(entry.get("name").asString()))))
                .toArray(Variant[]::new);
        Immunity[] immunities = Immunity.parseAll(configuration, parseNames(stage));
        if (all.length + immunities.length == 0) {
            return null;
        }
        var severeStates = new BitSet();
        stage.disease().transitions().stream()
                .filter(Disease.Transition::isSevere)
                .forEach(transition -> severeStates.set(transition.from()));
        if (severeStates.isEmpty()
                && (Stream.of(all).anyMatch(variant -> variant.severity != 1)
                        || Stream.of(immunities)
                                .anyMatch(immunity -> Arrays.stream(immunity.againstSeverity())
                                        .anyMatch(value -> value > 0)))) {
            throw stage.model()
                    .createError("'severity' and 'severe_protection' require a transition with 'severe = true'");
        }
        return new Variants(
                configuration.declarations().findField("variant"),
                all,
                immunities,
                Cases.findInfectedStates(stage.disease()),
                Cases.findSusceptibleStates(stage.disease()),
                severeStates,
                configuration.counting());
    }

    /** Returns the index of the person's variant; the first if none is set. */
    int getVariant(Vertex person) {
        return variantField == null ? 0 : Math.max(0, (int) person.getLong(variantField) - 1);
    }

    double getTransmissibility(int variant) {
        return variantField == null ? 1 : all[variant].transmissibility;
    }

    /** Returns the multiplier of the hazard of a signal of {@code variant}. */
    double computeSusceptibility(Vertex person, int variant) {
        return 1 - computeProtection(person, variant, false);
    }

    /** Returns an upper bound on {@link #computeSusceptibility} over all variants. */
    double computeMaxSusceptibility(VertexState person, int tick) {
        double protection = 0;
        for (Immunity immunity : immunities) {
            protection = Math.max(protection, immunity.minAgainstInfection() * immunity.getShare(person, tick));
        }
        return 1 - protection;
    }

    /** Returns the multipliers of the severe transitions from {@code states}. */
    double[] computeSeverities(VertexBlock block, long[] states) {
        double[] severities = block.createDoubleColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            severities[row] = severeStates.get((int) states[row]) ? computeSeverity(block.getVertex(row)) : 1;
        }
        return severities;
    }

    private double computeSeverity(Vertex person) {
        int variant = getVariant(person);
        return (variantField == null ? 1 : all[variant].severity) * (1 - computeProtection(person, variant, true));
    }

    /** Begins or ends infections. Their immunity starts when they end, so it does not affect the infection itself. */
    void handleChanges(VertexBlock block, long[] states, long[] changes) {
        for (int row = 0; variantField != null && row < block.getRowCount(); row++) {
            handleChange(block.getVertex(row), variantField, (int) states[row], changes[row]);
        }
    }

    private void handleChange(Vertex person, Field variantField, int state, long change) {
        int number = StateChange.getVariantNumber(change);
        if (number == 0 && infectedStates.get(state) && person.getLong(variantField) == 0) {
            number = 1;
        }
        if (number > 0) {
            replaceVariant(person, variantField, number);
            counting.countEvent(person, infectedStates.get(state) ? all[number - 1].infections : null);
        }
        if (susceptibleStates.get(state)) {
            replaceVariant(person, variantField, 0);
        }
    }

    private void replaceVariant(Vertex person, Field field, int number) {
        int previousNumber = (int) person.getLong(field);
        if (previousNumber > 0) {
            person.setLong(all[previousNumber - 1].acquisition, person.getTick() + 1L);
        }
        person.setLong(field, number);
    }

    private double computeProtection(Vertex person, int variant, boolean isAgainstSeverity) {
        double protection = 0;
        for (Immunity immunity : immunities) {
            double value = (isAgainstSeverity ? immunity.againstSeverity() : immunity.againstInfection())[variant]
                    * immunity.getShare(person, person.getTick());
            protection = value > protection ? value : protection;
        }
        return protection;
    }
}
