package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import java.util.Arrays;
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
        long[] infectedFlags,
        long[] susceptibleFlags,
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
        boolean hasSevereTransitions = stage.disease().transitions().stream().anyMatch(Disease.Transition::isSevere);
        if (!hasSevereTransitions
                && (Stream.of(all).anyMatch(variant -> variant.severity != 1)
                        || Stream.of(immunities)
                                .anyMatch(immunity -> Arrays.stream(immunity.againstSeverity())
                                        .anyMatch(value -> value > 0)))) {
            throw stage.model()
                    .createError("'severity' and 'severe_protection' require a transition with 'severe = true'");
        }
        int stateCount = stage.disease().states().size();
        return new Variants(
                configuration.declarations().findField("variant"),
                all,
                immunities,
                Columns.tabulateFlags(stateCount, Cases.findInfectedStates(stage.disease())::get),
                Columns.tabulateFlags(stateCount, Cases.findSusceptibleStates(stage.disease())::get),
                configuration.counting());
    }

    /** Returns the index of each row's variant; the first if none is set. */
    long[] readVariants(VertexBlock block) {
        long[] indexes = variantField == null ? block.createColumn() : block.readLongs(variantField);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            indexes[row] -= -indexes[row] >>> (Long.SIZE - 1);
        }
        return indexes;
    }

    double getTransmissibility(int variant) {
        return variantField == null ? 1 : all[variant].transmissibility;
    }

    /** Multiplies {@code values}, by row, by the share of the hazard of the first variant that immunity leaves. */
    void applyImmunity(VertexBlock block, double[] values) {
        applyProtection(block, block.createColumn(), false, values);
    }

    /** Multiplies {@code rates}, by position, by the share of each signal's hazard that immunity leaves. */
    void applyImmunity(ReceivedSignals signals, double[] rates) {
        int tick = signals.recipients().getTick();
        long[] protections = new long[rates.length];
        for (Immunity immunity : immunities) {
            long[] acquisitionValues = signals.recipients().readLongs(immunity.acquisition());
            for (int position = 0; position < rates.length; position++) {
                double protection = immunity.againstInfection()[signals.getVariant(position)]
                        * immunity.getShare(acquisitionValues[signals.getRow(position)], tick);
                // Values that are not negative are ordered like their bits, whose maximum costs less.
                protections[position] = Math.max(protections[position], Double.doubleToRawLongBits(protection));
            }
        }
        for (int position = 0; position < rates.length; position++) {
            rates[position] *= 1 - Double.longBitsToDouble(protections[position]);
        }
    }

    /** Returns an upper bound on the share of a hazard that immunity leaves, over all variants. */
    double computeMaxSusceptibility(VertexState person, int tick) {
        double protection = 0;
        for (Immunity immunity : immunities) {
            protection = Math.max(
                    protection,
                    immunity.minAgainstInfection() * immunity.getShare(person.getLong(immunity.acquisition()), tick));
        }
        return 1 - protection;
    }

    /** Returns the multipliers of the severe transitions. */
    double[] computeSeverities(VertexBlock block) {
        long[] indexes = readVariants(block);
        double[] severities = block.createDoubleColumn();
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            severities[row] = variantField == null ? 1 : all[(int) indexes[row]].severity;
        }
        applyProtection(block, indexes, true, severities);
        return severities;
    }

    /** Begins or ends infections. Their immunity starts when they end, so it does not affect the infection itself. */
    void handleChanges(VertexBlock block, long[] states, long[] changes) {
        if (variantField == null) {
            return;
        }
        long[] previousNumbers = block.readLongs(variantField);
        long[] infected = Columns.lookUp(block, infectedFlags, states);
        long[] numbers = Columns.allocate(block);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            long number = StateChange.getVariantNumber(changes[row]);
            // An infection without a variant gets the first.
            numbers[row] = number | (infected[row] & ((number | previousNumbers[row]) - 1) >> (Long.SIZE - 1));
        }
        VertexBlock beginning = block.selectRows(numbers);
        long[] rowNumbers = beginning.gatherColumn(numbers);
        replaceVariants(beginning, variantField, rowNumbers);
        long[] rowInfected = beginning.gatherColumn(infected);
        for (int index = 0; index < all.length; index++) {
            long[] flags =
                    Columns.retainFlags(beginning, rowInfected, Columns.flagEqual(beginning, rowNumbers, index + 1L));
            counting.countEvents(beginning.selectRows(flags), all[index].infections);
        }
        endInfections(Columns.selectFlagged(block, susceptibleFlags, states));
    }

    /** Starts the immunity of the rows that have a variant. */
    void endInfections(VertexBlock block) {
        if (variantField != null) {
            replaceVariants(block, variantField, block.createColumn());
        }
    }

    private void replaceVariants(VertexBlock block, Field field, long[] numbers) {
        long[] previousNumbers = block.readLongs(field);
        for (int index = 0; index < all.length; index++) {
            VertexBlock immunized = block.selectRows(Columns.flagEqual(block, previousNumbers, index + 1L));
            Columns.writeConstant(immunized, all[index].acquisition, block.getTick() + 1L);
        }
        block.writeLongs(field, numbers);
    }

    private void applyProtection(VertexBlock block, long[] variants, boolean isAgainstSeverity, double[] values) {
        double[] protections = block.createDoubleColumn();
        int rowCount = block.getRowCount();
        for (Immunity immunity : immunities) {
            double[] shares = immunity.readShares(block);
            double[] initialValues = isAgainstSeverity ? immunity.againstSeverity() : immunity.againstInfection();
            for (int row = 0; row < rowCount; row++) {
                protections[row] = Math.max(protections[row], initialValues[(int) variants[row]] * shares[row]);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            values[row] *= 1 - protections[row];
        }
    }
}
