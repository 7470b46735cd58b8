package io.tickgraph.server.process;

import io.tickgraph.engine.Engine;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.protocol.Durations;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.codec.Messages;
import io.tickgraph.protocol.coordinator.Coordinator;
import io.tickgraph.protocol.coordinator.CoordinatorSettings;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.worker.Worker;
import io.tickgraph.protocol.worker.WorkerSettings;
import io.tickgraph.server.archive.ArchiveMessageRouter;
import io.tickgraph.server.archive.TransferAgent;
import io.tickgraph.server.archive.TransferChannel;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.config.CoordinatorEndpoint;
import io.tickgraph.server.http.HttpApi;
import io.tickgraph.server.jar.ChildJvm;
import io.tickgraph.server.jar.IsolatingEngine;
import io.tickgraph.server.jar.JarProcessMain;
import io.tickgraph.server.raft.RaftSettings;
import io.tickgraph.server.raft.RatisCommitLog;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.server.security.Tls;
import io.tickgraph.server.sweep.TaskProcesses;
import io.tickgraph.server.transport.NodeRuntime;
import io.tickgraph.storage.LocalDisk;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a coordinator or worker in this JVM. The process terminates on any failure that it cannot repair. */
public final class ServerProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerProcess.class);
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration DIRECTORY_CHECK_INTERVAL = Duration.ofMillis(250);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    /** What a worker leaves free of its file system, so that a coordinator on it can still commit the deletion of a run. */
    private static final long COMMIT_LOG_RESERVE_BYTES = 32L << 20;

    /** A coordinator expects a large run once the workers store this much. A small cluster has no core to spare for preloading. */
    private static final long MIN_PRELOAD_BLOB_BYTES = 1L << 30;

    private final ProcessOptions options;
    private final ClusterCredentials credentials;
    private final String role;
    private final String bindHost;
    private final DataDirectory dataDirectory;
    private final NodeRuntime runtime;
    private final NodeIdentity identity;
    private final Engine engine = new ShardedEngine();
    /** In closing order, the reverse of the order of creation. */
    private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

    /** Set before the process can be stopped; a coordinator has none. */
    private @Nullable WorkerHooks workerHooks;

    private ServerProcess(ProcessOptions options, String role, int computeThreadCount)
            throws IOException, InterruptedException {
        this.options = options;
        this.role = role;
        credentials = options.config().credentials();
        bindHost = LocalHost.chooseBindHost(options.host(), options.bindHost());
        dataDirectory =
                addResource(DataDirectory.open(options.dataDirectory(), credentials.clusterId(), role, LOCK_TIMEOUT));
        runtime = addResource(new NodeRuntime(
                new NodeRuntime.Options(options.host(), bindHost, options.port(), credentials, computeThreadCount),
                Messages.CODEC));
        identity = new NodeIdentity(
                options.name(), options.machine(), runtime.getAddress(), new SecureRandom().nextLong(), options.rack());
    }

    /** Runs a worker until the JVM exits. */
    public static void runWorker(ProcessOptions options, WorkerLimits limits, WorkerHooks hooks)
            throws IOException, InterruptedException {
        var process = new ServerProcess(options, ClusterFile.ProcessEntry.WORKER, limits.threadCount());
        Worker worker = process.startWorker(limits);
        process.workerHooks = hooks;
        hooks.handleStart();
        var releaser = new IdleMemoryReleaser();
        var preloader = new EnginePreloader(process.engine, /* executesTicks= */ true);
        process.superviseProcess(() -> {
            if (worker.expectsRun()) {
                preloader.startOnce();
            }
            releaser.releaseIfDue(!worker.hasRuns() && !worker.expectsRun());
        });
    }

    /** Runs a coordinator until the JVM exits. */
    public static void runCoordinator(ProcessOptions options, int apiPort) throws IOException, InterruptedException {
        var process = new ServerProcess(options, ClusterFile.ProcessEntry.COORDINATOR, 1);
        process.startCoordinator(apiPort);
        process.superviseProcess(() -> {});
    }

    private Worker startWorker(WorkerLimits limits) throws IOException {
        var settings = new WorkerSettings(
                identity,
                credentials.clusterId(),
                options.config().listTransportAddresses(),
                limits.threadCount(),
                getExecutorBytes(limits.machineMemoryBytes()),
                getExecutorBytes(limits.memoryBytes()),
                Runtime.getRuntime().maxMemory(),
                limits.checkpointBytesPerSecond(),
                WorkerSettings.DEFAULT_MIN_RELAY_WORKER_COUNT,
                limits.allowsFaultInjection());
        LOGGER.info(
                "Using {} compute threads and up to {} MiB of memory, of the machine's {} MiB",
                limits.threadCount(),
                limits.memoryBytes() >> 20,
                limits.machineMemoryBytes() >> 20);
        long jarHeapBytes = JvmOptions.computeJarHeapBytes(limits);
        var isolatingEngine = addResource(new IsolatingEngine(
                engine,
                ChildJvm.createCommand(JvmOptions.listWorkerOptions(limits), jarHeapBytes, JarProcessMain.class),
                options.dataDirectory().toAbsolutePath(),
                Math.max(limits.memoryBytes(), 2 * jarHeapBytes)));
        var worker = new Worker(
                runtime,
                new LocalDisk(dataDirectory.getStorePath(), limits.diskBytes(), COMMIT_LOG_RESERVE_BYTES),
                isolatingEngine,
                settings);
        worker.enableTasks(addResource(new TaskProcesses(
                runtime, runtime, JvmOptions.createTaskCommand(limits), dataDirectory.getStorePath())));
        var archiveAgent = new TransferAgent(runtime, worker.getBlobNode(), worker.getTransferScheduler());
        runtime.start(new ArchiveMessageRouter(worker, archiveAgent::handleMessage));
        return worker;
    }

    /** The remaining quarter is for the JVM and its heap. */
    private static long getExecutorBytes(long memoryBytes) {
        return memoryBytes - memoryBytes / 4;
    }

    private void startCoordinator(int apiPort) throws IOException {
        var raftSettings = new RaftSettings(
                options.name(),
                bindHost,
                options.config().mapVoterAddresses(),
                options.config().revision(),
                dataDirectory.getCommitLogPath(),
                credentials,
                RaftSettings.DEFAULT_SNAPSHOT_INTERVAL_ENTRIES);
        UpgradeCheck.checkDataDirectory(options.dataDirectory(), credentials.clusterId());
        var commitLog =
                addResource(new RatisCommitLog<>(raftSettings, new ClusterStateMachine(), runtime, runtime::halt));
        commitLog.setJoinCondition(() -> false);
        var coordinator = new Coordinator(
                runtime,
                new LocalDisk(dataDirectory.getStorePath()),
                engine,
                commitLog,
                new CoordinatorSettings(
                        identity,
                        options.config().listTransportAddresses(),
                        options.config().mapVoterAddresses().size()));
        commitLog.setJoinCondition(coordinator::hasCaughtUp);
        var archiveTransfers = new TransferChannel(runtime, runtime::send);
        runtime.start(new ArchiveMessageRouter(coordinator, archiveTransfers::handleMessage));
        var apiOptions = new HttpApi.Options(bindHost, apiPort, Tls.isRequiredFor(options.host()), credentials);
        var coordinatorUrls = options.config().coordinators().stream()
                .collect(Collectors.toMap(CoordinatorEndpoint::name, CoordinatorEndpoint::toApiUrl));
        addResource(HttpApi.start(apiOptions, runtime, coordinator, engine, coordinatorUrls, archiveTransfers));
        runtime.execute(() -> preloadEngineIfDue(coordinator));
    }

    /** Runs on the event loop, and repeats until it has started the preloader. */
    private void preloadEngineIfDue(Coordinator coordinator) {
        if (coordinator.getBlobCatalog().sumWorkerBytes() >= MIN_PRELOAD_BLOB_BYTES) {
            new EnginePreloader(engine, /* executesTicks= */ false).startOnce();
        } else {
            runtime.schedule(Durations.SECOND_NANOS, () -> preloadEngineIfDue(coordinator));
        }
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.addFirst(resource);
        return resource;
    }

    private void superviseProcess(Runnable periodicTask) throws InterruptedException {
        String haltReason = "A thread failed"; // Resolved now, because that allocates and the heap may be full later.
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            try {
                LOGGER.error("Uncaught exception in thread {}", thread.getName(), failure);
            } finally {
                runtime.halt(haltReason); // Also if the heap has no room for the log message.
            }
        });
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopProcess, "shutdown"));
        LOGGER.info(
                "Started {} {} on machine {} at {}, pid={}, data in {}",
                role,
                identity.name(),
                identity.machine(),
                identity.address(),
                ProcessHandle.current().pid(),
                options.dataDirectory());
        // Writes to deleted files succeed, so without this check the process would confirm data that no longer exists.
        while (dataDirectory.isIntact()) {
            periodicTask.run();
            Thread.sleep(DIRECTORY_CHECK_INTERVAL);
        }
        runtime.halt("The data directory " + options.dataDirectory() + " was deleted or replaced");
    }

    /** Everything confirmed is already durable, so the JVM exits after the timeout even if a resource is still open. */
    private void stopProcess() {
        if (workerHooks != null) {
            workerHooks.handleTermination();
        }
        LOGGER.info("Stopping {} {}", role, identity.name());
        Thread closer = Thread.ofPlatform().name("close-resources").daemon().start(() -> {
            for (AutoCloseable resource : resources) {
                try {
                    resource.close();
                } catch (Exception exception) {
                    LOGGER.warn("Cannot close {}", resource.getClass().getSimpleName(), exception);
                }
            }
        });
        try {
            closer.join(SHUTDOWN_TIMEOUT);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
