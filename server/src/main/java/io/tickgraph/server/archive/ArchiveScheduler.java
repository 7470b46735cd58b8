package io.tickgraph.server.archive;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.ArchivedRun;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunArchives;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, updates the archives that are due, each in a thread of its own, and records the outcomes in the commit log. */
public final class ArchiveScheduler implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveScheduler.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

    /** For how long a request waits for the verification of its ticks, or for the last results of an ended run. */
    private static final Duration SETTLING_TIMEOUT = Duration.ofSeconds(10);

    /** An update outlasts this many requests that the cluster cannot serve, as during an election or the repair of a blob. */
    private static final int MAX_OUTAGE_COUNT = 30;

    private static final Duration OUTAGE_DELAY = Duration.ofSeconds(1);

    /** A store that blocks occupies one of these until its timeout. */
    private static final int MAX_CONCURRENT_UPDATE_COUNT = 16;

    private final ArchiveCluster cluster;
    private final TransferChannel channel;
    private final ArchiveRecovery recovery;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("archive").daemon().factory());
    private final Map<Key, Update> updatesByKey = new HashMap<>();

    private record Key(long runId, String url) {}

    private record Update(long startNanos, Future<Long> endNanos) {}

    public ArchiveScheduler(ArchiveCluster cluster, TransferChannel channel) {
        this.cluster = cluster;
        this.channel = channel;
        recovery = new ArchiveRecovery(cluster, channel, threads);
    }

    public void start() {
        threads.execute(() -> {
            try {
                while (true) {
                    Thread.sleep(POLL_INTERVAL);
                    pollState();
                }
            } catch (InterruptedException closed) {
                // The process is stopping.
            }
        });
    }

    private void pollState() {
        try {
            cluster.queryService(service -> Optional.of(service.getLocalState()).filter(_ -> service.isActingLeader()))
                    .ifPresent(state -> {
                        startDueUpdates(state);
                        recovery.startDueRecoveries(state);
                    });
        } catch (RuntimeException exception) {
            LOGGER.debug("Cannot schedule the archives", exception);
        }
    }

    private void startDueUpdates(ClusterState state) {
        var activeKeys = new HashSet<Key>();
        var dueKeys = new ArrayList<Key>();
        for (RunRecord run : state.runs()) {
            for (RunArchives.Target target : run.archives().targets()) {
                var key = new Key(run.id(), target.url());
                if (target.isActive(run) && activeKeys.add(key) && isDue(run, target, updatesByKey.get(key))) {
                    dueKeys.add(key);
                }
            }
        }
        updatesByKey.entrySet().removeIf(entry -> {
            if (findTarget(state, entry.getKey()).isEmpty()) {
                entry.getValue().endNanos().cancel(true);
            }
            return !activeKeys.contains(entry.getKey())
                    && entry.getValue().endNanos().isDone();
        });
        long runningCount = updatesByKey.values().stream()
                .filter(update -> !update.endNanos().isDone())
                .count();
        dueKeys.stream()
                .sorted(Comparator.comparingLong(key ->
                        findTarget(state, key).orElseThrow().lastAttempt().readSequence()))
                .limit(MAX_CONCURRENT_UPDATE_COUNT - runningCount)
                .forEach(key ->
                        updatesByKey.put(key, new Update(System.nanoTime(), threads.submit(() -> executeUpdate(key)))));
    }

    private static boolean isDue(RunRecord run, RunArchives.Target target, @Nullable Update last) {
        if (last == null || !last.endNanos().isDone()) {
            return last == null;
        }
        if (target.hasOpenRequest() || (target.isPending(run) && run.lifecycle().isRetired())) {
            return true;
        }
        if (target.hasSuspectTicks(run) || !target.lastAttempt().error().isEmpty()) {
            long endNanos = last.endNanos().state() == Future.State.SUCCESS
                    ? last.endNanos().resultNow()
                    : last.startNanos();
            return System.nanoTime() - endNanos >= RETRY_INTERVAL.toNanos();
        }
        return System.nanoTime() - last.startNanos() >= TimeUnit.SECONDS.toNanos(target.intervalSeconds());
    }

    private static Optional<RunArchives.Target> findTarget(ClusterState state, Key key) {
        return state.findRun(key.runId()).flatMap(run -> run.archives().findTarget(key.url()));
    }

    /** Returns the time of its end. Without a quorum it throws, and the archive stays due. */
    private long executeUpdate(Key key) throws InterruptedException {
        ClusterState state = cluster.readState();
        RunRecord run = state.findRun(key.runId()).orElseThrow();
        GraphRecord graph = state.findGraph(run.getSpec().graphId()).orElseThrow();
        Optional<RunArchives.Extent> extent = Optional.empty();
        String error = "";
        int outageCount = 0;
        while (extent.isEmpty() && error.isEmpty()) {
            try {
                var update = new ArchiveUpdate(cluster, channel, new ArchiveUrl(key.url()), run);
                BlobRef inputs = update.writeInputs(run, graph);
                state = readSettledState(key);
                long readMillis = System.currentTimeMillis();
                run = state.findRun(key.runId()).orElseThrow();
                extent = update.writeRun(run, graph, inputs).map(content -> describeExtent(content, readMillis));
            } catch (IOException | InvalidInputException | OutOfMemoryError failure) {
                error = Failures.describeFailure(failure);
            } catch (RuntimeException outage) {
                error = ++outageCount < MAX_OUTAGE_COUNT ? "" : Failures.describeFailure(outage);
                Thread.sleep(OUTAGE_DELAY);
            }
        }
        if (extent.isPresent()) {
            LOGGER.info(
                    "runId={} is archived up to tick={} in {}",
                    run.id(),
                    extent.get().tick(),
                    key.url());
        } else {
            LOGGER.warn("Cannot archive runId={} to {}: {}", run.id(), key.url(), error);
        }
        var attempt = new RunArchives.Attempt(state.sequence(), run.lifecycle().isRetired(), error);
        cluster.proposeCommand(new Command.RecordArchive(run.id(), key.url(), attempt, extent));
        return System.nanoTime();
    }

    private static RunArchives.Extent describeExtent(ArchivedRun run, long epochMillis) {
        return new RunArchives.Extent(
                run.getTick(),
                run.artifacts().snapshots().stream()
                        .mapToInt(Artifacts.Snapshot::getTick)
                        .max()
                        .orElse(-1),
                epochMillis);
    }

    /** Returns a current state, after waiting briefly for what the run is about to add to it. */
    private ClusterState readSettledState(Key key) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + SETTLING_TIMEOUT.toNanos();
        while (true) {
            ClusterState state = cluster.readState();
            RunRecord run = state.findRun(key.runId()).orElseThrow();
            if (isSettled(run, findTarget(state, key).orElseThrow()) || System.nanoTime() - deadlineNanos >= 0) {
                return state;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static boolean isSettled(RunRecord run, RunArchives.Target target) {
        if (run.lifecycle().phase().isTerminal()) {
            return run.lifecycle().isRetired() && !run.lacksOutputs();
        }
        // A paused run stores its rows at once.
        int tick = run.lifecycle().isPausedByUser()
                ? Math.min(run.getOutputTick(), ArchivedRun.findArchivableTick(run))
                : ArchivedRun.findArchivableTick(run);
        return !target.hasOpenRequest() || tick >= target.requestedTick();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
