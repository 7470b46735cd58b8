package io.tickgraph.models.epidemic;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.VertexBlock;

/** The epidemic with {@code transmission_method = "per_tick"}. */
record PerTickEpidemic(PersonUpdates people, Contagion contagion, Infection infection) implements BlockProgram {
    static PerTickEpidemic declareProgram(
            Configuration configuration, PersonUpdates people, SignalTypes types, ExposureFunction function) {
        Stage stage = configuration.stage();
        TransmissionTable table = people.recipients().table();
        var contagion = new Contagion(
                table,
                function.restrictions(),
                types.counted(),
                types.detailed(),
                Contagion.needsDetailed(
                        stage,
                        configuration.builder().getGraph(),
                        table,
                        function.restrictions().current()),
                people.payloads(),
                people.recipients().susceptibleFlags(),
                Columns.tabulateFlags(stage.disease().states().size(), table::isContagious));
        return new PerTickEpidemic(
                people,
                contagion,
                Infection.declareInfection(configuration.builder(), stage, contagion, people.recipients(), function));
    }

    @Override
    public void initializeBlock(VertexBlock block) {
        contagion.updateSignals(block, people.initializePeople(block));
    }

    @Override
    public void updateBlock(VertexBlock block) {
        long[] states = block.readLongs(people.fields().state());
        long[] changes = people.progression().findDueStates(block, states);
        people.updatePeople(block, states, changes, infection.drawInfections(block, states, changes));
        contagion.updateSignals(block, states);
    }

    @Override
    public void adaptBlockToFork(VertexBlock block) {
        contagion.resetSignals(block, people.adaptPeople(block));
    }
}
