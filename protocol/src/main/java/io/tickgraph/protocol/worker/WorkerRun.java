package io.tickgraph.protocol.worker;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Connects the components that serve one generation of one run on a worker, and dispatches its messages to them. */
final class WorkerRun implements ReplicaStore.Listener, ShardRunner.Host {

    private final RunContext context;
    private final ReplicaStore store;
    private final RunInputs inputs;
    private final PeerMonitor peers;
    private final TickExchange exchange;
    private final LogSender logSender;
    private final LogFollower logFollower;
    private final CheckpointServer checkpointServer;
    private final CheckpointDownloader checkpointDownloader;
    private final CheckpointWriter checkpointWriter;
    private final JobRunner jobs;
    private final VerificationRounds verificationRounds;
    private final WarmTopologies warmTopologies;
    private final @Nullable ShardRunner[] runners;

    private int placementEpoch;

    WorkerRun(RunContext context, ReplicaRecovery recovery) {
        this.context = context;
        runners = new ShardRunner[context.spec.getShardCount()];
        store = new ReplicaStore(context, recovery, this);
        inputs = new RunInputs(context, store, this::advanceAll);
        peers = new PeerMonitor(context.scope);
        logSender = new LogSender(context, store);
        exchange = new TickExchange(
                context, peers, this::findExecutor, shard -> getRunner(shard).startNextTask());
        verificationRounds = new VerificationRounds(
                context.scope, shard -> getRunner(shard).requestVerification(), logSender::sendPendingRecords);
        logFollower = new LogFollower(context, store, peers);
        checkpointServer = new CheckpointServer(context, store);
        checkpointDownloader = new CheckpointDownloader(context, store, this::findExecutor);
        checkpointWriter = new CheckpointWriter(context, store, this::getRunner, checkpointServer::isBeingDownloaded);
        jobs = new JobRunner(context, this::getRunner);
        warmTopologies = new WarmTopologies(context);
        context.scope.scheduleRepeatedly(Worker.HEARTBEAT_INTERVAL_NANOS, warmTopologies::updateCopies);
        context.scope.scheduleRepeatedly(TickExchange.FETCH_INTERVAL_NANOS / 2, exchange::fetchMissingBatches);
        context.scope.scheduleRepeatedly(LogFollower.RESUBSCRIBE_INTERVAL_NANOS, logFollower::resubscribeSilentShards);
        context.scope.scheduleRepeatedly(RunInputs.RETRY_INTERVAL_NANOS, inputs::acquireInputs);
    }

    /** Handles an order of the current epoch. */
    void handleOrder(Order order) {
        switch (order) {
            case Order.Descriptor _ -> {}
            case Order.Placement placement -> handlePlacement(placement);
            case Order.Release release -> {
                exchange.handleRelease(release);
                release.shards().forEach(manifest -> getRunner(manifest.shard()).startNextTask());
            }
            case Order.Poll poll -> handlePoll(poll);
            case Order.JobRequest request -> jobs.handleRequest(request);
            case Order.FlipBit flip -> {
                if (context.worker.settings.allowsFaultInjection()) {
                    getRunner(flip.shard())
                            .runExclusively(
                                    _ -> executor -> {
                                        executor.flipStateBit(flip.bitIndex());
                                        return flip;
                                    },
                                    _ -> {},
                                    () -> {});
                }
            }
        }
    }

    /** Handles a message of the current generation. */
    void handlePeerMessage(String address, PeerMessage message) {
        switch (message) {
            case PeerMessage.Batches batches -> exchange.handleBatches(address, batches);
            case PeerMessage.Bundle bundle -> exchange.handleBundle(address, bundle);
            case PeerMessage.FetchBatches fetch -> {
                context.scope.send(address, new PeerMessage.Acknowledgement(context.generation));
                exchange.handleFetch(address, fetch);
            }
            case PeerMessage.Subscribe subscribe -> {
                context.scope.send(address, new PeerMessage.Acknowledgement(context.generation));
                logSender.handleSubscribe(address, subscribe);
            }
            case PeerMessage.Acknowledgement _ -> peers.handleAcknowledgement(address);
            case PeerMessage.Records records -> logFollower.handleRecords(records);
            case PeerMessage.RejectCursor rejection -> logFollower.handleRejection(address, rejection);
            case PeerMessage.CheckpointOffer offer -> checkpointDownloader.handleOffer(address, offer);
            case PeerMessage.ChunkRequest request -> checkpointServer.handleRequest(address, request);
            case PeerMessage.Chunk chunk -> checkpointDownloader.handleChunk(address, chunk);
        }
    }

    /** Returns what must be closed, in order, once the run has no pending task. */
    List<AutoCloseable> takeResources() {
        var resources = new ArrayList<AutoCloseable>(store.log.getOpenFiles());
        resources.addAll(checkpointDownloader.getOpenFiles());
        resources.addAll(checkpointWriter.getOpenFiles());
        resources.addAll(warmTopologies.takeResources());
        for (ShardRunner runner : runners) {
            if (runner != null) {
                resources.addAll(runner.slot.takeResources());
            }
        }
        return resources;
    }

