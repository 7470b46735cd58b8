package io.tickgraph.server.http;

import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.run.verification.StandbyLag;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.WorkerRecord;
import io.tickgraph.protocol.state.WorkerRegistry;
import io.tickgraph.server.access.Access;
import io.tickgraph.server.access.ApiRoutes;
import io.tickgraph.server.access.Caller;
import io.tickgraph.server.api.ClusterStatus;
import io.tickgraph.server.api.Readiness;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** Membership, draining, health and metrics. */
final class ClusterRoutes {
    private static final String DRAIN_PATH = "/api/v1/workers/{worker}/drain";

    private final ClusterGateway cluster;
    private final RunRepository runs;
    private final Map<String, String> coordinatorUrls;

    ClusterRoutes(ClusterGateway cluster, RunRepository runs, Map<String, String> coordinatorUrls) {
        this.cluster = cluster;
        this.runs = runs;
        this.coordinatorUrls = coordinatorUrls;
    }

    void registerRoutes(ApiRoutes routes) {
        routes.get("/api/v1/cluster", Access.READ, context -> context.json(describeCluster(cluster.readState())));
        routes.get(DRAIN_PATH, Access.READ, this::describeDrain);
        routes.post(DRAIN_PATH, Access.ADMINISTRATOR, context -> setDrained(context, true));
        routes.delete(DRAIN_PATH, Access.ADMINISTRATOR, context -> setDrained(context, false));
        routes.get("/health/live", Access.PUBLIC, context -> context.json(Map.of()));
        routes.get("/health/ready", Access.OPTIONAL_TOKEN, this::describeReadiness);
        routes.get("/metrics", Access.MONITOR, this::writeMetrics);
    }

    /** The sequence would show the cluster's activity to a client without a token. */
    private void describeReadiness(Context context) {
        var readiness = new Readiness(cluster.readState().sequence());
        context.json(Caller.findIn(context).isPresent() ? readiness : Map.of());
    }

    private void writeMetrics(Context context) throws IOException {
        var report = new MetricsReport();
        report.addProcessMetrics();
        try {
            ClusterState state = cluster.readState();
            report.addClusterMetrics(state, describeCluster(state));
            addStatusMetrics(report, state);
            report.addStandbyMetrics(cluster.queryService(service -> mapStandbyLags(service, state)));
            report.addQuorumMetric(true);
        } catch (ServiceUnavailableResponse noQuorum) {
            report.addQuorumMetric(false);
        }
        report.writeTo(context.contentType(MetricsReport.CONTENT_TYPE).outputStream());
    }

    private static Map<Long, StandbyLag> mapStandbyLags(ClusterService service, ClusterState state) {
        Map<Long, StandbyLag> lagsByRunId = new HashMap<>();
        for (RunRecord run : state.runs()) {
            if (!run.isInternal() && run.lifecycle().isActive()) {
                service.findStandbyLag(run.id()).ifPresent(lag -> lagsByRunId.put(run.id(), lag));
            }
        }
        return lagsByRunId;
    }

    /** An unreadable page of finished runs would make the counts by state wrong, so they are omitted. */
    private void addStatusMetrics(MetricsReport report, ClusterState state) {
        List<RunStatus> statuses;
        try {
            statuses = runs.listStatuses(state, RunViews::describeRun);
            report.addRunCounts(statuses);
        } catch (ServiceUnavailableResponse unreadablePage) {
            statuses = state.runs().stream()
                    .filter(run -> !run.isInternal())
                    .map(RunViews::describeRun)
                    .toList();
        }
        report.addSuspectTicks(statuses);
    }

    private void describeDrain(Context context) {
        ClusterState state = cluster.readState();
        String name = requireWorkerName(context, state);
        context.json(cluster.queryService(service -> DrainProgress.describeDrain(service, state, name)));
    }

    private void setDrained(Context context, boolean isDrained) {
        String name = requireWorkerName(context, cluster.readState());
        cluster.proposeReversible(
                Requests.findClientSequence(context),
                FenceKey.forWorker(name),
                state -> state.drainedWorkerNames().contains(name) == isDrained,
                state -> {
                    if (isDrained) {
                        checkSecondMachineRemains(state, name);
                    }
                    return new Command.SetDrained(name, isDrained);
                });
        context.status(HttpStatus.NO_CONTENT);
    }

