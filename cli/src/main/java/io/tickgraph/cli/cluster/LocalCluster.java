package io.tickgraph.cli.cluster;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.Backoff;
import io.tickgraph.graph.FileLocks;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.process.DataDirectory;
import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A cluster of real processes on this machine's loopback interface, with all its files in one directory. */
public final class LocalCluster {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    static final Duration STOP_TIMEOUT = Duration.ofSeconds(6);
    private static final Duration COORDINATOR_STOP_TIMEOUT = Duration.ofSeconds(2);
    static final Duration KILL_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(50);

    private final Path directory;
    private final boolean isTemporary;

    private interface LockedAction<T> {
        T runAction(Path realDirectory) throws IOException, InterruptedException;
    }

    public LocalCluster(Path directory) {
        this(directory, false);
    }

    private LocalCluster(Path directory, boolean isTemporary) {
        this.directory = directory;
        this.isTemporary = isTemporary;
    }

    /** Creates the cluster of a single command, whose directory need not be durable. */
    public static LocalCluster createTemporary(Path directory) {
        return new LocalCluster(directory, true);
    }

    Path getClusterFilePath() {
        return directory.resolve(ClusterFile.FILE_NAME);
    }

    /** Calls {@link #startCluster(LocalClusterOptions, List)} for all processes. */
    public ClusterFile startCluster(LocalClusterOptions options) throws IOException {
        return startCluster(options, List.of());
    }

    /**
     * Creates the cluster and waits until it is ready or, if it exists, launches its stopped processes and returns.
     * The worker options apply to the workers that this call adds or, if it adds none, to those that it launches.
     *
     * @param processNames the processes to launch; empty for all
     */
    public ClusterFile startCluster(LocalClusterOptions options, List<String> processNames) throws IOException {
        if (!processNames.isEmpty()) {
            checkExists();
        }
        if (!isTemporary) {
            DataDirectory.checkDurable(directory);
        }
        PrivateFiles.createDirectory(directory);
        return runLocked(realDirectory -> {
            try (var launcher = new LocalLauncher(realDirectory)) {
                ClusterFile clusterFile = launcher.launchProcesses(options, processNames, isTemporary);
                if (!launcher.isBootstrapped()) {
                    try {
                        launcher.createCommitLog(START_TIMEOUT, () -> checkProcessesAlive(clusterFile));
                        waitUntilReady();
                    } catch (IOException | RuntimeException exception) {
                        stopProcesses(realDirectory);
                        throw exception;
                    }
                }
                return clusterFile;
            }
        });
    }

    /** Waits until every coordinator answers and sees every worker. Fails at once if a process has exited. */
    public void waitUntilReady() throws IOException {
        ClusterFile clusterFile = ClusterFile.readFile(getClusterFilePath());
        boolean isReady = waitUntil(START_TIMEOUT, () -> {
            checkProcessesAlive(clusterFile);
            return ReadinessProbe.findUnreadyReason(clusterFile).isEmpty();
        });
        if (!isReady) {
            throw new IOException("The cluster in " + directory + " is not ready after " + START_TIMEOUT.toSeconds()
                    + " s. " + ReadinessProbe.findUnreadyReason(clusterFile).orElse(""));
        }
    }

    /** Stops all processes and waits for their exit. The data stays. */
    public void stopCluster() throws IOException {
        if (Files.isDirectory(directory)) {
            runLocked(LocalCluster::stopProcesses);
        }
    }

    /** Like {@link #stopCluster}, but throws if a process that it cannot find or signal still uses a data directory. */
    void stopClusterAndVerify() throws IOException {
        checkExists();
        runLocked(realDirectory -> {
            int coordinatorCount = stopCoordinators(realDirectory);
            // A killed process releases its lock only after its memory.
            Duration timeout = coordinatorCount + stopProcesses(realDirectory) > 0 ? KILL_TIMEOUT : STOP_TIMEOUT;
            LocalLayout layout = LocalLayout.readFile(realDirectory.resolve(LocalLayout.FILE_NAME));
            var backoff = new Backoff(MAX_POLL_INTERVAL);
            long startNanos = System.nanoTime();
            List<String> names = layout.listLockedNames(realDirectory);
            while (!names.isEmpty()) {
                if (System.nanoTime() - startNanos > timeout.toNanos()) {
                    throw new IOException(
                            "Cannot stop " + names + " in " + directory + ": their data directories are still"
                                    + " in use. Repeat this command as the user, and on the machine or container, that started them");
                }
                backoff.sleepBeforeRetry();
                names = layout.listLockedNames(realDirectory);
            }
            return names;
        });
    }

    /** Returns false for a zombie, which stays in a container without an init process and has no command line. */
    public static boolean isRunning(long pid) {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().commandLine())
                .isPresent();
    }

    private void checkExists() {
        if (!Files.exists(directory.resolve(LocalLayout.FILE_NAME))) {
            throw new InvalidInputException(
                    directory + " holds no local cluster: " + LocalLayout.FILE_NAME + " is missing");
        }
    }

    private <T> T runLocked(LockedAction<T> action) throws IOException {
        Path lockPath = directory.resolve("launcher.lock");
        try (FileChannel lockFile = FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            FileLocks.awaitLock(lockFile, lockPath);
            return action.runAction(directory.toRealPath());
        } catch (InterruptedException exception) {
            throw Backoff.convertInterrupt(exception);
        }
    }

    private void checkProcessesAlive(ClusterFile clusterFile) {
        for (ClusterFile.ProcessEntry process : clusterFile.processes()) {
            if (ProcessHandle.of(process.pid()).isEmpty()) {
                throw new UncheckedIOException(new IOException(
                        process.name() + " exited; see " + LocalProcess.getLogFile(directory, process.name())));
            }
        }
    }

    /** Returns the number of stopped processes. */
    private static int stopProcesses(Path realDirectory) throws IOException {
        var processes = new ArrayList<ProcessHandle>();
        for (LocalProcess.Running process : LocalProcess.findRunningProcesses(realDirectory)) {
            // This fails for the process of another user, unless the current one is root.
            if (process.handle().destroy()) {
                processes.add(process.handle());
            }
        }
        if (!waitUntil(STOP_TIMEOUT, () -> haveExited(processes))) {
            processes.forEach(ProcessHandle::destroyForcibly); // A paused process does not handle SIGTERM.
            if (!waitUntil(KILL_TIMEOUT, () -> haveExited(processes))) {
                throw new IOException("Cannot stop " + LocalProcess.findRunningProcesses(realDirectory));
            }
        }
        return processes.size();
    }

    /** A coordinator that outlived the workers would record their exit as a failure. Returns the number that were running. */
    private static int stopCoordinators(Path realDirectory) throws IOException {
        List<ProcessHandle> coordinators = LocalProcess.findRunningProcesses(realDirectory).stream()
                .filter(process -> process.name().startsWith("coordinator-"))
                .map(LocalProcess.Running::handle)
                .filter(ProcessHandle::destroy)
                .toList();
        var _ = waitUntil(COORDINATOR_STOP_TIMEOUT, () -> haveExited(coordinators));
        return coordinators.size();
    }

    private static boolean haveExited(List<ProcessHandle> processes) {
        return processes.stream().noneMatch(process -> process.isAlive() && isRunning(process.pid()));
    }

    private static boolean waitUntil(Duration timeout, BooleanSupplier condition) throws InterruptedIOException {
        var backoff = new Backoff(MAX_POLL_INTERVAL);
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            backoff.sleepBeforeRetry();
        }
        return true;
    }
}
