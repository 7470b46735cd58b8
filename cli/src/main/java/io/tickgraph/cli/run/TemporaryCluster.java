package io.tickgraph.cli.run;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.cluster.LocalCluster;
import io.tickgraph.cli.cluster.LocalClusterOptions;
import io.tickgraph.graph.FileLocks;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** A local cluster that lives as long as one command. Its directory is kept by default, so that the command can resume. */
public final class TemporaryCluster implements AutoCloseable {
    /** One machine is one failure domain, so further replicas on it would add cost and no safety. */
    public static final LocalClusterOptions SINGLE_WORKER =
            LocalClusterOptions.DEFAULTS.withCoordinators(1).withMachines(1);

    private static final int MAX_RESTART_COUNT = 5;

    /** Stops the processes when its stdin closes, which happens even if this JVM is killed with SIGKILL. */
    private static final String WATCHDOG_SCRIPT = "read -r line; kill \"$@\"";

    private final Path directory;
    private final FileChannel lockFile;
    private final LocalCluster cluster;
    private final LocalClusterOptions options;
    private @Nullable ClusterFile clusterFile;
    private @Nullable ClusterClient client;
    private @Nullable Process watchdog;
    private int restartCount;
    private boolean deletesOnClose;

    private TemporaryCluster(Path directory, FileChannel lockFile, LocalClusterOptions options) {
        this.directory = directory;
        this.lockFile = lockFile;
        this.options = options;
        cluster = LocalCluster.createTemporary(directory.resolve("cluster"));
    }

    /** Creates a cluster in {@code directory}, or restarts the one that an interrupted command left there. */
    public static TemporaryCluster startCluster(Path directory, LocalClusterOptions options) throws IOException {
        Files.createDirectories(directory);
        Path lockPath = directory.resolve("command.lock");
        FileChannel lockFile = FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!FileLocks.tryLock(lockFile, lockPath)) {
            lockFile.close();
            throw new InvalidInputException("Another tickgraph command is using " + directory
                    + ". Wait for it, or choose another output directory.");
        }
        var temporary = new TemporaryCluster(directory, lockFile, options);
        Runtime.getRuntime().addShutdownHook(new Thread(temporary::close, "stop-local-cluster"));
        try {
            if (Files.exists(getDeletionPath(directory))) {
                PathUtils.deleteDirectory(getDeletionPath(directory));
            }
            temporary.cluster.stopCluster(); // The processes of a killed command may still be exiting.
            temporary.startProcesses();
        } catch (IOException | RuntimeException exception) {
            temporary.close();
            throw exception;
        }
        return temporary;
    }

    public synchronized ClusterClient getClient() {
        if (client == null) {
            client = new ClusterClient(Objects.requireNonNull(clusterFile));
        }
        return client;
    }

    public synchronized List<ClusterFile.ProcessEntry> getProcesses() {
        return Objects.requireNonNull(clusterFile).processes();
    }

    /** Throws if processes keep exiting. */
    public synchronized void restartExitedProcesses() throws IOException {
        for (ClusterFile.ProcessEntry process : getProcesses()) {
            if (lockFile.isOpen() && !LocalCluster.isRunning(process.pid())) {
                if (++restartCount > MAX_RESTART_COUNT) {
                    throw new IOException("Process " + process.name() + " keeps exiting. See its log under " + directory
                            + ", then repeat the command to resume.");
                }
                startProcesses();
                return;
            }
        }
    }

    /** Makes {@link #close} delete the directory with all runs in it. */
    public synchronized void deleteOnClose() {
        deletesOnClose = true;
    }

    /** Stops the processes. Also runs when the JVM receives SIGINT or SIGTERM. */
    @Override
    public synchronized void close() {
        if (!lockFile.isOpen()) {
            return;
        }
        try (lockFile) {
            cluster.stopCluster();
            stopWatchdog();
            if (client != null) {
                client.close();
            }
            if (deletesOnClose) {
                // An interrupted deletion must not leave a partial cluster that the next command would resume.
                PathUtils.deleteDirectory(Files.move(directory, getDeletionPath(directory)));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Path getDeletionPath(Path directory) {
        return directory.resolveSibling(directory.getFileName() + ".deleted");
    }

    private synchronized void startProcesses() throws IOException {
        clusterFile = cluster.startCluster(options);
        stopWatchdog();
        List<String> command = new ArrayList<>(List.of("sh", "-c", WATCHDOG_SCRIPT, "tickgraph-watchdog"));
        getProcesses().forEach(process -> command.add(Long.toString(process.pid())));
        watchdog = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        cluster.waitUntilReady();
    }

    private synchronized void stopWatchdog() {
        if (watchdog != null) {
            watchdog.toHandle().destroyForcibly();
        }
    }
}