    /** Refuses a drain that would pause a run with {@code verify = "all"}. An unreachable worker is of no use to that run. */
    private void checkSecondMachineRemains(ClusterState state, String name) {
        boolean isLive = cluster.queryService(ClusterService::getWorkers).stream()
                .anyMatch(worker -> worker.isLive() && worker.identity().name().equals(name));
        long remainingMachineCount = WorkerRegistry.listUndrainedWorkers(state).stream()
                .filter(worker -> !worker.name().equals(name))
                .map(WorkerRecord::machine)
                .distinct()
                .count();
        if (!isLive || remainingMachineCount != 1 || WorkerRegistry.countMachines(state) == 1) {
            return;
        }
        for (RunRecord run : state.runs()) {
            if (run.getSpec().getPolicy().requiresTwoMachines()
                    && !run.lifecycle().phase().isTerminal()) {
                throw new ConflictResponse("Run " + run.id()
                        + " has verify = \"all\" and needs two machines, but only one would remain without " + name
                        + ". Start a worker on another machine, or wait for the run or cancel it");
            }
        }
    }

    private String requireWorkerName(Context context, ClusterState state) {
        String name = context.pathParam("worker");
        boolean isKnown = state.drainedWorkerNames().contains(name)
                || state.workers().stream().anyMatch(worker -> worker.name().equals(name))
                || cluster.queryService(ClusterService::getWorkers).stream()
                        .anyMatch(worker -> worker.identity().name().equals(name));
        if (!isKnown) {
            throw new NotFoundResponse("No worker is named '" + name + "'");
        }
        return name;
    }

    private ClusterStatus describeCluster(ClusterState state) {
        String leader = cluster.queryService(ClusterService::getLeaderName)
                .orElseThrow(() -> new ServiceUnavailableResponse("A leader election is in progress"));
        List<ClusterStatus.Coordinator> coordinators = cluster.queryService(ClusterService::getCoordinators).stream()
                .map(identity -> new ClusterStatus.Coordinator(identity.name(), identity.machine(), identity.address()))
                .toList();
        var loads = new WorkerLoads(state);
        List<ClusterStatus.Worker> liveWorkers = new ArrayList<>();
        List<ClusterStatus.Worker> unreachableWorkers = new ArrayList<>();
        var knownNames = new HashSet<String>();
        for (WorkerView view : cluster.queryService(ClusterService::getWorkers)) {
            String name = view.identity().name();
            knownNames.add(name);
            var worker = new ClusterStatus.Worker(
                    name,
                    view.identity().machine(),
                    view.identity().address(),
                    state.drainedWorkerNames().contains(name),
                    loads.getShardCount(name),
                    loads.getReplicaCount(name),
                    describeCapacity(view.capacity()));
            (view.isLive() ? liveWorkers : unreachableWorkers).add(worker);
        }
        for (WorkerRecord worker : WorkerRegistry.listUndrainedWorkers(state)) {
            if (!knownNames.contains(worker.name())) {
                unreachableWorkers.add(new ClusterStatus.Worker(
                        worker.name(),
                        worker.machine(),
                        "",
                        false,
                        loads.getShardCount(worker.name()),
                        loads.getReplicaCount(worker.name()),
                        new ClusterStatus.Capacity(0, 0, 0, 0, 0, 0, 0)));
            }
        }
        return new ClusterStatus(leader, coordinators, liveWorkers, unreachableWorkers, coordinatorUrls);
    }

    private static ClusterStatus.Capacity describeCapacity(WorkerCapacity capacity) {
        return new ClusterStatus.Capacity(
                capacity.coreCount(),
                capacity.machineMemoryBytes(),
                capacity.memoryLimitBytes(),
                capacity.getUsedMemoryBytes(),
                capacity.freeDiskBytes(),
                capacity.checkpointBytesPerSecond(),
                capacity.checkpointBytesWritten());
    }
}
