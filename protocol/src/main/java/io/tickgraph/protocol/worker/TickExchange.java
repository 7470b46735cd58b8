package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of the barrier. It matches inboxes against manifests, and once all of the worker's released shards
 * have executed a tick, sends one frame to each peer and one report.
 */
final class TickExchange {
    static final long FETCH_INTERVAL_NANOS = 100 * MILLISECOND_NANOS;

    private static final long MAX_FETCH_DELAY_NANOS = 600 * MILLISECOND_NANOS;

    private final RunContext context;
    private final PeerMonitor peers;
    private final IntFunction<@Nullable LoadedShard> executors;
    private final IntConsumer onInboxComplete;

    private final BatchSender sender;
    private final FrameRelay relay;
    private final TreeMap<Integer, ReleasedTick> releases = new TreeMap<>();
    private final TreeMap<Integer, Map<Integer, Inbox>> inboxesByTick = new TreeMap<>();

    /** The tick that each shard executes after each of its ticks. */
    private final Map<Step, ReleasedTick> successors = new HashMap<>();

    /** The number of the last frame from each peer. */
    private final Map<String, Long> lastFrameNumbers = new HashMap<>();

    /** A report precedes its tick's frames, so it states the time that the previous tick's took. */
    private long lastEncodeNanos;

    private long lastProgressNanos;
    private long fetchDelayNanos = FETCH_INTERVAL_NANOS;

    private record Step(int shard, int previousTick) {}

    private record MissingBatches(BitSet sources, BitSet destinations) {}

    private static final class ReleasedTick {
        final int tick;
        final long[] globals;
        final int relayVersion;
        final long releaseNanos;
        final Map<Integer, Order.ShardRelease> manifests = new HashMap<>();
        final BitSet unreported = new BitSet();
        final BitSet unsent = new BitSet();
        long lastStartNanos;
        boolean hasRelayed;

        ReleasedTick(Order.Release release, long nowNanos) {
            tick = release.tick();
            globals = release.globals();
            relayVersion = release.relayVersion();
            releaseNanos = nowNanos;
            lastStartNanos = nowNanos;
        }
    }

