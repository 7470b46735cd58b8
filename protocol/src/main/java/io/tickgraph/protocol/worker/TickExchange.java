package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.storage.LogRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of the barrier. It matches inboxes against manifests, and once all of the worker's released shards
 * have executed a tick, sends one frame to each peer and one report.
 */
final class TickExchange {
    static final long FETCH_INTERVAL_NANOS = 100 * MILLISECOND_NANOS;

    private static final long MAX_FETCH_DELAY_NANOS = 600 * MILLISECOND_NANOS;

    /** A larger outbox is sent as soon as it exists, so that its transfer overlaps the execution of other shards. */
    private static final int EARLY_SEND_BYTES = 512 << 10;

    private final RunContext context;
    private final PeerMonitor peers;
    private final IntFunction<@Nullable LoadedShard> executors;
    private final TreeMap<Integer, ReleasedTick> releases = new TreeMap<>();
    private final TreeMap<Integer, Map<Integer, Inbox>> inboxesByTick = new TreeMap<>();

    /** The tick that each shard executes after each of its ticks. */
    private final Map<Step, ReleasedTick> successors = new HashMap<>();

    /** When a fetch from each peer was last answered with large frames. */
    private final Map<String, Long> largeAnswerNanos = new HashMap<>();

    private long lastProgressNanos;
    private long fetchDelayNanos = FETCH_INTERVAL_NANOS;

    private record Step(int shard, int previousTick) {}

    private static final class ReleasedTick {
        final int tick;
        final long[] globals;
        final long releaseNanos;
        final Map<Integer, Order.ShardRelease> manifests = new TreeMap<>();
        final BitSet unreported = new BitSet();
        final BitSet unsent = new BitSet();
        long lastStartNanos;

        ReleasedTick(Order.Release release, long nowNanos) {
            tick = release.tick();
            globals = release.globals();
            releaseNanos = nowNanos;
            lastStartNanos = nowNanos;
        }
    }

    TickExchange(RunContext context, PeerMonitor peers, IntFunction<@Nullable LoadedShard> executors) {
        this.context = context;
        this.peers = peers;
        this.executors = executors;
    }

    void handleRelease(Order.Release release) {
        if (release.tick() <= context.committedTick) {
            return;
        }
        ReleasedTick released = releases.computeIfAbsent(release.tick(), _ -> {
            recordProgress();
            return new ReleasedTick(release, lastProgressNanos);
        });
        for (Order.ShardRelease manifest : release.shards()) {
            released.manifests.put(manifest.shard(), manifest);
            released.unreported.set(manifest.shard());
            successors.put(new Step(manifest.shard(), manifest.previousTick()), released);
        }
        finishIfExecuted(released);
    }

    void handleBatches(PeerMessage.Batches batches) {
        if (batches.tick() >= context.committedTick) {
            BatchFrames.decode(batches, shard -> getInbox(batches.tick(), shard));
            lastProgressNanos = context.scope.getNanos();
            ReleasedTick consumer = releases.get(batches.tick() + 1);
            if (consumer != null) {
                consumer.lastStartNanos = lastProgressNanos;
            }
        }
    }

    ShardRunner.@Nullable ReadyTick findReadyTick(int shard, int previousTick) {
        ReleasedTick released = successors.get(new Step(shard, previousTick));
        if (released == null || !getMissingSources(released, shard).isEmpty()) {
            return null;
        }
        Inbox inbox = getInbox(released.tick - 1, shard);
        BitSet manifest = getManifest(released, shard);
        return new ShardRunner.ReadyTick(
                released.tick, () -> new LogRecord.Inputs(released.globals, inbox.assemble(manifest)));
    }