    private void handlePlacement(Order.Placement order) {
        LocalPlacement previous = context.placement;
        int ownIndex = order.workers().indexOf(context.worker.settings.identity());
        if (ownIndex < 0 || order.version() <= getPlacementVersion()) {
            return;
        }
        var placement = new LocalPlacement(order, ownIndex);
        placementEpoch = order.run().epoch();
        context.placement = placement;
        for (int shard = 0; shard < context.spec.getShardCount(); shard++) {
            if (store.getReplica(shard).contradicts(placement.getShard(shard).committed())) {
                store.dropReplica(shard);
            }
        }
        context.recordCommit(order.committedTick());
        // Demoted shards release their memory before promoted ones reserve theirs.
        previous.memberShards.stream()
                .filter(shard -> !placement.needsExecutor(shard))
                .forEach(shard -> getRunner(shard).startNextTask());
        advanceAll();
        int[] promoted = placement.memberShards.stream()
                .filter(shard -> placement.hasRole(shard, Role.PRIMARY) && !previous.hasRole(shard, Role.PRIMARY))
                .mapToInt(Integer::intValue)
                .toArray();
        exchange.handlePlacement(
                promoted,
                Arrays.stream(promoted)
                        .map(shard -> store.getReplica(shard).getLastPosition().tick())
                        .min()
                        .orElse(0));
        logSender.handlePlacement();
        checkpointDownloader.handlePlacement();
        logFollower.subscribeShards(
                placement.memberShards.stream()
                        .filter(shard -> !previous.isMember(shard)
                                || !Objects.equals(previous.findRemoteSource(shard), placement.findRemoteSource(shard)))
                        .toList(),
                true);
    }

    private int getPlacementVersion() {
        return placementEpoch == context.sender.run().epoch() ? context.placement.version : 0;
    }

    private void handlePoll(Order.Poll poll) {
        context.recordCommit(poll.committedTick());
        context.sealedTick = Math.max(context.sealedTick, poll.sealedTick());
        exchange.dropCommittedTicks();
        var statuses = new ArrayList<Report.ReplicaStatus>();
        for (int shard = 0; shard < context.spec.getShardCount(); shard++) {
            Replica replica = store.getReplica(shard);
            if (context.placement.isMember(shard) || !replica.isEmpty()) {
                releaseObsoleteData(replica);
                statuses.add(describeReplica(replica, poll.completedTick()));
            }
        }
        String storageError = store.log.getError().isEmpty() ? context.getRecentStorageError() : store.log.getError();
        context.sendReport(new Report.Status(
                context.sender,
                poll.pollId(),
                getPlacementVersion(),
                statuses,
                store.log.getBacklogNanos(),
                storageError,
                peers.getUnreachableAddresses(),
                context.findEarliestFault(),
                computeLogHeadroomBytes()));
        advanceRunners();
        checkpointWriter.advanceCheckpoints();
    }

    /** Unlimited unless a checkpoint is on its way. The margin is for released ticks and other workers on the disk. */
    private long computeLogHeadroomBytes() {
        for (int shard : context.placement.memberShards) {
            if (store.getReplica(shard).logBytes > context.computeLogLimitBytes(shard)
                    && (context.placement.hasRole(shard, Role.PRIMARY) || checkpointDownloader.hasDownload(shard))) {
                return context.worker.freeDiskBytes - store.log.getSizeBytes();
            }
        }
        return Long.MAX_VALUE;
    }

    private void releaseObsoleteData(Replica replica) {
        int shard = replica.shard;
        LocalPlacement placement = context.placement;
        // A replica that is ahead of the committed tick may hold commits of which a stale coordinator knows nothing.
        if (!placement.isMember(shard)
                && getPlacementVersion() > 0
                && placement.getShard(shard).isFullyReplicated()
                && replica.getLastPosition().tick() <= context.committedTick) {
            store.dropReplica(shard);
        }
        replica.evictRecords(placement.needsExecutor(shard) ? context.committedTick : Integer.MAX_VALUE);
        LoadedShard executor = findExecutor(shard);
        if (executor != null) {
            executor.dropObsoleteResults(context.committedTick, context.sealedTick);
        }
    }

    private Report.ReplicaStatus describeReplica(Replica replica, int completedTick) {
        ExecutorSlot slot = getRunner(replica.shard).slot;
        LoadedShard loaded = slot.getLoaded();
        return new Report.ReplicaStatus(
                replica.shard,
                store.log.hasUnconfirmedSegment() ? replica.checkpoint : replica.getDurablePosition(completedTick),
                Math.max(
                        replica.getLastPosition().tick(),
                        loaded == null || loaded.unverifiedRecords.isEmpty() ? -1 : loaded.position.tick()),
                replica.checkpoint.tick(),
                inputs.hasInputs(replica.shard),
                Optional.ofNullable(slot.getLoaded()).map(LoadedShard::takeStatus),
                slot.lacksMemory());
    }

    private void advanceAll() {
        inputs.acquireInputs();
        advanceRunners();
    }

    private void advanceRunners() {
        context.placement.memberShards.forEach(shard -> getRunner(shard).startNextTask());
    }

    private ShardRunner getRunner(int shard) {
        ShardRunner runner = runners[shard];
        if (runner == null) {
            runner = new ShardRunner(context, store, shard, this);
            runners[shard] = runner;
        }
        return runner;
    }

    private @Nullable LoadedShard findExecutor(int shard) {
        return getRunner(shard).slot.getLoaded();
    }

    @Override
    public void handleAppend(int shard) {
        logSender.handleAppend(shard);
        getRunner(shard).startNextTask();
    }

    @Override
    public void handleRebase(int shard) {
        logSender.handleRebase(shard);
        if (store.getReplica(shard).entries.isEmpty()) {
            logFollower.subscribeShards(List.of(shard), true);
        }
        getRunner(shard).startNextTask();
    }

    @Override
    public @Nullable ShardProgram getProgram() {
        return inputs.getProgram();
    }

    @Override
    public ShardRunner.@Nullable ReadyTick findReadyTick(int shard, int previousTick) {
        return exchange.findReadyTick(shard, previousTick);
    }

    @Override
    public VerificationRounds getVerificationRounds() {
        return verificationRounds;
    }

    @Override
    public void handleOutbox(int shard, int tick) {
        exchange.handleOutbox(shard, tick);
    }
}
