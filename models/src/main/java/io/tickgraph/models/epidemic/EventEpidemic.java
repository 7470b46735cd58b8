package io.tickgraph.models.epidemic;

import io.tickgraph.api.Column;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.event.AttemptBounds;
import io.tickgraph.api.event.AttemptOutcomes;
import io.tickgraph.api.event.AttemptProcess;
import io.tickgraph.api.event.EventProgram;
import io.tickgraph.api.event.EventTables;

/** The epidemic with {@code transmission_method = "event"}. */
record EventEpidemic(
        PersonUpdates people, Episodes episodes, AttemptSender sender, AttemptReceiver receiver, EventTables tables)
        implements EventProgram {
    static EventEpidemic declareProgram(
            Configuration configuration,
            PersonUpdates people,
            Episodes episodes,
            AttemptTypes types,
            ExposureFunction function) {
        Recipients recipients = people.recipients();
        EventTables tables = EventCompiler.compileTables(people, function);
        var process = new AttemptProcess(
                configuration.builder().addRandomStream("attempt"),
                episodes.episode(),
                episodes.contagiousSince(),
                episodes.contagiousFlags());
        return new EventEpidemic(
                people,
                episodes,
                new AttemptSender(
                        people.fields(),
                        process,
                        people.payloads(),
                        function,
                        HazardBound.tabulateBounds(
                                function,
                                recipients.table(),
                                recipients.trial(),
                                ExposureFormat.hasSource(configuration.stage())),
                        tables.uniformHazards(),
                        types),
                new AttemptReceiver(
                        people.fields(),
                        BySendingTick.declareRules(
                                configuration,
                                other -> other.isAncestor()
                                        ? Recipients.declareRecipients(other, recipients.variants())
                                        : recipients),
                        function.restrictions(),
                        types),
                tables);
    }

    @Override
    public void initializeBlock(VertexBlock block) {
        initializeWithoutSending(block);
        sender.searchAttempts(block);
    }

    @Override
    public void updateBlock(VertexBlock block) {
        long[] infections = block.createColumn();
        long[] infectorIds = Columns.createConstant(block, Column.NULL);
        receiver.findInfections(block, infections, infectorIds);
        updateWithoutSending(block, infections, infectorIds);
        sender.searchAttempts(block);
    }

    @Override
    public void adaptBlockToFork(VertexBlock block) {
        adaptWithoutSending(block);
        sender.keepContagiousActive(block);
    }

    @Override
    public AttemptProcess getProcess() {
        return sender.process();
    }

    @Override
    public EventTables getTables() {
        return tables;
    }

    @Override
    public AttemptBounds getBounds() {
        return sender.bounds();
    }

    @Override
    public void initializeWithoutSending(VertexBlock block) {
        sender.checkTimes(block);
        people.initializePeople(block);
    }

    @Override
    public long[] updateWithoutSending(VertexBlock block, long[] infections, long[] infectorIds) {
        long[] states = block.readLongs(people.fields().state());
        long[] changes = people.progression().findDueStates(block, states);
        long[] effects = Columns.lookUp(block, episodes.contagiousFlags(), states);
        int rowCount = block.getRowCount();
        // Only StateChange.NONE is negative.
        for (int row = 0; row < rowCount; row++) {
            effects[row] = -effects[row] & (changes[row] >> (Long.SIZE - 1)) & CANCELS_PERIOD;
        }
        receiver.applyInfections(block, states, infections, changes);
        people.updatePeople(block, states, changes, infectorIds);
        long[] contagious = Columns.lookUp(block, episodes.contagiousFlags(), states);
        for (int row = 0; row < rowCount; row++) {
            effects[row] = (effects[row] | (-contagious[row] & BEGINS_PERIOD)) & ~(changes[row] >> (Long.SIZE - 1));
        }
        return effects;
    }

    /** A stay whose exit tick the fork changes begins anew, since another window would reuse the past's random values. */
    @Override
    public void adaptWithoutSending(VertexBlock block) {
        sender.checkTimes(block);
        long[] differences = block.readTimers(people.fields().exitTick());
        long[] states = people.adaptPeople(block);
        long[] exitTicks = block.readTimers(people.fields().exitTick());
        for (int row = 0; row < block.getRowCount(); row++) {
            differences[row] -= exitTicks[row];
        }
        VertexBlock rescheduled = block.selectRows(differences);
        long[] rowStates = rescheduled.gatherColumn(states);
        episodes.beginStays(rescheduled, rowStates, rowStates);
    }

    @Override
    public double[] readBoundFactors(VertexBlock senders) {
        return people.payloads().readMaxInfectivities(senders);
    }

    @Override
    public void checkWeights(Vertex person) {
        sender.checkWeights(person);
    }

    @Override
    public void encodeExposures(
            VertexBlock senders, long[] layers, double[] weights, double[][] times, long[][] words) {
        sender.encodeExposures(senders, layers, weights, times, words);
    }

    @Override
    public long[] getSusceptibleFlags(int sendingTick) {
        return receiver.recipients().getRules(sendingTick).susceptibleFlags();
    }

    @Override
    public AttemptOutcomes decideAttempts(VertexBlock recipients, long[] sourceIds, long[][] words) {
        return receiver.decideAttempts(ReceivedSignals.wrapColumns(recipients, sourceIds, words));
    }
}