    /** Sends or queues the outbox that a primary has just produced or restored. */
    void handleOutbox(int shard, int tick) {
        Map<Integer, Inbox> consumed = inboxesByTick.get(tick - 1);
        if (consumed != null) {
            consumed.remove(shard);
        }
        if (tick < context.committedTick || !context.placement.hasRole(shard, Role.PRIMARY)) {
            return;
        }
        ReleasedTick released = releases.get(tick);
        List<BatchFrames.Source> outbox = collectOutboxes(tick, IntStream.of(shard));
        if (released == null || !released.unreported.get(shard) || isLarge(outbox)) {
            encodeFrames(tick, outbox).forEach(context.scope::send);
        } else {
            released.unsent.set(shard);
        }
        if (released != null) {
            finishIfExecuted(released);
        }
    }

    void handleFetch(String address, PeerMessage.FetchBatches fetch) {
        // Large frames may still be in transit, and repeating them would only delay them.
        Long lastLargeNanos = largeAnswerNanos.get(address);
        if (context.scope.getQueuedBytes(address) > 16L * EARLY_SEND_BYTES
                || (lastLargeNanos != null && context.scope.getNanos() - lastLargeNanos < SECOND_NANOS)) {
            return;
        }
        var ticks = new TreeSet<Integer>();
        for (int shard : context.placement.memberShards) {
            LoadedShard primary = findPrimary(shard);
            if (primary != null) {
                ticks.addAll(primary.outboxes
                        .subMap(fetch.firstTick(), true, fetch.lastTick(), true)
                        .keySet());
            }
        }
        for (int tick : ticks) {
            List<BatchFrames.Source> outboxes = collectOutboxes(
                    tick, context.placement.memberShards.stream().mapToInt(Integer::intValue));
            if (isLarge(outboxes)) {
                largeAnswerNanos.put(address, context.scope.getNanos());
                outboxes.forEach(outbox -> sendFrame(address, tick, List.of(outbox), fetch.destinations()));
            } else {
                sendFrame(address, tick, outboxes, fetch.destinations());
            }
        }
    }

    /** Requests what the {@code promoted} shards need from {@code firstTick} on, and stops waiting for demoted ones. */
    void handlePlacement(int[] promoted, int firstTick) {
        if (promoted.length > 0) {
            var fetch = new PeerMessage.FetchBatches(
                    context.generation, Math.max(firstTick, context.committedTick), Integer.MAX_VALUE, promoted);
            context.placement.shardsByPrimary.keySet().forEach(address -> peers.sendRequest(address, fetch));
        }
        fetchDelayNanos = FETCH_INTERVAL_NANOS;
        releases.values().forEach(this::finishIfExecuted);
    }

    /** Asks again for the batches that shards have been waiting for, since a frame or a placement may be lost or late. */
    void fetchMissingBatches() {
        if (context.scope.getNanos() - lastProgressNanos < fetchDelayNanos) {
            return;
        }
        lastProgressNanos = context.scope.getNanos();
        fetchDelayNanos =
                Math.min(fetchDelayNanos + FETCH_INTERVAL_NANOS / 2, MAX_FETCH_DELAY_NANOS - FETCH_INTERVAL_NANOS);
        var waitingByTick = new TreeMap<Integer, Map<String, BitSet>>();
        for (int shard : context.placement.memberShards) {
            LoadedShard primary = findPrimary(shard);
            ReleasedTick released = primary == null ? null : successors.get(new Step(shard, primary.position.tick()));
            if (released == null) {
                continue;
            }
            BitSet missing = getMissingSources(released, shard);
            context.placement.shardsByPrimary.forEach((address, sources) -> {
                if (Arrays.stream(sources).anyMatch(missing::get)) {
                    waitingByTick
                            .computeIfAbsent(released.tick - 1, _ -> new TreeMap<>())
                            .computeIfAbsent(address, _ -> new BitSet())
                            .set(shard);
                }
            });
        }
        waitingByTick.forEach((tick, waiting) -> waiting.forEach((address, shards) -> peers.sendRequest(
                address,
                new PeerMessage.FetchBatches(
                        context.generation, tick, tick, shards.stream().toArray()))));
    }

