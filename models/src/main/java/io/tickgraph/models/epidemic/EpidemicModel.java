package io.tickgraph.models.epidemic;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.VertexProgram;

/** A configurable compartmental model on a contact network. docs/epidemic-model.md is its specification. */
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
        var outputs = Outputs.declareOutputs(builder, stage);
        var configuration = new Configuration(builder, new Declarations(builder), stage, fields, outputs);
        // A fork keeps the fields of its ancestors, in their order.
        stage.listLineage().forEach(ancestor -> DoseRecords.declareFields(configuration.withStage(ancestor)));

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
        var trial = InfectionTrial.declareTrial(builder);
        SignalType plainTracing = CaseResponse.declareSignal(builder.addSignalType("tracing", 1), tracing);
        var contagion = Contagion.declareContagion(configuration, restrictions, trial);
        SignalType senderTracing = !configuration.hasStoredTriggers()
                        && stage.listLineage().stream().anyMatch(TracingRules::dependsOnSender)
                ? CaseResponse.declareSignal(builder.addSignalType("tracing_3", Exposure.PAYLOAD_BYTES), tracing)
                : plainTracing;
        return new EpidemicProgram(
                disease.initialState(),
                fields,
                Progression.declareProgression(builder, disease, fields),
                Infection.declareInfection(builder, contagion, fields, trial),
                ScheduledEvents.declareEvents(configuration),
                CaseResponse.declareResponse(
                        configuration,
                        isolationRules,
                        tracing,
                        BySendingTick.declareRules(
                                configuration,
                                other -> TracingRules.dependsOnSender(other.stage()) ? senderTracing : plainTracing)),
                outputs);
    }
}
