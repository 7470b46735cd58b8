package io.tickgraph.protocol.worker;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.PeerMonitor;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.exchange.TickExchange;
import io.tickgraph.protocol.worker.execution.BlockedTaskMonitor;
import io.tickgraph.protocol.worker.execution.CheckpointWriter;
import io.tickgraph.protocol.worker.execution.GraphVerifier;
import io.tickgraph.protocol.worker.execution.JobRunner;
import io.tickgraph.protocol.worker.execution.LoadedShard;
import io.tickgraph.protocol.worker.execution.LocalReplays;
import io.tickgraph.protocol.worker.execution.MemoryBudget;
import io.tickgraph.protocol.worker.execution.ProcessAssignment;
import io.tickgraph.protocol.worker.execution.ReserveQueue;
import io.tickgraph.protocol.worker.execution.ShardLoader;
import io.tickgraph.protocol.worker.execution.ShardRunner;
import io.tickgraph.protocol.worker.execution.SnapshotWriter;
import io.tickgraph.protocol.worker.execution.Topologies;
import io.tickgraph.protocol.worker.execution.VerificationQueue;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaRecovery;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.protocol.worker.replication.CheckpointDownloader;
import io.tickgraph.protocol.worker.replication.CheckpointServer;
import io.tickgraph.protocol.worker.replication.LogFollower;
import io.tickgraph.protocol.worker.replication.LogSender;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Connects the components that serve one generation of one run on a worker, and dispatches its messages to them. */
final class WorkerRun implements ReplicaStore.Listener {
    private final TaskScope scope;
    private final RunDescription run;
    private final CoordinatorSession session;
    private final boolean allowsFaultInjection;
    private final MonitoredDisk disk;
    private final ReplicaStore store;
    private final RunInputs inputs;
    private final SignalHeap heap;
    private final ShardLoader loader;
    private final PeerMonitor peers;
    private final TickExchange exchange;
    private final LogSender logSender;
    private final LogFollower logFollower;
    private final VerificationQueue verifications;
    private final GraphVerifier graphVerifier;
    private final ReserveQueue reserves;
    private final CheckpointServer checkpointServer;
    private final CheckpointDownloader checkpointDownloader;
    private final CheckpointWriter checkpointWriter;
    private final JobRunner jobs;
    private final LocalReplays localReplays;
    private final @Nullable ShardRunner[] runners;

    /** The shards that have had a record of the message that is being handled, so that one task replays them all. */
    private @Nullable BitSet receivingShards;

    private Order.@Nullable Poll unansweredPoll;

    WorkerRun(WorkerServices services, RunSlot.Generation generation, ReplicaRecovery recovery) {
        WorkerSettings settings = services.settings();
        TransferScheduler transfers = services.transfers();
        scope = generation.scope();
        run = generation.description();
        session = generation.session();
        allowsFaultInjection = settings.allowsFaultInjection();
        runners = new ShardRunner[run.spec().getShardCount()];
        disk = services.disk();
        store = new ReplicaStore(scope, session, recovery, this);
        inputs = new RunInputs(
                scope, run, session, services.engine(), services.blobs(), store, transfers, this::advanceAll);
        inputs.reusePrograms(generation.programs());
        var topologies = new Topologies(
                scope,
                run,
                session,
                services.blobs(),
                services.residentBlobs(),
                services.memory(),
                generation.resources());
        heap = new SignalHeap(
                scope,
                services.heap(),
                run.getId(),
                store.getDirectory(),
                new SignalHolders(scope, session, store, this::findLoaded, this::visitOtherBuffers));
        var processes = new ProcessAssignment(
                session, inputs::getPrograms, run.spec().getPolicy().checksDeterminism());
        Function<MemoryBudget.Use, ShardLoader> createLoader = use -> new ShardLoader(
                run, topologies, store.getDirectory(), services.memory(), heap, generation.resources(), processes, use);
        loader = createLoader.apply(MemoryBudget.Use.MEMBER);
        ShardLoader replayLoader = createLoader.apply(MemoryBudget.Use.LOCAL_REPLAY);
        peers = new PeerMonitor(scope);
        exchange = new TickExchange(
                scope,
                run,
                session,
                peers,
                heap,
                settings.minRelayWorkerCount(),
                this::findLoaded,
                this::advanceRunner,
                this::handleTickEnd);
        logSender = new LogSender(scope, run, session, store, transfers);
        logFollower = new LogFollower(scope, run, session, store, peers);
        verifications = new VerificationQueue(
                scope,
                shard -> getRunner(shard).requestVerification(),
                logSender::hasSubscribedSuccessor,
                logSender::sendPendingRecords);
        graphVerifier = new GraphVerifier(scope);
        reserves = new ReserveQueue(settings.coreCount());
        localReplays = new LocalReplays(
                scope,
                run.spec(),
                session,
                store,
                services.memory(),
                replayLoader::tryHoldReplayHeap,
                processes,
                this::getRunner,
                shard -> createRunner(replayLoader, shard));
        checkpointServer = new CheckpointServer(scope, run, store, transfers);
        checkpointDownloader = new CheckpointDownloader(
                scope, run, session, store, transfers, this::getExecutorTick, loader::fitsBesidePrimaries);
        checkpointWriter = new CheckpointWriter(
                scope,
                run,
                session,
                store,
                transfers,
                this::getRunner,
                checkpointServer::isBeingDownloaded,
                localReplays::defersReplay);
        var snapshots = new SnapshotWriter(
                scope,
                run,
                session,
                services.memory(),
                services.blobs(),
                store.getDirectory(),
                transfers,
                checkpointWriter,
                this::getRunner);
        jobs = new JobRunner(
                scope, run, session, services.blobs(), store.getDirectory(), snapshots, heap, this::getRunner);
        var blockedTasks = new BlockedTaskMonitor(scope, this::listPrimaries, this::listAwaitedReplays);
        scope.scheduleRepeatedly(blockedTasks.getCheckIntervalNanos(), blockedTasks::checkPrimaries);
    }

