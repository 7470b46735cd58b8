package io.tickgraph.cli.cluster;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.config.CoordinatorEndpoint;
import io.tickgraph.server.config.JsonFiles;
import io.tickgraph.server.config.PortBlock;
import io.tickgraph.server.process.DataDirectory;
import io.tickgraph.server.process.UpgradeCheck;
import io.tickgraph.server.raft.CommitLogBootstrap;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One execution of {@code cluster start}: updates the files of a local cluster and launches processes. */
final class LocalLauncher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalLauncher.class);
    private static final Duration PORT_RELEASE_DELAY = Duration.ofSeconds(1);
    private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(50);

    private final Path directory;
    private final Path layoutFile;
    private final Path configFile;
    private final Path clusterFile;
    private @Nullable PortBlock reservedPorts;

    /** The caller holds the lock of {@code directory}. */
    LocalLauncher(Path directory) {
        this.directory = directory;
        layoutFile = directory.resolve(LocalLayout.FILE_NAME);
        configFile = directory.resolve(ClusterConfig.FILE_NAME);
        clusterFile = directory.resolve(ClusterFile.FILE_NAME);
    }

    ClusterFile launchProcesses(LocalClusterOptions options, List<String> requestedNames, boolean isTemporary)
            throws IOException, InterruptedException {
        LocalLayout previousLayout = readLayout(options);
        LocalLayout layout = previousLayout.addWorkers(options);
        List<String> allNames =
                layout.listProcesses(directory).stream().map(LocalProcess::name).toList();
        checkNamesExist(requestedNames, allNames);
        Map<String, Long> pids = readPids();
        Map<String, Long> runningPids = findRunningPids(layout);
        checkNoHiddenProcess(layout, runningPids.keySet(), pids);
        pids.putAll(runningPids);
        // A process that has never run is always launched, so that every entry of cluster.json has a real pid.
        List<String> launchedNames = allNames.stream()
                .filter(name -> !runningPids.containsKey(name))
                .filter(name -> requestedNames.isEmpty() || requestedNames.contains(name) || !pids.containsKey(name))
                .toList();
        if (layout.equals(previousLayout) && !options.workerOptions().equals(WorkerOptions.DEFAULTS)) {
            layout = layout.overrideOptions(launchedNames, options.workerOptions());
            if (!layout.equals(layout.overrideOptions(
                    requestedNames.isEmpty() ? allNames : requestedNames, options.workerOptions()))) {
                LOGGER.warn(
                        "Running workers keep their options. To change them, stop the workers and repeat this command");
            }
        }
        checkNoLogIsLost(layout);
        checkUpgrade(layout, launchedNames);
        JsonFiles.writeRecord(layoutFile, layout);
        ClusterConfig config = runningPids.isEmpty() ? reservePorts(layout) : ClusterConfig.readFile(configFile);
        List<LocalProcess> processes = layout.listProcesses(directory);
        pids.putAll(ProcessSession.launchProcesses(
                processes.stream()
                        .filter(process -> launchedNames.contains(process.name()))
                        .toList(),
                isTemporary));
        List<ClusterFile.ProcessEntry> entries = processes.stream()
                .map(process -> process.toEntry(Objects.requireNonNull(pids.get(process.name()))))
                .toList();
        ClusterFile result = config.toClusterFile(entries);
        result.writeFile(clusterFile);
        return result;
    }

    boolean isBootstrapped() {
        return LocalLayout.readFile(layoutFile).bootstrapped();
    }

    void createCommitLog(Duration timeout, Runnable onPoll) throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.readFile(configFile);
        CommitLogBootstrap.createCommitLog(config.mapVoterAddresses(), config.credentials(), timeout, onPoll);
        JsonFiles.writeRecord(layoutFile, LocalLayout.readFile(layoutFile).markBootstrapped());
    }

    @Override
    public void close() {
        if (reservedPorts != null) {
            reservedPorts.close();
        }
    }

    private static void checkNamesExist(List<String> requestedNames, List<String> allNames) {
        for (String name : requestedNames) {
            if (!allNames.contains(name)) {
                throw new InvalidInputException("--process " + name + " is not one of " + allNames);
            }
        }
    }

    /** A first start may be killed between creating the commit log and recording that, and its cluster still be used. */
    private void checkNoLogIsLost(LocalLayout layout) throws IOException {
        if (layout.bootstrapped()) {
            return;
        }
        boolean hasBlobs = false;
        for (LocalProcess process : layout.listProcesses(directory)) {
            if (DataDirectory.hasCommitLog(process.getDataDirectory())) {
                return;
            }
            hasBlobs = hasBlobs || DataDirectory.hasBlobs(process.getDataDirectory());
        }
        if (hasBlobs) {
            throw new InvalidInputException(
                    "The cluster in " + directory + " has stored files, but no coordinator has a"
                            + " commit log, and a new one would delete them. Put the coordinators' data directories back, or"
                            + " choose another directory");
        }
    }

    /** Reports the refusal of an upgrade here if it leaves no quorum, since this command does not wait for the processes. */
    private void checkUpgrade(LocalLayout layout, List<String> launchedNames) throws IOException {
        List<LocalProcess> coordinators = layout.listProcesses(directory).stream()
                .filter(process -> process.role().equals(ClusterFile.ProcessEntry.COORDINATOR)
                        && launchedNames.contains(process.name())
                        && Files.exists(configFile))
                .toList();
        List<Path> dataDirectories = layout.listProcesses(directory).stream()
                .map(LocalProcess::getDataDirectory)
                .toList();
        int refusalCount = 0;
        for (LocalProcess coordinator : coordinators) {
            try {
                UpgradeCheck.checkDataDirectory(
                        coordinator.getDataDirectory(),
                        ClusterConfig.readFile(configFile).credentials().clusterId(),
                        dataDirectories);
            } catch (InvalidInputException refusal) {
                if (2 * ++refusalCount >= coordinators.size()) {
                    throw new InvalidInputException(coordinator.name() + ": " + refusal.getMessage());
                }
            }
        }
    }

    private LocalLayout readLayout(LocalClusterOptions options) {
        if (Files.exists(layoutFile)) {
            return LocalLayout.readFile(layoutFile);
        }
        if (Files.exists(configFile) || Files.exists(clusterFile)) {
            throw new InvalidInputException(directory + " holds a cluster's files but no " + LocalLayout.FILE_NAME
                    + ", so 'cluster start' did not create it. Choose another directory");
        }
        return LocalLayout.createWithoutWorkers(options);
    }

    /** Anyone can copy a marker, so the process of another user counts only if its data directory is in use. */
    private Map<String, Long> findRunningPids(LocalLayout layout) throws IOException {
        var pids = new HashMap<String, Long>();
        for (LocalProcess.Running process : LocalProcess.findRunningProcesses(directory)) {
            if (process.isOfCurrentUser()) {
                pids.put(process.name(), process.handle().pid());
            } else if (layout.listLockedNames(directory).contains(process.name())) {
                throw new InvalidInputException("The cluster in " + directory + " is running as another user: "
                        + process.name() + " has pid=" + process.handle().pid() + ". Repeat this command as that user");
            }
        }
        return pids;
    }

    /** Refuses a cluster with a running process whose marker is not visible from this path or PID namespace. */
    private void checkNoHiddenProcess(LocalLayout layout, Set<String> foundNames, Map<String, Long> recordedPids)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            List<String> names = layout.listLockedNames(directory).stream()
                    .filter(name -> !foundNames.contains(name))
                    .toList();
            if (names.isEmpty()) {
                return;
            }
            // A killed process loses its command line first, and releases its lock only after its memory.
            boolean isExiting = names.stream()
                    .flatMap(name -> Stream.ofNullable(recordedPids.get(name)))
                    .anyMatch(pid -> ProcessHandle.of(pid).isPresent() && !LocalCluster.isRunning(pid));
            Duration timeout = isExiting ? LocalCluster.KILL_TIMEOUT : LocalCluster.STOP_TIMEOUT;
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new InvalidInputException(
                        "The data directories of " + names + " in " + directory
                                + " are in use. Repeat this command with the path, and on the machine or container, that started them");
            }
            Thread.sleep(LOCK_POLL_INTERVAL);
        }
    }

    private Map<String, Long> readPids() {
        var pids = new HashMap<String, Long>();
        if (Files.exists(clusterFile)) {
            ClusterFile.readFile(clusterFile).processes().forEach(process -> pids.put(process.name(), process.pid()));
        }
        return pids;
    }

    /** Returns where the cluster last started, if not here. A copy must not answer the clients of its original. */
    private Optional<Path> findOriginalDirectory() throws IOException {
        if (!Files.exists(clusterFile)) {
            return Optional.empty();
        }
        for (ClusterFile.ProcessEntry process :
                ClusterFile.readFile(clusterFile).processes()) {
            Path recorded = Path.of(process.dataDirectory()).resolveSibling("").resolveSibling("");
            if (!Files.exists(recorded) || !Files.isSameFile(recorded, directory)) {
                return Optional.of(recorded);
            }
        }
        return Optional.empty();
    }

    /** A stopped cluster keeps its ports, unless another program has taken one of them. */
    private ClusterConfig reservePorts(LocalLayout layout) throws IOException, InterruptedException {
        ClusterCredentials credentials;
        Optional<Path> original = findOriginalDirectory();
        if (original.isPresent()) {
            LOGGER.warn(
                    "{} was copied or moved from {}. It gets new ports and credentials, so clients need its new {}",
                    directory,
                    original.get(),
                    clusterFile);
            credentials = ClusterConfig.readFile(configFile).credentials().regenerateSecrets(List.of());
        } else if (layout.bootstrapped() || Files.exists(configFile)) {
            ClusterConfig config = ClusterConfig.readFile(configFile);
            int firstPort = config.coordinators().getFirst().port();
            int portCount = config.coordinators().size() * CoordinatorEndpoint.PORT_COUNT;
            reservedPorts = PortBlock.tryReserve(firstPort, portCount).orElse(null);
            if (reservedPorts == null) {
                Thread.sleep(PORT_RELEASE_DELAY); // A killed process releases its ports last.
                reservedPorts = PortBlock.tryReserve(firstPort, portCount).orElse(null);
            }
            if (reservedPorts != null) {
                return config;
            }
            LOGGER.warn("The ports from {} are in use; moving the cluster to other ports", firstPort);
            credentials = config.credentials();
        } else {
            credentials = ClusterCredentials.generate(List.of());
        }
        reservedPorts = PortBlock.reserveBlock();
        int firstPort = reservedPorts.getFirstPort();
        List<CoordinatorEndpoint> coordinators = IntStream.range(0, layout.coordinatorCount())
                .mapToObj(index -> new CoordinatorEndpoint(
                        CoordinatorEndpoint.getDefaultName(index),
                        "127.0.0.1",
                        firstPort + index * CoordinatorEndpoint.PORT_COUNT,
                        true))
                .toList();
        var config = new ClusterConfig(credentials, coordinators, 0);
        config.writeFile(configFile);
        return config;
    }
}
