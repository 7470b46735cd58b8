package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.Engine;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Node;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.blob.BlobMessage;
import io.tickgraph.protocol.blob.BlobNode;
import io.tickgraph.protocol.generation.GenerationMessage;
import io.tickgraph.protocol.generation.GenerationWorker;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.protocol.sweep.TaskRunner;
import io.tickgraph.protocol.sweep.TaskWorker;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.execution.GraphPreloader;
import io.tickgraph.protocol.worker.execution.MemoryBudget;
import io.tickgraph.protocol.worker.heap.HeapBudget;
import io.tickgraph.storage.Disk;
import io.tickgraph.storage.ResidentBlobs;
import io.tickgraph.storage.RunFiles;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker process: it sends heartbeats, and routes messages to its blob store and its runs. */
public final class Worker implements Node {
    public static final long HEARTBEAT_INTERVAL_NANOS = 500 * MILLISECOND_NANOS;

    private final Environment environment;
    private final WorkerSettings settings;
    private final BlobNode blobs;
    private final WorkerServices services;
    private final SequenceWitness witness;
    private final GenerationWorker generation;
    private final GraphPreloader preloader;
    private final LatenessProbe lateness;
    private final Map<Long, RunSlot> runs = new TreeMap<>();
    private final RunPrecedence precedence = new RunPrecedence();
    private long heartbeatIntervalNanos = HEARTBEAT_INTERVAL_NANOS;
    private long freeDiskBytes;
    private Map<Long, Long> diskBytesByRun = Map.of();
    private @Nullable TaskWorker tasks;
    private boolean isStarted;
    private volatile boolean hasRuns;

    private record DiskUsage(long freeBytes, Map<Long, Long> bytesByRun) {}

    private record StoredState(List<Long> runIds, LogWitness witness, long freeDiskBytes) {}

    public Worker(Environment environment, Disk dataDisk, Engine engine, WorkerSettings settings) {
        var disk = new MonitoredDisk(dataDisk);
        this.environment = environment;
        this.settings = settings;
        blobs = new BlobNode(environment, disk, dataDisk, settings.identity(), settings.coordinatorAddresses());
        var transfers = new TransferScheduler(settings.checkpointBytesPerSecond(), environment::getNanos);
        var memory = new MemoryBudget(
                settings.memoryLimitBytes(), () -> settings.machineMemoryBytes() / transfers.getSharingWorkerCount());
        services = new WorkerServices(
                environment,
                settings,
                disk,
                () -> freeDiskBytes,
                engine,
                blobs,
                new ResidentBlobs(disk),
                memory,
                new HeapBudget(settings.heapBytes()),
                transfers);
        blobs.setTransferScheduler(transfers);
        preloader = new GraphPreloader(environment, services.residentBlobs(), memory, runs::isEmpty);
        blobs.setClientBlobListener(preloader::addFile);
        witness = new SequenceWitness(environment, disk);
        lateness = new LatenessProbe(environment, () -> hasRuns);
        generation = new GenerationWorker(
                environment, blobs, settings.identity(), settings.coreCount(), GraphGenerator.getUsableHeapBytes());
    }

    /** Lets this worker execute the tasks of sweeps. Called before {@link #start}. */
    public void enableTasks(TaskRunner runner) {
        tasks = new TaskWorker(environment, blobs, settings.identity(), runner);
    }

    /** Returns the entries of {@code directory} whose names are numbers. */
    static List<Long> listNumbers(Disk disk, String directory) throws IOException {
        return disk.listDirectory(directory).stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .toList();
    }

    @Override
    public void start() {
        MonitoredDisk disk = services.disk();
        environment.scheduleRepeatedly(MonitoredDisk.CHECK_INTERVAL_NANOS, disk::checkCalls);
        blobs.start(() -> environment.submit(
                Environment.Lane.DISK,
                () -> new StoredState(
                        listNumbers(disk, RunFiles.RUNS_DIRECTORY), witness.readStoredWitness(), disk.getFreeBytes()),
                this::finishStart,
                failure -> environment.halt("Cannot read the data directory: " + failure)));
    }

    private void finishStart(StoredState stored) {
        isStarted = true;
        stored.runIds().forEach(this::getSlot);
        witness.recordWitness(stored.witness());
        freeDiskBytes = stored.freeDiskBytes();
        sendHeartbeats();
        lateness.scheduleSample();
        measureDiskLater();
    }