    /** Handles an order of the current epoch. */
    void handleOrder(Order order) {
        LocalPlacement previous = session.getPlacement();
        switch (order) {
            case Order.Placement placement when session.acceptPlacement(placement) -> applyPlacement(previous);
            case Order.PlacementChange change when session.acceptPlacementChange(change) -> applyPlacement(previous);
            case Order.Release release -> exchange.handleRelease(release);
            case Order.Poll poll -> handlePoll(poll);
            case Order.JobRequest request -> jobs.handleRequest(request);
            case Order.DropReplica drop -> dropAbandonedReplica(drop.shard(), drop.checkpointTick());
            case Order.FlipBit flip
            when allowsFaultInjection -> getRunner(flip.shard()).flipStateBit(flip.bitIndex());
            case Order.Descriptor _, Order.Placement _, Order.PlacementChange _, Order.FlipBit _ -> {}
        }
    }

    /** Handles a message of the current generation. */
    void handlePeerMessage(String address, PeerMessage message) {
        if (message instanceof PeerMessage.FetchBatches || message instanceof PeerMessage.Subscribe) {
            scope.send(address, new PeerMessage.Acknowledgement(run.generation()));
        }
        switch (message) {
            case PeerMessage.Batches batches -> exchange.handleBatches(address, batches);
            case PeerMessage.Bundle bundle -> exchange.handleBundle(address, bundle);
            case PeerMessage.FetchBatches fetch -> exchange.handleFetch(address, fetch);
            case PeerMessage.RerouteFrame request -> exchange.handleReroute(address, request);
            case PeerMessage.Subscribe subscribe -> logSender.handleSubscribe(address, subscribe);
            case PeerMessage.Acknowledgement _ -> peers.handleAcknowledgement(address);
            case PeerMessage.Records records -> receiveRecords(records);
            case PeerMessage.RejectCursor rejection -> logFollower.handleRejection(address, rejection);
            case PeerMessage.CheckpointOffer offer -> {
                if (!inputs.acceptOffer(address, offer)) {
                    checkpointDownloader.handleOffer(address, offer);
                }
            }
            case PeerMessage.ChunkRequest request -> checkpointServer.handleRequest(address, request);
            case PeerMessage.Chunk chunk -> checkpointDownloader.handleChunk(address, chunk);
        }
    }

    List<ShardProgram> getPrograms() {
        return inputs.getPrograms();
    }

    @Override
    public void handleAppend(int shard) {
        logSender.handleAppend(shard);
        if (session.getPlacement().isSource(shard)) {
            verifications.handleAppend();
        }
        if (receivingShards == null) {
            replayAppendedRecords(shard);
        } else {
            receivingShards.set(shard);
        }
    }

    @Override
    public void handleRebase(int shard) {
        logSender.handleRebase(shard);
        if (store.getReplica(shard).getLastRecordBytes() == 0) {
            logFollower.subscribeShards(List.of(shard), true);
        }
        advanceRunner(shard);
    }

