package io.tickgraph.models.epidemic;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelBuilder;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The contact class and strength that all signals without payload have in common. */
record CountedSignals(int contactClass, double strength) {
    private static final CountedSignals UNCHANGED = new CountedSignals(0, 1);

    static BySendingTick<CountedSignals> declareRules(
            ModelBuilder builder, Stage stage, Contagion contagion, double infectivity) {
        return new BySendingTick<>(stage.firstTick(), UNCHANGED, findInherited(builder, stage, contagion, infectivity));
    }

    /** Applies a fork's parameters to the signals that its parent only counted, or refuses the fork. */
    private static CountedSignals findInherited(
            ModelBuilder builder, Stage stage, Contagion contagion, double infectivity) {
        Stage parent = stage.parent();
        if (parent == null || contagion.table().classCount() == 0) {
            return UNCHANGED;
        }
        var parentTable = TransmissionTable.buildTable(parent.model(), parent.disease(), parent.layers());
        if (parentTable.classCount() == 0
                || Contagion.needsDetailed(
                        parent,
                        builder.getGraph(),
                        parentTable,
                        contagion.restrictions().inherited())) {
            return UNCHANGED;
        }
        int[] classes = listContactClasses(contagion.table(), parent, parentTable);
        if (!Arrays.equals(classes, new int[1])
                && builder.requireCorrectedRule("the contact state of the signals in transit at a fork")
                && classes.length > 1) {
            throw createRefusal(stage, "transmissions", "contact states or layers");
        }
        var strength = ContactStrength.parseStrength(stage, builder.getGraph());
        if (!strength.isUniform() && builder.requireCorrectedRule("the weight of the signals in transit at a fork")) {
            if (strength.dependsOnLayer()) {
                throw createRefusal(stage, "layer_factors", "layers");
            }
            if (strength.weight() != null) {
                throw createRefusal(stage, "weight_attribute", "contacts");
            }
        }
        // The encoding rounds the strength as it does for detailed signals.
        double product = infectivity * strength.layerFactors()[0];
        double minStrength = product > 0 ? ContactStrength.findMinStrength(stage) : 0;
        return new CountedSignals(
                classes[0], Exposure.getStrength(Exposure.encodeWord(Math.max(minStrength, product), 0, 0)));
    }

    /** Returns the contact classes that {@code table} assigns to the contagious states of {@code parent}. */
    private static int[] listContactClasses(TransmissionTable table, Stage parent, TransmissionTable parentTable) {
        int[][] classesByState = table.contactClasses();
        return IntStream.range(
                        0,
                        Math.min(
                                classesByState.length, parent.disease().states().size()))
                .filter(parentTable::isContagious)
                .flatMap(state -> classesByState[state].length == 0
                        ? IntStream.of(TransmissionTable.NO_CLASS)
                        : Arrays.stream(classesByState[state]))
                .distinct()
                .toArray();
    }

    private static InvalidInputException createRefusal(Stage stage, String key, String subject) {
        return stage.model()
                .get(key)
                .createError("the fork distinguishes " + subject + " that are equivalent in its parent, which therefore"
                        + " recorded only the number of signals. Run the parent with outputs.transitions = true");
    }
}
