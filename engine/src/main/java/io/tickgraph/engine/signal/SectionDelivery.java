package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.graph.GraphShard;

/** Passes the sections of one signal type to its inbox, or to its {@link RemoteRepeats}. */
final class SectionDelivery {
    private final SignalType type;
    private final PayloadFormat format;
    private final GraphShard graph;
    private final SectionReader reader;
    private final Inbox inbox;
    private final RemoteRepeats repeats;
    private final BroadcastChanges expiredGroups;
    private boolean hasQueuedGroups;

    /** {@code expiredGroups} gets the removal of each broadcast that does not repeat. */
    SectionDelivery(
            SignalType type, GraphShard graph, Inbox inbox, RemoteRepeats repeats, BroadcastChanges expiredGroups) {
        this.type = type;
        this.graph = graph;
        this.inbox = inbox;
        this.repeats = repeats;
        this.expiredGroups = expiredGroups;
        format = new PayloadFormat(type);
        reader = new SectionReader(type, graph);
    }

    /**
     * Delivers the rest of a section whose {@link SectionKind} is {@code code}. Small sections are merged, so
     * {@link #flushSections} must precede any other use of the workspace.
     */
    void deliverSection(int code, ByteReader input, int sourceShard, Workspace workspace) {
        ByteReader.checkFormat(type.perEdge() == (code == SectionKind.EDGES), "a section does not fit its signal type");
        int role = code / SectionKind.ENCODING_COUNT;
        int encoding = code % SectionKind.ENCODING_COUNT;
        if (role == SectionKind.ONCE) {
            queueBroadcasts(encoding, input, sourceShard, workspace);
        } else if (role < SectionKind.ROLE_COUNT) {
            repeats.readSection(role, encoding, input, sourceShard);
        } else if (code == SectionKind.EDGES) {
            deliverEdgeRecords(input, sourceShard, workspace);
        } else {
            ByteReader.checkFormat(code == SectionKind.PARTIALS, "a batch has an unknown section code");
            deliverPartials(input, sourceShard, workspace);
        }
    }

    /** Delivers the broadcasts that {@link #deliverSection} left in the workspace. */
    void flushSections(Workspace workspace) {
        if (hasQueuedGroups) {
            hasQueuedGroups = false;
            expiredGroups.recordRemovedRows(workspace.edges, format.getWordCount());
            inbox.deliverOnceGroups(workspace);
        }
    }

    private void queueBroadcasts(int encoding, ByteReader input, int sourceShard, Workspace workspace) {
        IndexList groups = workspace.sources;
        groups.resize(0);
        reader.appendSenders(encoding, input, sourceShard, groups);
        EdgeBatch batch = workspace.edges;
        for (int first = 0; first < groups.getSize(); ) {
            if (!hasQueuedGroups) {
                batch.resetRows(true, EdgeBatch.TARGET_GROUP_COUNT, format.getWordCount());
                hasQueuedGroups = true;
            }
            int count = Math.min(EdgeBatch.TARGET_GROUP_COUNT - batch.rowCount, groups.getSize() - first);
            format.readPayloads(input, batch.words, batch.rowCount, count);
            batch.appendSources(groups.getValues(), first, count);
            first += count;
            if (batch.rowCount == EdgeBatch.TARGET_GROUP_COUNT) {
                flushSections(workspace);
            }
        }
    }

    private void deliverEdgeRecords(ByteReader input, int sourceShard, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        for (int remaining = input.readCount(); remaining > 0; remaining -= batch.rowCount) {
            batch.resetRows(true, EdgeBatch.TARGET_ROW_COUNT, format.getWordCount());
            while (batch.rowCount < Math.min(remaining, EdgeBatch.TARGET_ROW_COUNT)) {
                format.readPayloads(input, batch.words, reader.readIncomingEdge(input, sourceShard, batch), 1);
            }
            inbox.deliverEdges(1, workspace);
        }
    }

    private void deliverPartials(ByteReader input, int sourceShard, Workspace workspace) {
        ByteReader.checkFormat(PayloadFormat.combinesPayloads(type), "a partial result does not fit its signal type");
        flushSections(workspace);
        expiredGroups.startRecording(BroadcastChanges.NOT_RECORDED);
        EdgeBatch batch = workspace.edges;
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            int multiplicity = reader.readPartialResult(input, sourceShard, batch);
            ByteReader.checkFormat(multiplicity > 0, "a partial result has no broadcast");
            batch.loadEdges(graph);
            ((PushInbox) inbox).deliverPartial(batch, multiplicity);
        }
    }
}
