package io.tickgraph.server.http;

import io.tickgraph.api.TickCalendar;
import io.tickgraph.engine.Engine;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.admission.QueueEntry;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunArchives;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StoredSchema;
import io.tickgraph.server.api.ArchiveStatus;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.EventStatus;
import io.tickgraph.server.api.RunCalendar;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.ShardStatus;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the responses about a run from its record in the commit log. */
public final class RunViews {
    private static final Pattern SENTENCE_BOUNDARY = Pattern.compile("(?<=\\.) ");

    private RunViews() {}

    /** Returns the function that describes the runs of {@code state}. It asks for the queue at most once. */
    static Function<RunRecord, RunStatus> createRunDescriber(ClusterGateway cluster, ClusterState state) {
        var queue = new HashMap<Long, QueueEntry>();
        Function<RunRecord, RunStatus> describeRun = run -> {
            if (run.lifecycle().getState() != RunState.QUEUED) {
                return describeRun(run);
            }
            if (queue.isEmpty()) {
                queue.putAll(cluster.queryService(service -> service.describeQueue(state)));
            }
            QueueEntry entry = Objects.requireNonNull(queue.get(run.id()));
            return describeRun(run, entry.reason(), entry.position());
        };
        return run -> {
            RunStatus status = describeRun.apply(run);
            if (!run.isAwaitingSnapshot()) {
                return findRecovery(state, run)
                        .map(recovery -> status.withReason(
                                joinReasons(Stream.of(status.reason(), describeRecovery(describeRun.apply(recovery))))))
                        .orElse(status);
            }
            // The recomputation of a fork's first state is not listed itself.
            Stream<RunStatus> statuses = Stream.concat(
                    Stream.of(status),
                    state.getRecomputations(run.id()).stream().map(describeRun));
            return status.withReason(joinReasons(statuses.map(RunStatus::reason)));
        };
    }

    /** Omits repeated sentences, since a run and its recomputation often lack the same resource. */
    static String joinReasons(Stream<String> reasons) {
        return reasons.flatMap(SENTENCE_BOUNDARY::splitAsStream)
                .distinct()
                .collect(Collectors.joining(" "))
                .strip();
    }

    /** Returns the recomputation that {@code run} awaits after the loss of all replicas of a shard. */
    private static Optional<RunRecord> findRecovery(ClusterState state, RunRecord run) {
        if (run.lifecycle().getState() != RunState.PAUSED) {
            return Optional.empty();
        }
        return state.getRecomputations(run.id()).stream()
                .filter(other ->
                        other.submission().recomputation().orElseThrow().goal() == Submission.Goal.RECOVERY)
                .findFirst();
    }

    /** Rounds down to a multiple of 10%, because {@code tickgraph wait} prints every change of the reason. */
    private static String describeRecovery(RunStatus recovery) {
        long percentage = 10 * (10 * (recovery.committedTick() + 1L) / (recovery.finalTick() + 1L));
        return ("The recomputation is " + percentage + "% complete. " + recovery.reason()).strip();
    }

    /** Omits the position and the reason of a queued run. */
    public static RunStatus describeRun(RunRecord run) {
        boolean isRunning = run.lifecycle().getState() == RunState.RUNNING;
        // The export that waits for a recomputation also waits for its final snapshot.
        String reason = run.isInternal() && run.lifecycle().stall().isPresent()
                ? run.lifecycle().getStallReason()
                : run.lifecycle().getReason();
        return describeRun(run, isRunning && reason.isEmpty() ? run.activity().waitReason() : reason, -1);
    }

    private static RunStatus describeRun(RunRecord run, String reason, int queuePosition) {
        RunSpec spec = run.getSpec();
        Submission submission = run.submission();
        return new RunStatus(
                run.id(),
                run.lifecycle().getState(),
                reason,
                run.getCommittedTick(),
                run.getVerifiedTick(),
                spec.finalTick(),
                run.ownership().coordinator().map(NodeIdentity::name).orElse(""),
                submission.requestId(),
                spec.graphId(),
                spec.getShardCount(),
                submission.replicaCount(),
                spec.getForkTick(),
                formatSubmissionTime(submission),
                run.lifecycle().firstSuspectTick().orElse(-1),
                getParentRunId(run),
                submission.labels().name(),
                submission.labels().owner(),
                submission.labels().priority().formatName(),
                queuePosition,
                submission.labels().source().name(),
                submission.labels().source().overrides(),
                run.archives().targets().stream()
                        .map(target -> describeArchive(run, target))
                        .toList(),
                run.archives().source().map(RunArchives.Source::url).orElse(""));
    }

    private static ArchiveStatus describeArchive(RunRecord run, RunArchives.Target target) {
        return new ArchiveStatus(
                target.url(),
                target.getArchivedTick(),
                target.extent()
                        .map(extent ->
                                Instant.ofEpochMilli(extent.epochMillis()).toString())
                        .orElse(""),
                target.intervalSeconds(),
                target.isPending(run),
                target.lastAttempt().error());
    }

