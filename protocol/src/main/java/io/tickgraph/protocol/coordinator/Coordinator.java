package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.Engine;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Node;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.admission.ProcessMemory;
import io.tickgraph.protocol.admission.QueueEntry;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.blob.BlobMessage;
import io.tickgraph.protocol.blob.BlobNode;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.generation.GenerationCoordinator;
import io.tickgraph.protocol.generation.GenerationMessage;
import io.tickgraph.protocol.generation.GenerationProgress;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.RunCoordinator;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.run.TickTime;
import io.tickgraph.protocol.run.verification.StandbyLag;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Residency;
import io.tickgraph.protocol.state.RunArchives;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.state.WorkerRegistry;
import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.protocol.sweep.leader.TaskScheduler;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.Disk;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator process. It tracks the other processes and hosts run coordinators. As the leader, it also schedules runs
 * and maintains blobs.
 */
public final class Coordinator implements Node, ClusterService {
    private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);
    private static final long HEARTBEAT_INTERVAL_NANOS = 100 * MILLISECOND_NANOS;
    private static final long OFFLOAD_INTERVAL_NANOS = 250 * MILLISECOND_NANOS;

    private static final long PACED_BACKUP_BYTES_PER_SECOND = 8 << 20;

    private final Environment environment;
    private final CoordinatorSettings settings;
    private final RollbackGuard log;
    private final ActingLeader actingLeader;
    private final NodeDirectory directory;
    private final BlobNode blobs;
    private final BlobCatalog catalog;
    private final RunServices services;
    private final LogBlobs logBlobs;
    private final ManifestIndex manifests;
    private final BlobReferences references;
    private final RunLoader loader;
    private final BlobCatchUp catchUp;
    private final RunScheduler scheduler;
    private final AbandonedReplicas abandonedReplicas;
    private final WorkerRegistrar registrar;
    private final GenerationCoordinator generation;
    private final TaskScheduler tasks;
    private final Set<String> peerAddresses;
    private final Map<Long, RunCoordinator> runs = new TreeMap<>();
    private long lastHeartbeatNanos;

    /** When this process started or last resumed from a pause, during which it missed heartbeats. */
    private long lastResumeNanos;

    private List<Long> scheduledRunIds = List.of();

    public Coordinator(
            Environment environment,
            Disk disk,
            Engine engine,
            CommitLog<ClusterState, Command> commitLog,
            CoordinatorSettings settings) {
        this.environment = environment;
        this.settings = settings;
        log = new RollbackGuard(environment, commitLog);
        actingLeader = new ActingLeader(environment.getNanos());
        directory = new NodeDirectory(environment, settings.identity());
        blobs = new BlobNode(environment, disk, settings.identity(), settings.coordinatorAddresses());
        blobs.setTransferScheduler(new TransferScheduler(PACED_BACKUP_BYTES_PER_SECOND, environment::getNanos));
        catalog = new BlobCatalog(environment, settings.identity(), directory);
        services = new RunServices(environment, engine, directory, catalog, log, this::isSnapshotMissing);
        logBlobs = new LogBlobs(services, blobs, settings.voterCount());
        manifests = new ManifestIndex(logBlobs);
        references = new BlobReferences(blobs, logBlobs, manifests);
        loader = new RunLoader(services, logBlobs);
        catchUp = new BlobCatchUp(services, commitLog, catalog, references, settings);
        scheduler = new RunScheduler(services);
        abandonedReplicas = new AbandonedReplicas(services);
        registrar = new WorkerRegistrar(services);
        generation = new GenerationCoordinator(environment, directory, catalog);
        tasks = new TaskScheduler(environment, settings.identity(), directory, catalog, log, this::isActingLeader);
        peerAddresses = new TreeSet<>(settings.coordinatorAddresses());
        peerAddresses.remove(settings.identity().address());
    }

    @Override
    public void start() {
        lastHeartbeatNanos = environment.getNanos();
        lastResumeNanos = lastHeartbeatNanos;
        sendHeartbeats();
        blobs.start(this::startMaintainers);
        catalog.start();
        log.setListener(this::handleState);
        environment.scheduleRepeatedly(HEARTBEAT_INTERVAL_NANOS, () -> {
            sendHeartbeats();
            log.verifyWitnesses();
            actingLeader.observeHeartbeats(
                    log.getLeaderName(), directory.getCoordinatorHeartbeats(), environment.getNanos());
            scheduler.advanceTimers(log.getLocalState());
            scheduleRuns();
            tasks.scheduleTasks();
        });
        handleState();
    }

    /** Returns whether this process has fetched the history that has left the commit log. Thread-safe. */
    public boolean hasCaughtUp() {
        return catchUp.isComplete();
    }

    private void startMaintainers() {
        catchUp.pollBlobs();
        var catalogMaintainer = new CatalogMaintainer(log, logBlobs, settings.residentRunCount());
        var artifactMaintainer = new ArtifactMaintainer(services, catalog, references, catalogMaintainer);
        var historyMaintainer =
                new HistoryMaintainer(log, logBlobs, settings.residentHistoryBytes(), artifactMaintainer::isLost);
        var offloader = new RecordOffloader(log, logBlobs, manifests, settings.residentValueBytes());
        environment.scheduleRepeatedly(OFFLOAD_INTERVAL_NANOS, () -> {
            if (isActingLeader()) {
                references.loadPages(log.getLocalState().catalog());
                historyMaintainer.maintainHistories(log.getLocalState());
                offloader.offloadValues(log.getLocalState());
                catalogMaintainer.maintainCatalog(
                        log.getLocalState(),
                        run -> offloader.hasPendingValues(run)
                                || RunArchives.hasActiveTarget(run)
                                || artifactMaintainer.needsRepair(run.listBlobs()));
            }
        });
        environment.scheduleRepeatedly(SECOND_NANOS, () -> {
            references.retainLogBlobs(log.getLocalState());
            artifactMaintainer.maintainArtifacts(isActingLeader());
        });
    }

    @Override
    public void handleMessage(String senderAddress, Message message) {
        switch (message) {
            case Report report -> {
                RunCoordinator run = runs.get(report.sender().run().runId());
                if (run != null) {
                    run.handleReport(report);
                    if (report instanceof Report.Status status) {
                        abandonedReplicas.checkStatus(senderAddress, status);
                    }
                }
            }
            case BlobMessage blobMessage -> {
                blobs.handleMessage(senderAddress, blobMessage);
                catalog.handleMessage(senderAddress, blobMessage);
            }
            case GenerationMessage.Status status -> generation.handleStatus(status);
            case TaskMessage.Status status -> tasks.handleStatus(status);
            case ClusterMessage.WorkerHeartbeat heartbeat -> handleWorkerHeartbeat(heartbeat);
            case ClusterMessage.CoordinatorHeartbeat heartbeat -> {
                peerAddresses.add(heartbeat.coordinator().address());
                if (!directory.isReplaced(heartbeat.coordinator(), settings.coordinatorAddresses())) {
                    directory.handleHeartbeat(heartbeat);
                }
                log.observeCoordinator(heartbeat.coordinator().name(), heartbeat.witness());
            }
            default -> LOGGER.debug("Ignoring a message for a worker from {}", senderAddress);
        }
    }

    @Override
    public void handleDisconnect(String address) {
        directory.handleDisconnect(address);
        runs.values().forEach(run -> run.handleDisconnect(address));
    }

    private void handleWorkerHeartbeat(ClusterMessage.WorkerHeartbeat heartbeat) {
        log.observeWorker(heartbeat.worker().name(), heartbeat.witness());
        if (!directory.handleHeartbeat(heartbeat)) {
            directory
                    .findNameOwner(heartbeat.worker())
                    .filter(_ -> isActingLeader())
                    .ifPresent(owner -> environment.send(
                            heartbeat.worker().address(), new ClusterMessage.NameConflict(heartbeat.worker(), owner)));
            return;
        }
        long intervalNanos = directory.getWorkerHeartbeatIntervalNanos();
        if ((heartbeat.capacity().runs().isEmpty() && heartbeat.intervalNanos() == intervalNanos)
                || !isActingLeader()
                || !log.containsWitness(heartbeat.witness())) {
            return;
        }
        ClusterState state = log.getLocalState();
        // A stale state is safe here: a run never becomes live again, and its id is never reused.
        List<Long> obsoleteRunIds = heartbeat.capacity().runs().stream()
                .map(WorkerCapacity.RunUsage::runId)
                .filter(runId -> runId < state.nextRunId()
                        && state.findRun(runId)
                                .map(run -> run.lifecycle().isRetired())
                                .orElse(true))
                .toList();
        List<Long> suspendedRunIds = heartbeat.capacity().runs().stream()
                .flatMap(usage -> state.findRun(usage.runId()).stream())
                .filter(run -> run.lifecycle().isLive() && run.lifecycle().isSuspended())
                .map(RunRecord::id)
                .toList();
        environment.send(
                heartbeat.worker().address(),
                new ClusterMessage.HeartbeatReply(
                        log.getOwnWitness(),
                        obsoleteRunIds,
                        suspendedRunIds,
                        ProcessMemory.rankRuns(
                                state,
                                heartbeat.capacity(),
                                directory.getCapacitiesOn(heartbeat.worker().machine())),
                        directory.countBusyWorkers(heartbeat.worker().machine()),
                        intervalNanos));
    }

    private void handleState() {
        ClusterState state = log.getLocalState();
        directory.setDrainedWorkerNames(state.drainedWorkerNames());
        List<RunRecord> liveRuns = state.getLiveRuns();
        updateRunCoordinators(state, liveRuns);
        tasks.scheduleTasks();
        // A submission, admission or retirement is acted on at once; everything else waits for the timer.
        List<Long> runIds = Stream.concat(
                        Stream.of(state.nextRunId()), liveRuns.stream().map(RunRecord::id))
                .toList();
        if (!runIds.equals(scheduledRunIds)) {
            scheduledRunIds = runIds;
            scheduleRuns();
        }
    }

    /** Starts, updates and stops run coordinators, so that each run that this process owns has one. */
    private void updateRunCoordinators(ClusterState state, List<RunRecord> liveRuns) {
        var previous = new TreeMap<>(runs);
        runs.clear();
        for (RunRecord run : liveRuns) {
            if (run.ownership().coordinator().equals(Optional.of(settings.identity()))) {
                RunCoordinator coordinator = previous.get(run.id());
                if (coordinator != null
                        && coordinator.getEpoch() == run.ownership().epoch()) {
                    previous.remove(run.id());
                    coordinator.handleState(state, run);
                } else if (!Residency.isLoaded(run)) {
                    continue;
                } else {
                    LOGGER.info(
                            "Coordinating runId={} in epoch={} after committed tick={}",
                            run.id(),
                            run.ownership().epoch(),
                            run.getCommittedTick());
                    coordinator = new RunCoordinator(services, state, run);
                    coordinator.start();
                }
                runs.put(run.id(), coordinator);
            }
        }
        previous.values().forEach(RunCoordinator::stop);
    }

    private void scheduleRuns() {
        if (isActingLeader()) {
            registrar.registerWorkers(log.getLocalState());
            scheduler.scheduleRuns(log.getLocalState());
            loader.loadRuns(log.getLocalState());
        }
    }

    private void sendHeartbeats() {
        if (hasBeenPaused()) {
            lastResumeNanos = environment.getNanos();
        }
        lastHeartbeatNanos = environment.getNanos();
        // Without the commit log this process can drive no worker, and so gives up its runs.
        var heartbeat = new ClusterMessage.CoordinatorHeartbeat(
                settings.identity(),
                log.getOwnWitness(),
                log.isReachable() ? directory.getWorkers().size() : 0,
                (int) (100 * environment.measureStolenFraction()));
        directory.handleHeartbeat(heartbeat);
        peerAddresses.forEach(address -> environment.send(address, heartbeat));
    }

    private boolean hasBeenPaused() {
        return environment.getNanos() - lastHeartbeatNanos > NodeDirectory.COORDINATOR_TIMEOUT_NANOS / 2;
    }

    @Override
    public ClusterState getLocalState() {
        return log.getLocalState();
    }

    @Override
    public boolean isActingLeader() {
        return log.isReady()
                && !hasBeenPaused()
                && environment.getNanos() - lastResumeNanos > 3 * HEARTBEAT_INTERVAL_NANOS
                && actingLeader
                        .selectName(log.getLeaderName())
                        .equals(Optional.of(settings.identity().name()));
    }

    @Override
    public void readState(Consumer<Optional<ClusterState>> callback) {
        log.readLinearizable(callback);
    }

    @Override
    public void proposeCommand(Command command, Consumer<Optional<ClusterState>> callback) {
        log.propose(command, callback);
    }

    @Override
    public Optional<String> getLeaderName() {
        return log.getLeaderName();
    }

    @Override
    public List<NodeIdentity> getCoordinators() {
        return directory.getCoordinators();
    }

    @Override
    public List<WorkerView> getWorkers() {
        return directory.getWorkerViews();
    }

    @Override
    public List<TickTime> listTickTimes(long runId, long firstTick) {
        RunCoordinator run = runs.get(runId);
        return run == null ? List.of() : run.listTickTimes(firstTick);
    }

    @Override
    public Optional<StandbyLag> findStandbyLag(long runId) {
        return Optional.ofNullable(runs.get(runId)).flatMap(RunCoordinator::findStandbyLag);
    }

    @Override
    public Map<Long, QueueEntry> describeQueue(ClusterState state) {
        return scheduler.describeQueue(state);
    }

    @Override
    public BlobNode getBlobNode() {
        return blobs;
    }

    @Override
    public BlobCatalog getBlobCatalog() {
        return catalog;
    }

    @Override
    public boolean isSnapshotMissing(Artifacts.Snapshot snapshot) {
        return manifests.hasMissingBlob(snapshot.getFiles(), catalog::isMissing);
    }

    @Override
    public boolean areBlobsReplicated(ClusterState state, String workerName) {
        // A lost blob stays referenced, and must not keep a drain from ending unless the worker may be its holder.
        boolean omitsMissingBlobs = catalog.hasInventory(workerName);
        Set<BlobRef> unreadableBlobs = catalog.findUnreadableBlobs(workerName);
        Set<List<BlobRef>> reproducibleSnapshots = references.listReproducibleSnapshots(state);
        int minMachineCount = WorkerRegistry.limitReplicaCount(state, Submission.COMMIT_COPY_COUNT);
        return references.isComplete(state)
                && Stream.concat(
                                references.listInputGroups(state).stream(),
                                references.listDerivedGroups(state).stream())
                        .map(group -> reproducibleSnapshots.contains(group)
                                ? omitMissingBlobs(group, Set.of())
                                : omitsMissingBlobs ? omitMissingBlobs(group, unreadableBlobs) : group)
                        .allMatch(group -> catalog.isFullyReplicated(group, minMachineCount));
    }

    private List<BlobRef> omitMissingBlobs(List<BlobRef> group, Set<BlobRef> awaitedBlobs) {
        return group.stream()
                .filter(blob -> awaitedBlobs.contains(blob) || !catalog.isMissing(blob))
                .toList();
    }

    @Override
    public GenerationProgress requestGeneration(GeneratorSpec spec) {
        return generation.requestGraph(spec);
    }

    @Override
    public void injectBitFlip(long runId, int shard, long bitIndex) {
        log.getLocalState()
                .findRun(runId)
                .filter(run -> shard >= 0 && shard < run.activity().shards().size())
                .ifPresent(run -> directory
                        .findWorker(run.activity().shards().get(shard).worker())
                        .ifPresentOrElse(
                                worker -> environment.send(
                                        worker.identity().address(),
                                        new Order.FlipBit(
                                                new RunEpoch(
                                                        runId, run.ownership().epoch()),
                                                shard,
                                                bitIndex)),
                                () -> LOGGER.info(
                                        "Ignored the flip of bit={}: shard={} has no primary", bitIndex, shard)));
    }
}
