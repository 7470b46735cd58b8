package io.tickgraph.server.http;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.engine.Engine;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.SweepChange;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.protocol.state.Sweeps;
import io.tickgraph.protocol.state.TaskInputs;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.RunSpecs;
import io.tickgraph.server.sweep.TaskResults;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.TreeMap;

/**
 * Makes a completed task a run before the first request that names its run id. Most tasks are never named, and so never
 * cost the record of a run.
 */
record MemberRegistration(ClusterGateway cluster, ClusterBlobs blobs, Engine engine) {
    void registerRoutes(RoutesConfig routes) {
        routes.before(Requests.RUN_PATH, this::registerMember);
        routes.before(Requests.RUN_PATH + "/*", this::registerMember);
    }

    private void registerMember(Context context) throws IOException {
        long runId = Requests.parseRunId(context);
        if (RunRepository.containsRun(cluster.queryService(ClusterService::getLocalState), runId)) {
            return;
        }
        ClusterState state = cluster.readState();
        for (SweepRecord sweep : state.sweeps()) {
            if (sweep.id() == runId) {
                throw new NotFoundResponse(runId + " is the id of a sweep, not of a run");
            }
            if (sweep.findMember(runId)
                    .filter(member -> member.getTask().result().isEmpty()
                            && !member.getTask().isRegistered())
                    .isPresent()) {
                throw new NotFoundResponse("Run " + runId + " is a task of sweep " + sweep.id() + " without a result");
            }
        }
        SweepRecord.Member member = Sweeps.findUnregisteredMember(state, runId).orElse(null);
        if (member != null) {
            SubmissionChecks.checkCapacity(
                    cluster, state, member.sweep().labels().owner());
            Command command = new Command.ChangeSweep(createRegistration(state, member));
            if (Sweeps.findUnregisteredMember(cluster.proposeInParts(command), runId)
                    .isPresent()) {
                throw new ServiceUnavailableResponse("Run " + runId + " was not registered; repeat the request");
            }
        }
    }

    private SweepChange createRegistration(ClusterState state, SweepRecord.Member member) throws IOException {
        TaskInputs inputs = TaskInputs.decode(blobs.readBlob(member.batch().blob()));
        TaskInputs.Member taskInputs = inputs.members().get(member.index());
        var lineage = new TreeMap<Integer, RunSpec>();
        for (TaskInputs.Segment segment : taskInputs.lineage()) {
            lineage.put(
                    segment.firstTick(),
                    RunSpecs.createSpec(
                            engine, inputs.graph(), Scenario.parseJson(segment.scenarioJson()), new byte[0]));
        }
        try (MappedFile result = blobs.openBlob(member.getTask().result().orElseThrow())) {
            ByteBuffer start = result.getSegment()
                    .asSlice(
                            0,
                            Math.min(
                                    Integer.MAX_VALUE - Long.BYTES,
                                    result.getSegment().byteSize()))
                    .asByteBuffer();
            return new SweepChange.RegisterRun(
                    member.getRunId(),
                    SubmissionChecks.countMachines(cluster, state),
                    member.sweep().labels().withSource(taskInputs.source()),
                    lineage,
                    TaskResults.readSummaries(new ByteBufferBackedInputStream(start)));
        }
    }
}
