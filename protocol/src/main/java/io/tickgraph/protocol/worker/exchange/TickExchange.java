package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.PeerMonitor;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.execution.LoadedShard;
import io.tickgraph.protocol.worker.execution.TickSource;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.storage.ShardSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of the barrier. It matches inboxes against manifests, and once all of the worker's released shards
 * have executed a tick, sends one frame to each peer and one report.
 */
public final class TickExchange implements TickSource {
    private final Environment environment;
    private final CoordinatorView coordinator;
    private final IntFunction<@Nullable LoadedShard> executors;
    private final IntConsumer onInputsArrived;

    /** Runs when no peer waits for this worker any more in the current tick. */
    private final Runnable onFramesSent;

    private final SignalHeap heap;

    /** By shard, the size of its last manifest. */
    private final int[] expectedBatchCounts;

    private final BatchSender sender;
    private final FrameRelay relay;
    private final BatchFetcher fetcher;
    private final TreeMap<Integer, ReleasedTick> releases = new TreeMap<>();
    private final TreeMap<Integer, TickInboxes> inboxesByTick = new TreeMap<>();

    /** The tick that each shard executes after each of its ticks, by {@link #encodeStep}. */
    private final Long2ObjectMap<ReleasedTick> successors = new Long2ObjectOpenHashMap<>();

    /** A report precedes its tick's frames, so it states the time that the previous tick's took. */
    private long lastEncodeNanos;

    public TickExchange(
            Environment environment,
            RunDescription run,
            CoordinatorView coordinator,
            PeerMonitor peers,
            SignalHeap heap,
            int minRelayWorkerCount,
            IntFunction<@Nullable LoadedShard> executors,
            IntConsumer onInputsArrived,
            Runnable onFramesSent) {
        this.environment = environment;
        this.coordinator = coordinator;
        this.heap = heap;
        this.executors = executors;
        this.onInputsArrived = onInputsArrived;
        this.onFramesSent = onFramesSent;
        expectedBatchCounts = new int[run.spec().getShardCount()];
        sender = new BatchSender(
                environment,
                run,
                coordinator,
                heap::getSendQueueLimitBytes,
                heap::hasSpillFiles,
                this::findPrimary,
                this::receiveLocalBatches);
        relay = new FrameRelay(environment, run, coordinator, minRelayWorkerCount, this::receiveFrame, onFramesSent);
        fetcher = new BatchFetcher(environment, run, coordinator, peers, this::findMissingBatches);
    }

    public void handleRelease(Order.Release release) {
        if (release.tick() <= coordinator.getCommittedTick()) {
            return;
        }
        ReleasedTick released = releases.computeIfAbsent(release.tick(), _ -> {
            fetcher.resetBackoff();
            fetcher.recordProgress();
            return new ReleasedTick(release, environment.getNanos());
        });
        for (Order.ShardRelease manifest : release.shards()) {
            released.addManifest(manifest, release.setupGlobals());
            expectedBatchCounts[manifest.shard()] = manifest.sources().getSize();
            successors.put(encodeStep(manifest.shard(), manifest.previousTick()), released);
        }
        finishIfExecuted(released);
        release.shards().forEach(manifest -> onInputsArrived.accept(manifest.shard()));
        if (relay.isEnabled(release.relayVersion())
                && release.shards().stream()
                        .anyMatch(manifest -> !getInboxes(release.tick() - 1)
                                .getInbox(manifest.shard())
                                .containsAll(manifest.sources()))) {
            fetcher.rerouteLateFrames(release.tick() - 1);
        }
    }

    public void handleBatches(String address, PeerMessage.Batches batches) {
        fetcher.recordFrame(address, batches);
        receiveFrame(batches);
    }

    public void handleBundle(String address, PeerMessage.Bundle bundle) {
        relay.handleBundle(address, bundle);
    }

    public void handleReroute(String address, PeerMessage.RerouteFrame request) {
        relay.rerouteFrame(address, request.tick());
    }

    public void handleFetch(String address, PeerMessage.FetchBatches fetch) {
        sender.handleFetch(address, fetch);
    }

    /** Requests what the {@code promoted} shards need from {@code firstTick} on, and stops waiting for demoted ones. */
    public void handlePlacement(int[] promoted, int firstTick) {
        if (promoted.length > 0) {
            fetcher.fetchForNewPrimaries(promoted, Math.max(firstTick, coordinator.getCommittedTick()));
        }
        fetcher.handlePlacement();
        sender.handlePlacement();
        relay.handlePlacement();
        for (int shard : promoted) {
            // A standby may have replayed a tick whose frames its predecessor never sent.
            LoadedShard primary = findPrimary(shard);
            if (primary != null) {
                handleOutbox(shard, primary.getPosition().tick());
            }
        }
        releases.values().forEach(this::finishIfExecuted);
    }

    public void dropCommittedTicks() {
        Map<Integer, ReleasedTick> committed = releases.headMap(coordinator.getCommittedTick(), true);
        for (ReleasedTick released : committed.values()) {
            released.visitManifests(
                    manifest -> successors.remove(encodeStep(manifest.shard(), manifest.previousTick())));
        }
        committed.clear();
        inboxesByTick.headMap(coordinator.getCommittedTick()).clear();
        relay.dropCommittedTicks();
        sender.dropObsoleteTransfers();
    }

    /** The batches of a dropped inbox are fetched again. */
    public void dropUnreadableInboxes() {
        inboxesByTick.values().forEach(TickInboxes::removeUnreadableInboxes);
    }

    public void visitBuffers(Consumer<SpillableBytes> visitor) {
        inboxesByTick.values().forEach(inboxes -> inboxes.visitBuffers(visitor));
        sender.visitBuffers(visitor);
    }