    static String formatSubmissionTime(Submission submission) {
        return Instant.ofEpochMilli(submission.epochMillis()).toString();
    }

    public static RunInputs describeInputs(RunRecord run) {
        boolean isListed = Lineages.isListed(run.getSpec().ancestors().getCount());
        return new RunInputs(
                run.getSpec().graphId(),
                indexSpecsByFirstTick(run).entrySet().stream()
                        .map(entry -> new RunInputs.Segment(
                                entry.getKey(),
                                isListed || entry.getKey() > run.getSpec().getForkTick()
                                        ? entry.getValue().resolveScenarioJson()
                                        : "",
                                entry.getValue().modelJar().orElse(null),
                                describeRunId(run.getExecutingRunId(entry.getKey())),
                                entry.getValue().resultSchema()))
                        .toList(),
                getParentRunId(run));
    }

    static RunCalendar describeCalendar(RunSpec spec) {
        TickCalendar calendar = spec.resultSchema().length > 0
                ? StoredSchema.decodeCalendar(spec.resultSchema())
                : Scenario.parseJson(spec.resolveScenarioJson()).findCalendar();
        return calendar == null
                ? new RunCalendar(null, 1)
                : new RunCalendar(calendar.startDate().toString(), calendar.ticksPerDay());
    }

    private static long getParentRunId(RunRecord run) {
        return describeRunId(
                run.getSpec().origin().map(RunSpec.Origin::parentRunId).orElse(RunSpec.UNKNOWN_RUN_ID));
    }

    private static long describeRunId(long runId) {
        return runId == RunSpec.UNKNOWN_RUN_ID ? -1 : runId;
    }

    static List<ShardStatus> describeShards(RunRecord run) {
        Activity activity = run.activity();
        var unplaced = new Activity.ShardLayout("", List.of(), -1);
        return IntStream.range(0, run.getSpec().getShardCount())
                .mapToObj(shard -> {
                    Activity.ShardLayout layout = activity.shards().isEmpty()
                            ? unplaced
                            : activity.shards().get(shard);
                    return new ShardStatus(
                            shard,
                            layout.worker(),
                            layout.replicas(),
                            run.isSleeping(shard),
                            layout.checkpointTick(),
                            activity.recoveryCounts()[shard]);
                })
                .toList();
    }

    /** {@code events} are those of {@code run}, which format version 1 stored outside its record. */
    static List<EventStatus> describeEvents(RunRecord run, List<RunEvent> events) {
        int ongoingCount =
                run.lifecycle().phase().isTerminal() ? 0 : run.activity().countPendingEvents();
        return IntStream.range(0, events.size())
                .mapToObj(index -> describeEvent(events.get(index), index >= events.size() - ongoingCount))
                .toList();
    }

    private static EventStatus describeEvent(RunEvent event, boolean isPending) {
        return new EventStatus(
                Instant.ofEpochMilli(event.epochMillis()).toString(),
                event.type().name().toLowerCase(Locale.ROOT),
                event.shard(),
                event.fromTick(),
                event.toTick(),
                event.worker(),
                event.detail(),
                event.delay().map(RunEvent.Delay::millis).orElse(-1L),
                event.delay().map(RunEvent.Delay::recoveryTick).orElse(-1),
                isPending && event.mayDelayRun());
    }

    /** The plans of the described ticks must be resident in {@code spec}. */
    public static Function<TickSummary, CommittedTick> createTickDescriber(RunSpec spec, Engine engine) {
        var counterNamesByForkTick = new HashMap<Integer, List<String>>();
        return summary -> {
            RunSpec tickSpec = spec.getSpecAt(summary.tick());
            return describeTick(
                    summary,
                    counterNamesByForkTick.computeIfAbsent(
                            tickSpec.getForkTick(),
                            _ -> engine.decodeGlobalPlan(tickSpec.globalPlan()).getCounterNames()));
        };
    }

    private static CommittedTick describeTick(TickSummary summary, List<String> counterNames) {
        Map<String, Long> counters = CommittedTick.nameCounters(counterNames, summary.counters());
        return new CommittedTick(
                summary.tick(),
                HexFormat.of().toHexDigits(summary.digest()),
                counters,
                summary.signalsSent(),
                summary.signalsApplied(),
                summary.executedShardCount());
    }

    private static NavigableMap<Integer, RunSpec> indexSpecsByFirstTick(RunRecord run) {
        NavigableMap<Integer, RunSpec> specs = new TreeMap<>();
        for (RunSpec spec : run.getSpec().listLineage()) {
            specs.put(spec.getForkTick() + 1, spec);
        }
        return specs;
    }
}
