package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Classifies each key of {@code [model]} by what a fork does with a change of it. A name omits list indexes and covers
 * everything below it. A fork cannot change a key that is not listed, so decide for each new key whether it gives a
 * meaning to a field, a signal in transit or a recorded row.
 */
final class ForkKeys {
    /** No inherited value depends on these. */
    private static final String FREE = """
            immunity.protection immunity.severe_protection variants.severity
            transitions.dwell transitions.severe
            demography.birth_delay demography.birth_state demography.by demography.life_table demography.mortality
            interventions.by interventions.contact_probability interventions.delay interventions.doses_per_day interventions.efficacy
            interventions.priority interventions.probability interventions.rollout interventions.sensitivity
            interventions.source interventions.specificity interventions.states interventions.tests_per_day
            interventions.weights
            outputs.activations outputs.interventions outputs.transitions
            edge_times
            """;

    /**
     * The inherited values are converted by {@link InheritedBranches}, {@link InheritedFields}, {@link BySendingTick} and
     * {@link GroupLevel}.
     */
    private static final String CONVERTED = """
            transitions.from transitions.probability transitions.to
            interventions.cases_per_day interventions.duration interventions.factor interventions.layers
            interventions.threshold interventions.type interventions.weekdays
            isolation.factor isolation.layers layer_attribute weight_scale
            schedules.by schedules.end schedules.hours schedules.layers schedules.season schedules.series schedules.start
            schedules.weekdays schedules.where
            """;

    /** The changes that cannot be converted are refused; see {@link ForkRules}. */
    private static final String RESTRICTED = """
            name transmission_method states epihiper start_date ticks_per_day first_weekday
            transmissions.contact transmissions.from transmissions.layers transmissions.probability transmissions.to
            layer_factors.factor layer_factors.layers weight_attribute infectivity susceptibility
            variants.name variants.transmissibility immunity.half_life immunity.source
            demography.age_attribute demography.births demography.dead
            seeds.among seeds.count seeds.end seeds.every seeds.fraction seeds.from seeds.ids seeds.state seeds.tick
            seeds.variant seeds.where
            interventions.compliance interventions.count interventions.end interventions.from interventions.repeat
            interventions.start interventions.to interventions.vaccine interventions.where
            outputs.counts outputs.derived
            """;

    static final Set<String> CLASSIFIED_NAMES = Stream.of(FREE, CONVERTED, RESTRICTED)
            .flatMap(names -> Stream.of(names.strip().split("\\s+")))
            .collect(Collectors.toUnmodifiableSet());

    private ForkKeys() {}

    /**
     * Refuses a key that is not classified and differs from the parent's. It reads no classified key, since that would
     * hide from the loader that the model has not read it.
     */
    static void checkKeys(Parameter model, Parameter parentModel) {
        for (String key : model.getKeys()) {
            if (CLASSIFIED_NAMES.stream().anyMatch(name -> name.startsWith(key + "."))) {
                List<Parameter> parentTables = listTables(parentModel.get(key));
                for (Parameter table : listTables(model.get(key))) {
                    table.getKeys().forEach(childKey -> checkKey(table, key + ".", childKey, parentTables));
                }
            } else {
                checkKey(model, "", key, List.of(parentModel));
            }
        }
    }

    private static List<Parameter> listTables(Parameter parameter) {
        return switch (parameter.getKind()) {
            case LIST -> parameter.asList();
            case STRING -> List.of(); // The content of seeds_file has no keys.
            default -> List.of(parameter);
        };
    }

    private static void checkKey(Parameter table, String prefix, String key, List<Parameter> parentTables) {
        if (!CLASSIFIED_NAMES.contains(prefix + key)
                && parentTables.stream()
                        .noneMatch(other ->
                                other.getKeys().contains(key) && Parameters.areEqual(table.get(key), other.get(key)))) {
            throw table.createError("unknown key '" + key + "', or one that a fork cannot change");
        }
    }
}
