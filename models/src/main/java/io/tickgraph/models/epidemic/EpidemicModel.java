package io.tickgraph.models.epidemic;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.VertexProgram;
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
        EpidemicProgram program = declareProgram(configuration, testing);
        EffectChecks.checkScenario(configuration);
        ForkRules.checkFork(stage);
        ExpectedTraffic.declareTraffic(builder, stage, program.demography() != null);
        return program;
    }

    private static EpidemicProgram declareProgram(Configuration configuration, @Nullable Testing testing) {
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

        var trial = InfectionTrial.declareTrial(configuration);
        var table = TransmissionTable.buildTable(stage.model(), disease, stage.layers());
        var function = ExposureFunction.parseFunction(configuration, table, restrictions);
        Variants variants = Variants.parseVariants(configuration);
        var types = SignalTypes.declareTypes(configuration, table, trial, function, tracing, variants);

        boolean sendsDetailed = Contagion.needsDetailed(stage, builder.getGraph(), table, restrictions.current());
        PersonFactor infectivity = PersonFactor.parseFactor(configuration, "infectivity");
        var contagion = new Contagion(
                table,
                restrictions,
                types.counted(),
                types.detailed(),
                sendsDetailed,
                infectivity,
                InfectivityRange.createRange(
                        stage,
                        infectivity,
                        trial.susceptibility(),
                        ContactStrength.parseStrength(stage, builder.getGraph())),
                variants,
                Columns.tabulateFlags(disease.states().size(), table::isSusceptible),
                Columns.tabulateFlags(disease.states().size(), table::isContagious));
        return new EpidemicProgram(
                disease.initialState(),
                fields,
                Progression.declareProgression(builder, stage, fields, variants),
                Infection.declareInfection(builder, stage, contagion, fields, trial, function),
                ScheduledEvents.declareEvents(configuration),
                CaseResponse.declareResponse(configuration, testing, isolationRules, tracing, types.tracing()),
                configuration.counting(),
                transitions,
                Activations.declareTable(configuration),
                Demography.parseDemography(configuration),
                FilterValues.declareChecks(configuration),
                InheritedFields.findFields(configuration, variants, testing));
    }
}
