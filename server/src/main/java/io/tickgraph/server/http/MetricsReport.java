package io.tickgraph.server.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tickgraph.protocol.run.verification.StandbyLag;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunArchives;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.server.api.ClusterStatus;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The response to one Prometheus scrape. It is derived from the current state, so deleted runs leave no series. */
final class MetricsReport {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String NAME_PREFIX = "tickgraph_";
    private static final Map<String, ToDoubleFunction<TickTimings>> PHASE_NANOS = Map.of(
            "exchange",
            TickTimings::exchangeNanos,
            "compute",
            TickTimings::computeNanos,
            "encode",
            TickTimings::encodeNanos,
            "barrier",
            TickTimings::barrierNanos,
            "log",
            TickTimings::logNanos,
            "commit",
            TickTimings::commitNanos);

    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    void addQuorumMetric(boolean hasQuorum) {
        new Series<>(List.of(hasQuorum), _ -> Labels.EMPTY)
                .addGauge("quorum", "1 if this coordinator reaches a quorum", value -> value ? 1 : 0);
    }

    void addProcessMetrics() {
        var process = new Series<>(List.of(Runtime.getRuntime()), _ -> Labels.EMPTY);
        process.addGauge("coordinator_heap_bytes", "Used heap of this coordinator", runtime ->
                (double) (runtime.totalMemory() - runtime.freeMemory()));
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        process.addCounter("coordinator_cpu_seconds", "CPU time of this coordinator", _ -> cpuTime.toNanos() / 1e9);
    }

    void addClusterMetrics(ClusterState state, ClusterStatus status) {
        var cluster = new Series<>(List.of(status), _ -> Labels.EMPTY);
        cluster.addGauge(
                "coordinators", "Live coordinators", _ -> status.coordinators().size());
        cluster.addGauge("workers", "Live workers", _ -> status.workers().size());
        cluster.addGauge(
                "unreachable_workers",
                "Workers without heartbeats",
                _ -> status.unreachableWorkers().size());
        cluster.addCounter("commit_log_commands", "Commands applied", _ -> (double) state.sequence());
        addWorkerMetrics(status.workers());
        addRunMetrics(state);
    }

    void addRunCounts(List<RunStatus> allRuns) {
        var states = new Series<>(List.of(RunState.values()), state -> Labels.of("state", state.name()));
        states.addGauge("runs", "Runs in each state", state ->
                (double) allRuns.stream().filter(run -> run.state() == state).count());
        states.addGauge(
                "unverified_runs",
                "Runs with committed ticks after the verified tick",
                state -> (double) allRuns.stream()
                        .filter(run -> run.state() == state && run.getUnverifiedTickCount() > 0)
                        .count());
    }

    void addSuspectTicks(List<RunStatus> runs) {
        new Series<>(runs.stream().filter(RunStatus::hasSuspectTicks).toList(), run -> createRunLabels(run.runId()))
                .addGauge(
                        "run_first_suspect_tick",
                        "First committed tick that may be wrong",
                        RunStatus::firstSuspectTick);
    }

    void addStandbyMetrics(Map<Long, StandbyLag> lagsByRunId) {
        var lags = new Series<>(List.copyOf(lagsByRunId.entrySet()), entry -> createRunLabels(entry.getKey()));
        lags.addGauge(
                "run_standby_lag_ticks",
                "Ticks by which the slowest standby trails its primary",
                entry -> entry.getValue().tickCount());
        lags.addGauge(
                "run_shards_without_standby",
                "Shards whose standby is absent or stalled",
                entry -> entry.getValue().uncoveredShardCount());
    }

    void writeTo(OutputStream output) throws IOException {
        PrometheusTextFormatWriter.create().write(output, snapshots.build());
    }

    private void addWorkerMetrics(List<ClusterStatus.Worker> liveWorkers) {
        var workers =
                new Series<>(liveWorkers, worker -> Labels.of("worker", worker.name(), "machine", worker.machine()));
        workers.addGauge("worker_shards", "Shards that the worker executes", ClusterStatus.Worker::shardCount);
        workers.addGauge("worker_memory_used_bytes", "Memory reserved by executors", worker ->
                (double) worker.capacity().usedMemoryBytes());
        workers.addGauge("worker_memory_limit_bytes", "Memory available to executors", worker ->
                (double) worker.capacity().memoryLimitBytes());
        workers.addGauge("worker_disk_free_bytes", "Free disk space", worker ->
                (double) worker.capacity().freeDiskBytes());
        workers.addCounter("worker_checkpoint_bytes", "Checkpoint bytes written", worker ->
                (double) worker.capacity().checkpointBytesWritten());
    }

