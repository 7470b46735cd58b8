package io.tickgraph.models.epidemic;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexProgram;

/** A configurable compartmental model on a contact network. docs/epidemic-model.md is its specification. */
public final class EpidemicModel implements Model {
    @Override
    public String getName() {
        return "epidemic";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        Parameter model = builder.getParameters();
        Layers layers = Layers.parseLayers(model, builder.getGraph());
        Disease disease =
                Parameters.requireExclusiveKey(model, "states", "epihiper").equals("epihiper")
                        ? EpiHiperParser.parseDisease(model.get("epihiper"), layers)
                        : Disease.parseDisease(model, builder.getGraph(), layers);
        var fields = PersonFields.declareFields(builder, disease.states());
        var outputs = Outputs.declareOutputs(builder, disease.states());
        var configuration = new Configuration(builder, disease, layers, fields, outputs, Week.parseWeek(model));
        var caseResponse = CaseResponse.declareResponse(configuration);
        var restrictions = Restrictions.declareRestrictions(
                configuration, InterventionEntry.listEntries(configuration, "closure"), caseResponse.hasRules());
        var trial = InfectionTrial.declareTrial(builder);
        var contagion = Contagion.declareContagion(configuration, restrictions, trial);
        return new EpidemicProgram(
                disease.initialState(),
                fields,
                Progression.declareProgression(builder, disease, fields),
                Infection.declareInfection(builder, contagion, fields, trial),
                ScheduledEvents.declareEvents(configuration),
                caseResponse,
                outputs);
    }
}