    private void applyPlacement(LocalPlacement previous) {
        loader.updateHeapClaim();
        LocalPlacement placement = session.getPlacement();
        for (int shard = 0; shard < runners.length; shard++) {
            if (store.detectContradiction(shard, placement.getShard(shard).committed())) {
                store.dropReplica(shard);
            }
        }
        // Demoted shards release their memory before promoted ones reserve theirs.
        previous.memberShards.stream()
                .filter(shard -> !placement.needsExecutor(shard))
                .forEach(this::advanceRunner);
        advanceAll();
        int[] promoted = placement.memberShards.stream()
                .mapToInt(Integer::intValue)
                .filter(shard -> placement.hasRole(shard, Role.PRIMARY) && !previous.hasRole(shard, Role.PRIMARY))
                .toArray();
        exchange.handlePlacement(
                promoted,
                Arrays.stream(promoted)
                        .map(shard -> store.getReplica(shard).getLastPosition().tick())
                        .min()
                        .orElse(0));
        logSender.handlePlacement();
        checkpointDownloader.advanceDownloads();
        logFollower.handlePlacement(previous);
    }

    /** A delayed order has no effect once {@code checkpointTick} is committed. */
    private void dropAbandonedReplica(int shard, int checkpointTick) {
        if (store.getReplica(shard).getCheckpoint().tick() == checkpointTick
                && session.getCommittedTick() < checkpointTick) {
            session.reportCorruption(shard, checkpointTick, "The checkpoint is ahead of the commit log");
            store.dropReplica(shard);
        }
    }

    /** The polls that have queued up during a pause or an overload get one answer, since each costs time for every replica. */
    private void handlePoll(Order.Poll poll) {
        session.acceptPoll(poll);
        if (unansweredPoll == null) {
            scope.schedule(0, () -> {
                Order.Poll lastPoll = Objects.requireNonNull(unansweredPoll);
                unansweredPoll = null;
                if (lastPoll.run().equals(session.getSender().run())) {
                    answerPoll(lastPoll);
                }
            });
        }
        unansweredPoll = poll;
    }

    private void answerPoll(Order.Poll poll) {
        loader.updateHeapClaim();
        exchange.dropCommittedTicks();
        var statuses = new ArrayList<Report.ReplicaStatus>();
        var faults = new ArrayList<>(inputs.findFault().stream().toList());
        for (int shard = 0; shard < runners.length; shard++) {
            if (session.getPlacement().isMember(shard)
                    || store.getReplica(shard).getLastPosition().tick() >= 0) {
                releaseObsoleteData(shard);
                statuses.add(describeReplica(shard, poll.completedTick()));
            }
            Optional.ofNullable(runners[shard]).map(ShardRunner::findFault).ifPresent(faults::add);
        }
        localReplays
                .streamRunners()
                .map(ShardRunner::findFault)
                .filter(Objects::nonNull)
                .forEach(faults::add);
        session.sendReport(new Report.Status(
                session.getSender(),
                poll.pollId(),
                session.getPlacementVersion(),
                statuses,
                store.getLog().getBacklogNanos(),
                findFirstError(Stream.of(store.getLog().getStorageError(), disk.getTimeoutError())),
                peers.getUnreachableAddresses(),
                session.findRetainedFault()
                        .or(() -> faults.stream()
                                .min(Comparator.comparing(Report.Fault::kind).thenComparingInt(Report.Fault::tick))),
                computeLogHeadroomBytes(),
                getExecutorError(),
                loader.computeExecutorLimits()));
        session.getPlacement().memberShards.forEach(this::advanceRunner);
        if (inputs.lacksProgram()) {
            inputs.acquireInputs();
        }
        localReplays.advanceReplays();
        checkpointWriter.advanceCheckpoints();
        if (heap.hasSpillFiles()) {
            discardUnreadableBatches();
        }
    }

    private String getExecutorError() {
        Stream<String> runnerErrors = Stream.concat(
                        session.getPlacement().memberShards.stream().map(this::getRunner), localReplays.streamRunners())
                .map(ShardRunner::getExecutorError);
        return findFirstError(Stream.concat(
                runnerErrors, Stream.of(disk.getReadError(), inputs.getProgramError(), inputs.getFetchError())));
    }

    private static String findFirstError(Stream<String> errors) {
        return errors.filter(error -> !error.isEmpty()).findFirst().orElse("");
    }

