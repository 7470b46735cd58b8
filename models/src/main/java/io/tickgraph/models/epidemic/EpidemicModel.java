package io.tickgraph.models.epidemic;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.VertexProgram;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A configurable compartmental model on a contact network. The pages docs/epidemic-*.md specify it. */
public final class EpidemicModel implements Model {
    @Override
    public String getName() {
        return "epidemic";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        Stage stage = Stage.parseLineage(builder);
        Disease disease = stage.disease();
        var fields = PersonFields.declareFields(builder, disease.states());
        var declarations = new Declarations(builder);
        Demography.declareFields(builder, declarations, stage);
        Episodes episodes = TransmissionMethod.parseMethod(stage) == TransmissionMethod.EVENT
                ? Episodes.declareFields(builder, disease)
                : null;
        var configuration = new Configuration(
                builder, declarations, stage, fields, Counting.declareCounting(builder, declarations, stage));
        // A fork keeps the fields of its ancestors, in their order.
        Testing testing = null;
        for (Stage ancestor : stage.listLineage()) {
            DoseRecords.declareFields(configuration.withStage(ancestor));
            CaseRule.declareFields(configuration.withStage(ancestor));
            Variants.declareFields(configuration.withStage(ancestor));
            testing = Testing.declareTesting(configuration.withStage(ancestor));
        }
        VertexProgram program = declareProgram(configuration, episodes, testing);
        EffectChecks.checkScenario(configuration);
        ForkRules.checkFork(stage);
        ExpectedTraffic.declareTraffic(builder, stage, program);
        return program;
    }

    /** {@code episodes} is null under the per-tick method. */
    private static VertexProgram declareProgram(
            Configuration configuration, @Nullable Episodes episodes, @Nullable Testing testing) {
        ModelBuilder builder = configuration.builder();
        Stage stage = configuration.stage();
        Disease disease = stage.disease();
        PersonFields fields = configuration.fields();
        RowTable transitions = stage.model().get("outputs").get("transitions").asBooleanOr(false)
                ? builder.addTransitionList(disease.states(), Cases.defineCases(stage))
                : null;
        CountTables.declareTables(configuration);
        builder.setCalendar(stage.calendar().dates());

        // Stored runs depend on the order of the triggers: tracing, isolation, closures, seeds, vaccinations.
        InterventionEntry.listEntries(stage, "tracing")
                .forEach(entry -> Activity.declareActivity(configuration, entry, TriggerRule.Wake.NEVER));
        CaseRule[] isolationRules = CaseRule.declareRules(configuration, "isolation");
        BySendingTick<Restrictions> restrictions =
                BySendingTick.declareRules(configuration, Restrictions::declareRestrictions);
        BySendingTick<TracingRules> tracing = BySendingTick.declareRules(
                configuration,
                other -> TracingRules.declareRules(
                        other, restrictions.getRules(other.stage().firstTick())));

        Variants variants = Variants.parseVariants(configuration);
        var recipients = Recipients.declareRecipients(configuration, variants);
        var function = ExposureFunction.parseFunction(
                configuration,
                recipients.table(),
                restrictions,
                episodes == null ? InheritedInfectivity.parseChange(configuration) : null);
        var tracingTypes = new TracingTypes(configuration, tracing);
        Function<PersonUpdates, VertexProgram> method;
        if (episodes == null) {
            var types = SignalTypes.declareTypes(configuration, recipients, function, tracingTypes);
            method = people -> PerTickEpidemic.declareProgram(configuration, people, types, function);
        } else {
            var types = AttemptTypes.declareTypes(configuration, tracingTypes);
            method = people -> EventEpidemic.declareProgram(configuration, people, episodes, types, function);
        }
        var payloads = SenderPayloads.declarePayloads(configuration, restrictions.current(), recipients);
        return method.apply(new PersonUpdates(
                disease.initialState(),
                fields,
                Progression.declareProgression(builder, stage, fields, episodes, variants),
                recipients,
                payloads,
                ScheduledEvents.declareEvents(configuration),
                CaseResponse.declareResponse(configuration, testing, isolationRules, tracing, tracingTypes.getTypes()),
                configuration.counting(),
                transitions,
                Activations.declareTable(configuration),
                Demography.parseDemography(configuration),
                FilterValues.declareChecks(configuration),
                InheritedFields.findFields(configuration, variants, testing)));
    }
}
