package io.tickgraph.server.http;

import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.InputChecks;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.protocol.state.SweepChange;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.protocol.state.Sweeps;
import io.tickgraph.protocol.state.TaskInputs;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Caller;
import io.tickgraph.server.api.SweepRequest;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The request that adds tasks to a sweep. It configures no model: an invalid scenario fails its task on the workers. */
record TaskSubmissionRoute(ClusterGateway cluster, ClusterBlobs blobs) {
    private static final long MAX_TASK_MEMORY_BYTES = 1L << 50;

    private record Submitted(
            String requestId,
            String graphId,
            RunLabels labels,
            SweepRequest request,
            SequencedMap<String, TaskInputs.Member> membersByRequestId) {}

    void registerRoutes(ApiRoutes routes) {
        routes.post(SweepRoutes.SWEEPS_PATH, Access.WRITE, this::submitTasks);
    }

    private void submitTasks(Context context) throws IOException {
        SweepRequest request = Requests.parseBody(context, SweepRequest.class);
        Caller caller = Caller.getFrom(context);
        var submitted = new Submitted(
                Requests.requireKey("request_id", request.requestId()),
                Requests.requireKey("graph_id", request.graphId()),
                caller.authorizeLabels(request.parseLabels()),
                request,
                parseTasks(Requests.requireKey("tasks", request.tasks())));
        SubmissionChecks.checkRequestId(submitted.requestId());
        InputChecks.checkRange("task_memory_bytes", request.taskMemoryBytes(), 1, MAX_TASK_MEMORY_BYTES);
        ClusterState result = cluster.proposeFenced(
                Requests.findClientSequence(context),
                FenceKey.forRequest(submitted.requestId()),
                state -> findSweep(state, caller, submitted)
                        .filter(sweep -> hasTasks(sweep, submitted))
                        .isPresent(),
                state -> createCommand(state, submitted));
        context.json(SweepRoutes.describeSweep(
                result, Sweeps.findByRequest(result, submitted.requestId()).orElseThrow()));
    }

    private static SequencedMap<String, TaskInputs.Member> parseTasks(List<SweepRequest.Task> tasks) {
        InputChecks.checkRange("the number of tasks", tasks.size(), 1, SweepRequest.MAX_TASK_COUNT);
        var members = new LinkedHashMap<String, TaskInputs.Member>();
        for (SweepRequest.Task element : tasks) {
            SweepRequest.Task task = Requests.requireKey("tasks", element);
            String requestId = Requests.requireKey("request_id", task.requestId());
            SubmissionChecks.checkRequestId(requestId);
            if (members.put(requestId, parseMember(Requests.requireKey("member", task.member()))) != null) {
                throw new InvalidInputException("Two tasks have request_id '" + requestId + "'");
            }
        }
        return members;
    }

    private static TaskInputs.Member parseMember(TaskInputs.Member member) {
        List<TaskInputs.Segment> lineage = Requests.requireKey("lineage", member.lineage());
        InputChecks.checkRange("the length of a lineage", lineage.size(), 1, Integer.MAX_VALUE);
        int previousTick = -1;
        for (TaskInputs.Segment segment : lineage) {
            Requests.requireKey(
                    "scenario_json", Requests.requireKey("lineage", segment).scenarioJson());
            InputChecks.checkRange(
                    "first_tick", segment.firstTick(), previousTick + 1L, previousTick < 0 ? 0 : Integer.MAX_VALUE);
            previousTick = segment.firstTick();
        }
        ScenarioSource source = Requests.requireKey("source", member.source());
        Requests.requireKey("name", source.name());
        Requests.requireKey("overrides", source.overrides()).forEach(text -> Requests.requireKey("overrides", text));
        return new TaskInputs.Member(source.abbreviateTexts(), lineage);
    }

    /** Throws if the request cannot apply to {@code state}. */
    private static Optional<SweepRecord> findSweep(ClusterState state, Caller caller, Submitted submitted) {
        SweepRequest request = submitted.request();
        InputChecks.checkRange("session", request.session(), 0, state.sequence());
        Optional<SweepRecord> found = Sweeps.findByRequest(state, submitted.requestId());
        if (request.sweepId() != null && !found.map(SweepRecord::id).equals(Optional.of(request.sweepId()))) {
            throw new ConflictResponse("Sweep " + request.sweepId() + " was deleted");
        }
        found.ifPresent(sweep -> {
            caller.checkRepeatedRequest(submitted.requestId(), sweep.labels().owner());
            if (!sweep.graphId().equals(submitted.graphId())) {
                throw new ConflictResponse("Sweep " + sweep.id() + " has graph_id " + sweep.graphId());
            }
            if (sweep.session() > request.session()) {
                throw new ConflictResponse("A later command has submitted tasks to sweep " + sweep.id());
            }
        });
        return found;
    }

    private static boolean hasTasks(SweepRecord sweep, Submitted submitted) {
        return sweep.session() == submitted.request().session()
                && streamKnownTasks(sweep, submitted)
                                .filter(task -> task.session() == sweep.session())
                                .count()
                        == submitted.membersByRequestId().size();
    }

    private static Stream<SweepRecord.Task> streamKnownTasks(SweepRecord sweep, Submitted submitted) {
        return sweep.streamMembers()
                .map(SweepRecord.Member::getTask)
                .filter(task -> submitted.membersByRequestId().containsKey(task.requestId()));
    }

    private Command createCommand(ClusterState state, Submitted submitted) {
        GraphRecord graph = GraphRoutes.requireGraph(state, submitted.graphId());
        Set<String> knownIds = Sweeps.findByRequest(state, submitted.requestId()).stream()
                .flatMap(sweep -> streamKnownTasks(sweep, submitted))
                .map(SweepRecord.Task::requestId)
                .collect(Collectors.toSet());
        var newMembers = new LinkedHashMap<>(submitted.membersByRequestId());
        newMembers.keySet().removeAll(knownIds);
        long session = submitted.request().session();
        Optional<SweepRecord.Batch> batch = Optional.empty();
        if (!newMembers.isEmpty()) {
            SubmissionChecks.checkCapacity(cluster, state, submitted.labels().owner());
            var inputs = new TaskInputs(
                    graph, submitted.labels(), System.currentTimeMillis(), List.copyOf(newMembers.values()));
            batch = Optional.of(new SweepRecord.Batch(
                    storeInputs(inputs),
                    inputs.epochMillis(),
                    submitted.request().taskMemoryBytes(),
                    0,
                    newMembers.keySet().stream()
                            .map(id -> new SweepRecord.Task(id, session, Optional.empty(), 0, false))
                            .toList()));
        }
        return new Command.ChangeSweep(new SweepChange.Submit(
                submitted.requestId(), graph.id(), submitted.labels(), session, knownIds, batch));
    }

    private BlobRef storeInputs(TaskInputs inputs) {
        byte[] content = inputs.encode();
        BlobRef blob = BlobFiles.computeReference(content);
        try {
            blobs.getGateway().storeBlob(blob, new ByteArrayInputStream(content));
        } catch (IOException exception) {
            throw new ServiceUnavailableResponse(String.valueOf(exception.getMessage()));
        }
        blobs.replicateBlobs(List.of(blob));
        return blob;
    }
}
