package io.tickgraph.cli.run;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.client.SweepClient;
import io.tickgraph.cli.console.TextTable;
import io.tickgraph.cli.console.Units;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.ClusterStatus;
import io.tickgraph.server.api.EventStatus;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.ShardStatus;
import io.tickgraph.server.api.SweepStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tickgraph status}. */
@Command(name = "status", description = "Show the cluster and its runs, or one run.")
public final class StatusCommand extends ClientCommand {
    private static final int SHOWN_EVENT_COUNT = 10;

    @Parameters(paramLabel = "RUN", arity = "0..1", description = "A run id.")
    private @Nullable Long runId;

    @Option(names = "--json", description = "Print JSON with the keys of the HTTP API.")
    private boolean printsJson;

    @Override
    int executeCommand(ClusterClient client) throws IOException {
        if (runId == null && printsJson) {
            ObjectNode cluster = ApiJson.MAPPER.valueToTree(client.getClusterStatus());
            printJson(
                    cluster.putPOJO("runs", client.listRuns()).putPOJO("sweeps", new SweepClient(client).listSweeps()));
        } else if (runId == null) {
            printCluster(client.getClusterStatus());
            printRuns(client.listRuns());
            printSweeps(new SweepClient(client).listSweeps());
        } else if (printsJson) {
            printJson(client.getRun(runId));
        } else {
            printRun(client.getRun(runId), client.getShards(runId), client.getTimings(runId));
            printEvents(client.getEvents(runId));
        }
        return ExitCode.OK;
    }

    private static void printCluster(ClusterStatus cluster) {
        System.out.println("Coordinators: "
                + cluster.coordinators().stream()
                        .map(coordinator ->
                                coordinator.name() + (coordinator.name().equals(cluster.leader()) ? " (leader)" : ""))
                        .collect(Collectors.joining(", ")));
        var table = new TextTable("WORKER", "MACHINE", "STATE", "CORES", "SHARDS", "REPLICAS", "MEMORY", "FREE DISK");
        cluster.workers().forEach(worker -> addWorkerRow(table, worker, worker.drained() ? "drained" : "live"));
        cluster.unreachableWorkers()
                .forEach(worker ->
                        addWorkerRow(table, worker, worker.drained() ? "drained, unreachable" : "unreachable"));
        System.out.println("\n" + table + "\n");
    }

    private static void addWorkerRow(TextTable table, ClusterStatus.Worker worker, String state) {
        ClusterStatus.Capacity capacity = worker.capacity();
        table.addRow(
                worker.name(),
                worker.machine(),
                state,
                capacity.coreCount(),
                worker.shardCount(),
                worker.replicaCount(),
                Units.formatBytes(capacity.usedMemoryBytes()) + " of " + Units.formatBytes(capacity.memoryLimitBytes()),
                Units.formatBytes(capacity.freeDiskBytes()));
    }

    private static void printRuns(List<RunStatus> runs) {
        var table = new TextTable(
                "RUN", "NAME", "OWNER", "PRIORITY", "STATE", "TICK", "VERIFIED", "GRAPH", "SUBMITTED", "REASON");
        runs.forEach(run -> table.addRow(
                run.runId(),
                run.name(),
                run.owner(),
                run.priority(),
                run.state() + RunWatcher.formatStateSuffix(run),
                run.committedTick() + "/" + run.finalTick(),
                RunWatcher.formatVerifiedTick(run),
                StoredGraphCommands.abbreviateId(run.graphId()),
                run.submittedAt(),
                run.reason()));
        System.out.println(runs.isEmpty() ? "No runs" : table);
    }

    private static void printSweeps(List<SweepStatus> sweeps) {
        var table =
                new TextTable("SWEEP", "NAME", "OWNER", "PRIORITY", "STATE", "TASKS", "GRAPH", "SUBMITTED", "REASON");
        sweeps.forEach(sweep -> table.addRow(
                sweep.sweepId(),
                sweep.name(),
                sweep.owner(),
                sweep.priority(),
                sweep.state(),
                sweep.completedCount() + "/" + sweep.taskCount(),
                StoredGraphCommands.abbreviateId(sweep.graphId()),
                sweep.submittedAt(),
                sweep.reason()));
        if (!sweeps.isEmpty()) {
            System.out.println("\n" + table);
        }
    }

    private static void printRun(RunStatus run, List<ShardStatus> shards, TickTimings timings) {
        var table = new TextTable(
                "Run",
                run.runId()
                        + (run.forkTick() < 0
                                ? ""
                                : " (forked" + (run.parentRunId() < 0 ? "" : " from run " + run.parentRunId())
                                        + " at tick " + run.forkTick() + ")"));
        table.addRow(
                "State",
                run.state() + RunWatcher.formatStateSuffix(run) + (run.reason().isEmpty() ? "" : ": " + run.reason()));
        table.addRow("Name", run.name());
        table.addRow("Owner", run.owner());
        table.addRow("Priority", run.priority());
        table.addRow("Committed tick", run.committedTick() + " of " + run.finalTick());
        table.addRow("Verified tick", RunWatcher.formatVerifiedTick(run));
        run.archives().forEach(archive -> table.addRow("Archive", ArchiveWatcher.formatArchive(archive)));
        if (!run.restoredFrom().isEmpty()) {
            table.addRow("Restored from", run.restoredFrom());
        }
        table.addRow("Submitted", run.submittedAt());
        table.addRow("Graph", StoredGraphCommands.abbreviateId(run.graphId()));
        table.addRow("Coordinator", run.coordinator());
        table.addRow(
                "Shards",
                shards.size() + " ("
                        + shards.stream().filter(ShardStatus::sleeping).count() + " sleeping)");
        table.addRow(
                "Replicas",
                run.replicaCount() + " per shard"
                        + (run.replicaCount() < Submission.FULL_REPLICA_COUNT
                                ? " (the cluster has or had fewer than 3 machines)"
                                : ""));
        table.addRow(
                "Takeovers",
                shards.stream().mapToInt(ShardStatus::recoveryCount).sum());
        if (timings.tickCount() > 0) {
            addTimingRows(table, timings);
        }
        System.out.println(table);
    }

    private static void addTimingRows(TextTable table, TickTimings timings) {
        double divisor = timings.tickCount() * 1e6;
        table.addRow(
                "Mean tick (ms)",
                String.format(
                        Locale.ROOT,
                        "exchange %.2f, compute %.2f, encode %.2f, barrier %.2f",
                        timings.exchangeNanos() / divisor,
                        timings.computeNanos() / divisor,
                        timings.encodeNanos() / divisor,
                        timings.barrierNanos() / divisor));
        table.addRow(
                "Commit lag (ms)",
                String.format(
                        Locale.ROOT,
                        "log %.1f, commit %.1f",
                        timings.logNanos() / divisor,
                        timings.commitNanos() / divisor));
    }

    private static void printEvents(List<EventStatus> events) {
        if (!events.isEmpty()) {
            System.out.println("\n"
                    + createEventTable(events.subList(Math.max(0, events.size() - SHOWN_EVENT_COUNT), events.size())));
        }
    }

    public static TextTable createEventTable(List<EventStatus> events) {
        var table = new TextTable("TIME", "EVENT", "SHARD", "TICKS", "WORKER", "DETAIL");
        events.forEach(event -> table.addRow(
                event.time(),
                event.type(),
                event.shard() < 0 ? "all" : event.shard(),
                event.fromTick() + ".." + event.toTick(),
                event.worker(),
                event.detail()));
        return table;
    }
}