    TickExchange(
            RunContext context,
            PeerMonitor peers,
            IntFunction<@Nullable LoadedShard> executors,
            IntConsumer onInboxComplete) {
        this.context = context;
        this.peers = peers;
        this.executors = executors;
        this.onInboxComplete = onInboxComplete;

        sender = new BatchSender(context, this::findPrimary, this::receiveLocalOutboxes);
        relay = new FrameRelay(context, this::receiveFrame);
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

    void handleBatches(String address, PeerMessage.Batches batches) {
        lastFrameNumbers.put(address, batches.frameNumber());
        receiveFrame(batches);
    }

    void handleBundle(String address, PeerMessage.Bundle bundle) {
        relay.handleBundle(address, bundle);
    }

    private void receiveFrame(PeerMessage.Batches batches) {
        if (batches.sources().length == 0) {
            // Nothing is in transit from this peer, so a batch that is still missing can be fetched without delay.
            lastProgressNanos = context.scope.getNanos() - fetchDelayNanos;
        } else if (batches.tick() >= context.committedTick) {
            BatchFrames.decode(batches, getInboxes(batches.tick()));
            notifyCompleteInboxes(batches.tick(), batches.destinations());
        }
    }

    ShardRunner.@Nullable ReadyTick findReadyTick(int shard, int previousTick) {
        ReleasedTick released = successors.get(new Step(shard, previousTick));
        if (released == null) {
            return null;
        }
        Inbox inbox = getInboxes(released.tick - 1).apply(shard);
        BitSet manifest = getManifest(released, shard);
        return inbox.containsAll(manifest)
                ? new ShardRunner.ReadyTick(released.tick, () -> inbox.assembleInputs(released.globals, manifest))
                : null;
    }

    /** Sends or queues the outbox that a primary has just produced or restored. */
    void handleOutbox(int shard, int tick) {
        Map<Integer, Inbox> consumed = inboxesByTick.get(tick - 1);
        if (consumed != null) {
            consumed.remove(shard);
        }
        LoadedShard primary = findPrimary(shard);
        if (tick < context.committedTick || primary == null) {
            return;
        }
        ReleasedTick released = releases.get(tick);
        // A large outbox is sent at once, so that its transfer overlaps the execution of other shards.
        if (released == null || !released.unreported.get(shard) || BatchSender.isLarge(primary.outboxes.get(tick))) {
            var source = new BitSet();
            source.set(shard);
            sender.sendOutboxes(tick, source);
        } else {
            released.unsent.set(shard);
        }
        if (released != null) {
            finishIfExecuted(released);
        }
    }

    void handleFetch(String address, PeerMessage.FetchBatches fetch) {
        sender.handleFetch(address, fetch);
    }

    /** Requests what the {@code promoted} shards need from {@code firstTick} on, and stops waiting for demoted ones. */
    void handlePlacement(int[] promoted, int firstTick) {
        if (promoted.length > 0) {
            var allSources = new BitSet();
            allSources.set(0, context.spec.getShardCount());
            var fetch = new PeerMessage.FetchBatches(
                    context.generation,
                    Math.max(firstTick, context.committedTick),
                    Integer.MAX_VALUE,
                    allSources,
                    promoted,
                    OptionalLong.empty());
            context.placement.shardsByPrimary.keySet().forEach(address -> peers.sendRequest(address, fetch));
        }
        fetchDelayNanos = FETCH_INTERVAL_NANOS;
        sender.handlePlacement();
        relay.handlePlacement();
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
        findMissingBatches()
                .forEach((tick, missingByAddress) -> missingByAddress.forEach((address, missing) -> peers.sendRequest(
                        address,
                        new PeerMessage.FetchBatches(
                                context.generation,
                                tick,
                                tick,
                                missing.sources(),
                                missing.destinations().stream().toArray(),
                                OptionalLong.of(lastFrameNumbers.getOrDefault(address, 0L))))));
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
        relay.dropCommittedTicks();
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
        var sources = (BitSet) released.unsent.clone();
        released.unsent.clear();
        released.unreported.clear();
        // The report goes first, so that its round trip overlaps the transfer of the frames.
        if (!reports.isEmpty()) {
            context.sendReport(new Report.TickReport(
                    context.sender,
                    released.tick,
                    reports,
                    released.lastStartNanos - released.releaseNanos,
                    executedNanos - released.lastStartNanos,
                    lastEncodeNanos));
        }
        // Relays wait for this worker even if all of its outboxes were large and have been sent already.
        boolean isRelayed = !reports.isEmpty() && !released.hasRelayed && relay.isEnabled(released.relayVersion);
        if (isRelayed || !sources.isEmpty()) {
            if (isRelayed) {
                released.hasRelayed = true;
                relay.sendFrames(released.tick, sender.routeOutboxes(released.tick, sources));
            } else {
                sender.sendOutboxes(released.tick, sources);
            }
            lastEncodeNanos = context.scope.getNanos() - executedNanos;
        }
    }

    private void receiveLocalOutboxes(int tick, List<BatchFrames.Source> outboxes, int[] destinations) {
        if (tick >= context.committedTick) {
            BatchFrames.transferLocally(outboxes, destinations, getInboxes(tick));
            notifyCompleteInboxes(tick, destinations);
        }
    }

    private void notifyCompleteInboxes(int tick, int[] destinations) {
        lastProgressNanos = context.scope.getNanos();
        ReleasedTick consumer = releases.get(tick + 1);
        if (consumer == null) {
            return;
        }
        Map<Integer, Inbox> inboxes = inboxesByTick.getOrDefault(tick, Map.of());
        for (Integer shard : destinations) {
            Order.ShardRelease manifest = consumer.manifests.get(shard);
            Inbox inbox = inboxes.get(shard);
            if (manifest != null && inbox != null && inbox.containsAll(manifest.sources())) {
                consumer.lastStartNanos = lastProgressNanos;
                onInboxComplete.accept(shard);
            }
        }
    }

    /** Returns what the primaries wait for, by the tick and the address of the sender. */
    private Map<Integer, Map<String, MissingBatches>> findMissingBatches() {
        var missingByTick = new TreeMap<Integer, Map<String, MissingBatches>>();
        for (int shard : context.placement.memberShards) {
            LoadedShard primary = findPrimary(shard);
            ReleasedTick released = primary == null ? null : successors.get(new Step(shard, primary.position.tick()));
            if (released == null) {
                continue;
            }
            BitSet missingSources =
                    getInboxes(released.tick - 1).apply(shard).getMissingSources(getManifest(released, shard));
            context.placement.shardsByPrimary.forEach((address, sources) -> Arrays.stream(sources)
                    .filter(missingSources::get)
                    .forEach(source -> {
                        MissingBatches missing = missingByTick
                                .computeIfAbsent(released.tick - 1, _ -> new TreeMap<>())
                                .computeIfAbsent(address, _ -> new MissingBatches(new BitSet(), new BitSet()));
                        missing.sources().set(source);
                        missing.destinations().set(shard);
                    }));
        }
        return missingByTick;
    }

    private @Nullable LoadedShard findPrimary(int shard) {
        return context.placement.hasRole(shard, Role.PRIMARY) ? executors.apply(shard) : null;
    }

    private static BitSet getManifest(ReleasedTick released, int shard) {
        return Objects.requireNonNull(released.manifests.get(shard)).sources();
    }

    /** Returns the function that finds or creates a shard's inbox for the batches of {@code tick}. */
    private IntFunction<Inbox> getInboxes(int tick) {
        Map<Integer, Inbox> inboxes = inboxesByTick.computeIfAbsent(tick, _ -> new HashMap<>());
        return shard -> inboxes.computeIfAbsent(shard, _ -> new Inbox(context.spec.getShardCount()));
    }

    private void recordProgress() {
        lastProgressNanos = context.scope.getNanos();
        fetchDelayNanos = FETCH_INTERVAL_NANOS;
    }
}