    /** A follower subscribes again to the records that it has dropped. */
    private void receiveRecords(PeerMessage.Records message) {
        if (!heap.isOverflowing()) {
            var shards = new BitSet();
            receivingShards = shards;
            logFollower.handleRecords(message);
            receivingShards = null;
            shards.stream().forEach(this::replayAppendedRecords);
            heap.recordAllocation(message.records().stream()
                    .mapToLong(record -> record.bytes().length)
                    .sum());
        }
    }

    private void replayAppendedRecords(int shard) {
        advanceRunner(shard);
        localReplays.handleAppend(shard);
    }

    private void discardUnreadableBatches() {
        exchange.dropUnreadableInboxes();
        for (int shard : session.getPlacement().memberShards) {
            LoadedShard loaded = findLoaded(shard);
            if (loaded != null && loaded.hasUnreadableBuffer()) {
                getRunner(shard).discardExecutor();
            }
        }
    }

    private void visitOtherBuffers(Consumer<SpillableBytes> visitor) {
        exchange.visitBuffers(visitor);
        jobs.visitBuffers(visitor);
        Arrays.stream(runners).filter(Objects::nonNull).forEach(runner -> runner.visitTaskBuffers(visitor));
    }

    private @Nullable LoadedShard findLoaded(int shard) {
        return getRunner(shard).findLoaded();
    }

    /** Unlimited unless a checkpoint is overdue. The margin is for released ticks and other workers on the disk. */
    private long computeLogHeadroomBytes() {
        for (int shard : session.getPlacement().memberShards) {
            if (store.computeLogFraction(shard) > 1) {
                return store.getDirectory().getFreeBytes() - store.getLog().getSizeBytes();
            }
        }
        return Long.MAX_VALUE;
    }

    private void releaseObsoleteData(int shard) {
        LocalPlacement placement = session.getPlacement();
        // A replica that is ahead of the committed tick may hold commits of which a stale coordinator knows nothing.
        if (!placement.isMember(shard)
                && session.getPlacementVersion() > 0
                && placement.getShard(shard).isFullyReplicated()
                && store.getReplica(shard).getLastPosition().tick() <= session.getCommittedTick()) {
            store.dropReplica(shard);
        }
        store.evictRecords(shard);
    }

    private Report.ReplicaStatus describeReplica(int shard, int completedTick) {
        Replica replica = store.getReplica(shard);
        LoadedShard loaded = getRunner(shard).findLoaded();
        int unverifiedTick = loaded != null && loaded.hasUnverifiedRecords() ? getExecutorTick(shard) : -1;
        return new Report.ReplicaStatus(
                shard,
                store.getDurablePosition(shard, completedTick),
                Math.max(replica.getLastPosition().tick(), unverifiedTick),
                replica.getCheckpoint().tick(),
                inputs.hasInputs(shard),
                Optional.ofNullable(loaded).map(LoadedShard::getStatus),
                getRunner(shard).lacksMemory(),
                localReplays.findReproducedTick(shard),
                getRunner(shard).findGraphVerifiedTick(),
                localReplays.defersReplay(shard),
                heap.getRefusedSignals().getSizeBytes(shard, session.getCommittedTick()));
    }

    private void handleTickEnd() {
        verifications.handleTickEnd();
    }

    private void advanceAll() {
        inputs.acquireInputs();
        session.getPlacement().memberShards.forEach(this::advanceRunner);
    }

    private void advanceRunner(int shard) {
        getRunner(shard).startNextTask();
    }

    private List<ShardRunner> listPrimaries() {
        return session.getPlacement().memberShards.stream()
                .filter(shard -> session.getPlacement().hasRole(shard, Role.PRIMARY))
                .map(this::getRunner)
                .toList();
    }

    private List<ShardRunner> listAwaitedReplays() {
        Stream<ShardRunner> standbys = session.getPlacement().memberShards.stream()
                .filter(shard -> run.spec().getPolicy().verifiesEveryTick()
                        && session.getPlacement().isStandby(shard))
                .map(this::getRunner);
        return Stream.concat(standbys, localReplays.streamRunners()).toList();
    }

    private int getExecutorTick(int shard) {
        LoadedShard loaded = getRunner(shard).findLoaded();
        return loaded == null ? -1 : loaded.getPosition().tick();
    }

    private ShardRunner createRunner(ShardLoader shardLoader, int shard) {
        return new ShardRunner(
                scope, session, store, shardLoader, exchange, verifications, graphVerifier, reserves, shard);
    }

    private ShardRunner getRunner(int shard) {
        ShardRunner runner = runners[shard];
        if (runner == null) {
            runner = createRunner(loader, shard);
            runners[shard] = runner;
        }
        return runner;
    }
}