    @Override
    public @Nullable ReadyTick findReadyTick(int shard, int previousTick) {
        ReleasedTick released = successors.get(encodeStep(shard, previousTick));
        if (released == null) {
            return null;
        }
        Inbox inbox = getInboxes(released.tick - 1).getInbox(shard);
        ShardSet sources = released.getSources(shard);
        if (!inbox.containsAll(sources)) {
            return null;
        }
        Inbox.Content content = inbox.getContent();
        Supplier<long[]> setupLog = released.createSetupLogEncoder(shard);
        return new ReadyTick(
                released.tick, () -> content.assembleInputs(released.globals, setupLog.get(), sources, heap));
    }

    @Override
    public void handleOutbox(int shard, int tick) {
        TickInboxes consumed = inboxesByTick.get(tick - 1);
        if (consumed != null) {
            consumed.removeInbox(shard);
        }
        LoadedShard primary = findPrimary(shard);
        if (tick < coordinator.getCommittedTick() || primary == null) {
            return;
        }
        ReleasedTick released = releases.get(tick);
        // A large outbox is sent at once, so that its transfer overlaps the execution of other shards.
        if (released == null
                || !released.unreportedShards.get(shard)
                || BatchSender.isLarge(primary.findOutbox(tick))) {
            var source = new BitSet();
            source.set(shard);
            sender.sendOutboxes(tick, source);
        } else {
            released.unsentShards.set(shard);
        }
        if (released != null) {
            finishIfExecuted(released);
        }
    }

    private void finishIfExecuted(ReleasedTick released) {
        var reports = new ArrayList<Report.ShardReport>();
        BitSet unreported = released.unreportedShards;
        for (int shard = unreported.length() - 1; shard >= 0; shard = unreported.previousSetBit(shard - 1)) {
            if (coordinator.getPlacement().hasRole(shard, Role.PRIMARY)) {
                LoadedShard primary = executors.apply(shard);
                Report.ShardReport report = primary == null ? null : primary.findReport(released.tick);
                if (report == null) {
                    return;
                }
                reports.add(report);
            }
        }
        long executedNanos = environment.getNanos();
        var sources = (BitSet) released.unsentShards.clone();
        released.unsentShards.clear();
        unreported.clear();
        // The report goes first, so that its round trip overlaps the transfer of the frames.
        if (!reports.isEmpty()) {
            coordinator.sendReport(new Report.TickReport(
                    coordinator.getSender(),
                    released.tick,
                    reports,
                    released.lastStartNanos - released.releaseNanos,
                    executedNanos - released.lastStartNanos,
                    lastEncodeNanos));
        }
        // Relays wait for this worker even if all of its outboxes were large and have been sent already.
        if (!reports.isEmpty() && relay.isEnabled(released.relayVersion)) {
            released.relayVersion = Order.Release.NO_RELAY;
            relay.sendFrames(released.tick, sender.routeOutboxes(released.tick, sources));
        } else if (!sources.isEmpty()) {
            sender.sendOutboxes(released.tick, sources);
            onFramesSent.run();
        }
        lastEncodeNanos = sources.isEmpty() ? lastEncodeNanos : environment.getNanos() - executedNanos;
    }

    private void receiveFrame(PeerMessage.Batches batches) {
        byte[] data = batches.data().toArray();
        if (data.length > 0 && batches.tick() >= coordinator.getCommittedTick() && !heap.isOverflowing()) {
            BatchFrames.decode(data, getInboxes(batches.tick()));
            heap.recordAllocation(data.length);
            notifyCompleteInboxes(batches.tick());
        }
    }

    private void receiveLocalBatches(int tick, BatchSelection selection) {
        if (tick >= coordinator.getCommittedTick()) {
            BatchFrames.transferLocally(selection, getInboxes(tick));
            notifyCompleteInboxes(tick);
        }
    }

    private void notifyCompleteInboxes(int tick) {
        fetcher.recordProgress();
        TickInboxes inboxes = getInboxes(tick);
        BitSet shards = inboxes.takeChangedShards();
        ReleasedTick consumer = releases.get(tick + 1);
        if (consumer == null) {
            return;
        }
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            Order.ShardRelease manifest = consumer.findManifest(shard);
            if (manifest != null && inboxes.getInbox(shard).containsAll(manifest.sources())) {
                consumer.recordReadyShard(shard, environment.getNanos());
                onInputsArrived.accept(shard);
            }
        }
    }

    private List<BatchFetcher.MissingBatches> findMissingBatches() {
        var missing = new ArrayList<BatchFetcher.MissingBatches>();
        for (int shard : coordinator.getPlacement().memberShards) {
            LoadedShard primary = findPrimary(shard);
            ReleasedTick released = primary == null
                    ? null
                    : successors.get(encodeStep(shard, primary.getPosition().tick()));
            if (released != null) {
                Inbox inbox = getInboxes(released.tick - 1).getInbox(shard);
                missing.add(new BatchFetcher.MissingBatches(
                        released.tick - 1, shard, inbox.getMissingSources(released.getSources(shard))));
            }
        }
        return missing;
    }

    private static long encodeStep(int shard, int previousTick) {
        return ((long) previousTick << Integer.SIZE) | shard;
    }

    private @Nullable LoadedShard findPrimary(int shard) {
        return coordinator.getPlacement().hasRole(shard, Role.PRIMARY) ? executors.apply(shard) : null;
    }

    private TickInboxes getInboxes(int tick) {
        return inboxesByTick.computeIfAbsent(tick, _ -> new TickInboxes(expectedBatchCounts));
    }
}