    void dropCommittedTicks() {
        Map<Integer, ReleasedTick> committed = releases.headMap(context.committedTick, true);
        for (ReleasedTick released : committed.values()) {
            released.manifests
                    .values()
                    .forEach(manifest -> successors.remove(new Step(manifest.shard(), manifest.previousTick())));
        }
        committed.clear();
        inboxesByTick.headMap(context.committedTick).clear();
    }

    private void finishIfExecuted(ReleasedTick released) {
        var reports = new ArrayList<Report.ShardReport>();
        for (int shard = released.unreported.length() - 1;
                shard >= 0;
                shard = released.unreported.previousSetBit(shard - 1)) {
            if (context.placement.hasRole(shard, Role.PRIMARY)) {
                LoadedShard primary = executors.apply(shard);
                Report.ShardReport report = primary == null ? null : primary.reports.get(released.tick);
                if (report == null) {
                    return;
                }
                reports.add(report);
            }
        }
        long executedNanos = context.scope.getNanos();
        Map<String, PeerMessage.Batches> frames =
                encodeFrames(released.tick, collectOutboxes(released.tick, released.unsent.stream()));
        released.unsent.clear();
        released.unreported.clear();
        if (!reports.isEmpty()) {
            context.sendReport(new Report.TickReport(
                    context.sender,
                    released.tick,
                    reports,
                    released.lastStartNanos - released.releaseNanos,
                    executedNanos - released.lastStartNanos,
                    context.scope.getNanos() - executedNanos));
        }
        // The report goes first, so that its round trip overlaps the transfer of the frames.
        frames.forEach(context.scope::send);
    }

    private Map<String, PeerMessage.Batches> encodeFrames(int tick, List<BatchFrames.Source> outboxes) {
        var frames = new LinkedHashMap<String, PeerMessage.Batches>();
        context.placement.shardsByPrimary.forEach((address, destinations) -> frames.compute(
                address, (_, _) -> BatchFrames.encode(context.generation, tick, outboxes, destinations)));
        return frames;
    }

    private void sendFrame(String address, int tick, List<BatchFrames.Source> outboxes, int[] destinations) {
        PeerMessage.Batches frame = BatchFrames.encode(context.generation, tick, outboxes, destinations);
        if (frame != null) {
            context.scope.send(address, frame);
        }
    }

    private List<BatchFrames.Source> collectOutboxes(int tick, IntStream shards) {
        var outboxes = new ArrayList<BatchFrames.Source>();
        shards.forEach(shard -> {
            LoadedShard primary = findPrimary(shard);
            BatchSet outbox = primary == null ? null : primary.outboxes.get(tick);
            if (outbox != null) {
                outboxes.add(new BatchFrames.Source(shard, outbox));
            }
        });
        return outboxes;
    }

    private static boolean isLarge(List<BatchFrames.Source> outboxes) {
        return outboxes.stream().anyMatch(source -> source.outbox().data().length > EARLY_SEND_BYTES);
    }

    private @Nullable LoadedShard findPrimary(int shard) {
        return context.placement.hasRole(shard, Role.PRIMARY) ? executors.apply(shard) : null;
    }

    private BitSet getMissingSources(ReleasedTick released, int shard) {
        return getInbox(released.tick - 1, shard).getMissingSources(getManifest(released, shard));
    }

    private static BitSet getManifest(ReleasedTick released, int shard) {
        return Objects.requireNonNull(released.manifests.get(shard)).sources();
    }

    private Inbox getInbox(int tick, int shard) {
        return inboxesByTick
                .computeIfAbsent(tick, _ -> new HashMap<>())
                .computeIfAbsent(shard, _ -> new Inbox(context.spec.getShardCount()));
    }

    private void recordProgress() {
        lastProgressNanos = context.scope.getNanos();
        fetchDelayNanos = FETCH_INTERVAL_NANOS;
    }
}