    @Override
    public void handleMessage(String senderAddress, Message message) {
        if (message instanceof BlobMessage blobMessage) {
            blobs.handleMessage(senderAddress, blobMessage);
        } else if (message instanceof PeerMessage peerMessage) {
            RunSlot slot = runs.get(peerMessage.run().runId());
            if (slot != null) {
                slot.handlePeerMessage(senderAddress, peerMessage);
            }
        } else if (message instanceof Order order && isStarted) {
            RunSlot slot = getSlot(order.run().runId());
            slot.handleOrder(senderAddress, order);
            if (order instanceof Order.Descriptor) {
                slot.findCpuShare().ifPresent(precedence::addRun);
                environment.setDeprioritizedRuns(precedence.listDeprioritizedRuns());
            }
        } else if (message instanceof GenerationMessage.Request request && isStarted) {
            generation.handleRequest(senderAddress, request);
        } else if (message instanceof TaskMessage taskMessage && tasks != null && isStarted) {
            tasks.handleMessage(senderAddress, taskMessage);
        } else if (message instanceof ClusterMessage.NameConflict conflict
                && conflict.worker().equals(settings.identity())) {
            environment.halt("The worker at " + conflict.owner().address() + " already has the name '"
                    + conflict.owner().name() + "'. Start this worker with a unique --name");
        } else if (message instanceof ClusterMessage.HeartbeatReply reply && isStarted) {
            witness.recordWitness(reply.witness());
            heartbeatIntervalNanos = reply.intervalNanos();

            services.transfers().setSharingWorkerCount(reply.busyWorkerCount());
            reply.obsoleteRunIds().forEach(blobs::cancelRetains);
            reply.obsoleteRunIds().stream()
                    .filter(runs::containsKey)
                    .forEach(runId -> getSlot(runId).deleteRun());
            precedence.setRuns(reply.activeRunIds().stream()
                    .filter(runs::containsKey)
                    .flatMap(runId -> getSlot(runId).findCpuShare().stream())
                    .toList());
            environment.setDeprioritizedRuns(precedence.listDeprioritizedRuns());
            runs.forEach((runId, slot) -> {
                int rank = reply.activeRunIds().indexOf(runId);
                slot.getPrograms().forEach(program -> program.setProcessRank(rank < 0 ? Integer.MAX_VALUE : rank));
                if (reply.suspendedRunIds().contains(runId)) {
                    // A process keeps its heap and static data after its last executor is closed.
                    slot.getPrograms().forEach(ShardProgram::releaseProcess);
                }
            });
        }
    }

    @Override
    public void handleDisconnect(String address) {
        // Every request is repeated on a timer, so a lost connection needs no action.
    }

    public BlobNode getBlobNode() {
        return blobs;
    }

    public TransferScheduler getTransferScheduler() {
        return services.transfers();
    }

    /** Returns whether the last heartbeat listed a run. Thread-safe. */
    public boolean hasRuns() {
        return hasRuns;
    }

    /** Returns whether a client has just stored a large graph. Thread-safe. */
    public boolean expectsRun() {
        return preloader.isActive();
    }

    private RunSlot getSlot(long runId) {
        return runs.computeIfAbsent(runId, _ -> new RunSlot(services, runId, () -> runs.remove(runId)));
    }

    private void sendHeartbeats() {
        // The bytes of a deleted run are missing from freeDiskBytes until the next measurement.
        List<WorkerCapacity.RunUsage> usage = Stream.concat(runs.keySet().stream(), diskBytesByRun.keySet().stream())
                .distinct()
                .map(runId -> new WorkerCapacity.RunUsage(
                        runId,
                        services.memory().getExecutorBytes(runId),
                        diskBytesByRun.getOrDefault(runId, 0L),
                        runs.containsKey(runId) ? getSlot(runId).getPeakProcessBytes() : 0))
                .toList();
        var capacity = new WorkerCapacity(
                settings.coreCount(),
                settings.machineMemoryBytes(),
                settings.memoryLimitBytes(),
                settings.heapBytes(),
                services.engine().getProcessLimitBytes(),
                freeDiskBytes,
                settings.checkpointBytesPerSecond(),
                services.transfers().getWrittenBytes(),
                usage,
                services.disk().hasFault(),
                lateness.getLatenessNanos());
        var heartbeat = new ClusterMessage.WorkerHeartbeat(
                settings.identity(), capacity, witness.getWitness(), heartbeatIntervalNanos);
        settings.coordinatorAddresses().forEach(address -> environment.send(address, heartbeat));
        hasRuns = !usage.isEmpty();
        environment.schedule(heartbeatIntervalNanos, this::sendHeartbeats);
    }

    private void measureDiskLater() {
        Consumer<DiskUsage> recordUsage = usage -> {
            freeDiskBytes = usage.freeBytes();
            diskBytesByRun = usage.bytesByRun();
            measureDiskLater();
        };
        environment.schedule(SECOND_NANOS, () -> {
            List<Long> runIds = List.copyOf(runs.keySet());
            environment.submit(
                    Environment.Lane.DISK,
                    () -> measureDisk(services.disk(), runIds),
                    recordUsage,
                    _ -> recordUsage.accept(new DiskUsage(0, Map.of())));
        });
    }

    private static DiskUsage measureDisk(Disk disk, List<Long> runIds) throws IOException {
        var bytesByRun = new HashMap<Long, Long>();
        for (long runId : runIds) {
            bytesByRun.put(runId, disk.measureDirectory(RunFiles.getDirectory(runId)));
        }
        return new DiskUsage(disk.getFreeBytes(), bytesByRun);
    }
}