    private void addRunMetrics(ClusterState cluster) {
        var runs = new Series<>(
                cluster.runs().stream()
                        .filter(run ->
                                !run.isInternal() && !run.lifecycle().phase().isTerminal())
                        .toList(),
                run -> createRunLabels(run.id()));
        runs.addGauge("run_committed_tick", "Last committed tick", RunRecord::getCommittedTick);
        runs.addGauge(
                "run_verified_tick",
                "Last tick through which every tick was executed twice",
                RunRecord::getVerifiedTick);
        runs.addGauge(
                "run_unverified_ticks",
                "Committed ticks after the verified tick",
                run -> run.getCommittedTick() - run.getVerifiedTick());
        runs.addGauge(
                "run_deferred_ticks",
                "Committed ticks that await their second execution",
                run -> run.progress().deferredTickCount());
        runs.addGauge(
                "run_final_tick",
                "Last tick of the scenario",
                run -> run.getSpec().finalTick());
        runs.addCounter(
                "run_takeovers",
                "Shard takeovers after failures",
                run -> Arrays.stream(run.activity().recoveryCounts()).sum());
        PHASE_NANOS.forEach((phase, nanos) -> runs.addCounter(
                "run_" + phase + "_seconds",
                "Time in the " + phase + " phase, summed over ticks",
                run -> nanos.applyAsDouble(run.activity().timings()) / 1e9));
        addArchiveMetrics(cluster);
        addPauseMetric(cluster);
    }

    private void addPauseMetric(ClusterState cluster) {
        List<Labels> pauses = cluster.runs().stream()
                .filter(run -> !run.isInternal())
                .flatMap(run ->
                        findPauseReason(run.lifecycle())
                                .map(reason -> createRunLabels(run.id()).add("reason", reason))
                                .stream())
                .toList();
        new Series<>(pauses, labels -> labels)
                .addGauge("run_paused", "1 while the run is stopped for this reason", _ -> 1);
    }

    /** Includes an ended run that lacks a resource to store its results. */
    static Optional<String> findPauseReason(Lifecycle lifecycle) {
        if (!lifecycle.phase().isTerminal() && (lifecycle.isPausedByUser() || lifecycle.isSuspended())) {
            return Optional.of(lifecycle.isPausedByUser() ? "user" : "preemption");
        }
        return lifecycle.stall().map(stall -> stall.resource().name().toLowerCase(Locale.ROOT));
    }

    /** Of a run with several archives, reports the most recent. The age of one that has never been written is that of its run. */
    private void addArchiveMetrics(ClusterState cluster) {
        var runs = new Series<>(
                cluster.runs().stream().filter(RunArchives::hasActiveTarget).toList(),
                run -> createRunLabels(run.id()));
        runs.addGauge(
                "run_archived_tick",
                "Last tick in an archive",
                run -> streamExtents(run)
                        .mapToInt(RunArchives.Extent::tick)
                        .max()
                        .orElse(-1));
        runs.addGauge(
                "run_archive_age_seconds",
                "Time since the state that an archive holds",
                run -> (System.currentTimeMillis()
                                - streamExtents(run)
                                        .mapToLong(RunArchives.Extent::epochMillis)
                                        .max()
                                        .orElse(run.submission().epochMillis()))
                        / 1e3);
        runs.addGauge(
                "run_archive_interval_seconds",
                "Shortest interval between the updates of an archive, or 0",
                run -> run.archives().targets().stream()
                        .mapToInt(RunArchives.Target::intervalSeconds)
                        .filter(seconds -> seconds > 0)
                        .min()
                        .orElse(0));
        runs.addGauge(
                "run_failing_archives",
                "Archives whose last update has failed, and is repeated",
                run -> (double) run.archives().targets().stream()
                        .filter(target -> target.isActive(run)
                                && !target.lastAttempt().error().isEmpty())
                        .count());
    }

    private static Stream<RunArchives.Extent> streamExtents(RunRecord run) {
        return run.archives().targets().stream().flatMap(target -> target.extent().stream());
    }

    private static Labels createRunLabels(long runId) {
        return Labels.of("run", Long.toString(runId));
    }

    /** Adds metrics that have one sample per element of {@code subjects}. */
    private final class Series<T> {
        private final List<T> subjects;
        private final Function<T, Labels> labels;

        Series(List<T> subjects, Function<T, Labels> labels) {
            this.subjects = subjects;
            this.labels = labels;
        }

        void addGauge(String name, String help, ToDoubleFunction<T> value) {
            GaugeSnapshot.Builder gauge =
                    GaugeSnapshot.builder().name(NAME_PREFIX + name).help(help);
            for (T subject : subjects) {
                gauge.dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(labels.apply(subject))
                        .value(value.applyAsDouble(subject))
                        .build());
            }
            snapshots.metricSnapshot(gauge.build());
        }

        void addCounter(String name, String help, ToDoubleFunction<T> value) {
            CounterSnapshot.Builder counter =
                    CounterSnapshot.builder().name(NAME_PREFIX + name).help(help);
            for (T subject : subjects) {
                counter.dataPoint(CounterDataPointSnapshot.builder()
                        .labels(labels.apply(subject))
                        .value(value.applyAsDouble(subject))
                        .build());
            }
            snapshots.metricSnapshot(counter.build());
        }
    }
}
