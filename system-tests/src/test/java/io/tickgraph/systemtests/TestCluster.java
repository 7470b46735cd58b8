package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.cli.cluster.LocalCluster;
import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.config.PortBlock;
import java.io.File;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster that {@code cluster start} created, and the faults that a test applies to its processes. */
final class TestCluster {
    private final Cli cli;
    private final Path directory;
    private @Nullable ClusterClient client;
    private List<String> clientApiUrls = List.of();
    private @Nullable ServerSocket portGuard;
    private final HttpClient httpClient = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    TestCluster(Cli cli, Path directory) {
        this.cli = cli;
        this.directory = directory;
    }

    void createCluster(int coordinatorCount, int machineCount, Object... options) throws Exception {
        runStartCommand(
                "--coordinators",
                coordinatorCount,
                "--machines",
                machineCount,
                "--worker-threads",
                2,
                List.of(options));
    }

    /** Makes a stopped cluster accept the data directories of cluster {@code clusterId}, with its own credentials. */
    void setClusterId(String clusterId) throws IOException {
        Path file = directory.resolve(ClusterConfig.FILE_NAME);
        Files.writeString(file, Files.readString(file).replace(readClusterId(), clusterId));
    }

    String readClusterId() {
        return Long.toString(ClusterConfig.readFile(directory.resolve(ClusterConfig.FILE_NAME))
                .credentials()
                .clusterId());
    }

    /** Starts a worker on a new machine, and returns its name. */
    String addMachine(Object... options) throws Exception {
        long machineCount = listWorkers().stream()
                .map(name -> getProcess(name).machine())
                .distinct()
                .count();
        runStartCommand("--machines", machineCount + 1, "--worker-threads", 2, List.of(options));
        String name = listWorkers().getLast();
        waitUntilLive(name);
        return name;
    }

    ClusterClient getClient() {
        return Objects.requireNonNull(client);
    }

    Cli.Invocation startCommand(Object... arguments) throws IOException {
        return cli.startCommand(Stream.concat(
                        Arrays.stream(arguments), Stream.of("--cluster", directory.resolve(ClusterFile.FILE_NAME)))
                .toArray());
    }

    String runCommand(Object... arguments) throws Exception {
        return startCommand(arguments).waitForExit(0).stdout();
    }

    List<String> listProcesses() {
        return readClusterFile().processes().stream()
                .map(ClusterFile.ProcessEntry::name)
                .toList();
    }

    List<String> listWorkers() {
        return listProcesses().stream()
                .filter(name -> name.startsWith("worker"))
                .toList();
    }

    List<String> listCoordinators() {
        return listProcesses().stream()
                .filter(name -> name.startsWith("coordinator"))
                .toList();
    }

    ClusterFile.ProcessEntry getProcess(String name) {
        return readClusterFile().processes().stream()
                .filter(process -> process.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    Path getDataDirectory(String name) {
        return Path.of(getProcess(name).dataDirectory());
    }

    String readLog(String name) throws IOException {
        return Files.readString(directory.resolve("logs").resolve(name + ".log"));
    }

    boolean isRunning(String name) {
        return findHandle(name).isPresent();
    }

    /** Sends {@code signal} to all of {@code names} at once. */
    void sendSignal(String signal, List<String> names) throws Exception {
        String pids = names.stream()
                .map(name -> findHandle(name).orElseThrow(() -> new AssertionError(name + " is not running")))
                .map(handle -> Long.toString(handle.pid()))
                .collect(Collectors.joining(" "));
        assertEquals(
                0,
                new ProcessBuilder("bash", "-c", "kill -s " + signal + " " + pids)
                        .start()
                        .waitFor());
    }

    void stopProcesses(String signal, List<String> names) throws Exception {
        sendSignal(signal, names);
        waitForExit(names);
    }

    void killProcesses(List<String> names) throws Exception {
        stopProcesses("KILL", names);
    }

    /** Kills the processes and deletes their data directories. */
    void destroyProcesses(List<String> names) throws Exception {
        killProcesses(names);
        for (String name : names) {
            deleteDisk(name);
        }
    }

    void startProcesses(List<String> names) throws Exception {
        runStartCommand(names.stream().map(name -> "--process=" + name).toList());
    }

    /** Starts a process, and waits until it is live and, if it is a coordinator, a voter again. */
    void rejoinProcess(String name) throws Exception {
        int logOffset = readLog(name).length();
        startProcesses(List.of(name));
        waitUntilLive(name);
        if (listCoordinators().contains(name)) {
            Polling.waitUntil(
                    name + " to be a voter", () -> readLog(name).indexOf("Joined the voters", logOffset) >= 0);
        }
    }

    Path getBackupDirectory(String name) {
        return directory.resolveSibling(name + "-backup");
    }

    void deleteDisk(String name) throws IOException {
        Directories.deleteTree(getDataDirectory(name));
    }

    /** Copies the data directory of a running process, as a snapshot of its disk would. */
    void backUpDisk(String name) throws Exception {
        sendSignal("STOP", List.of(name));
        Polling.waitUntil("a consistent copy of the disk of " + name, () -> {
            try {
                Directories.copyTree(getDataDirectory(name), getBackupDirectory(name));
                return true;
            } catch (NoSuchFileException renamedBeforeStop) {
                Directories.deleteTree(getBackupDirectory(name));
                return false;
            }
        });
        sendSignal("CONT", List.of(name));
    }

    void restoreDisk(String name) throws IOException {
        deleteDisk(name);
        Files.move(getBackupDirectory(name), getDataDirectory(name));
    }

    /** Waits until the worker is listed as live, or the coordinator answers. */
    void waitUntilLive(String name) throws Exception {
        Polling.waitUntil(
                name + " to be live",
                () -> !listCoordinators().contains(name)
                        ? getClient().getClusterStatus().workers().stream()
                                .anyMatch(worker -> worker.name().equals(name))
                        : getHttpStatus(name, "/api/v1/cluster") == 200);
    }

    int getHttpStatus(String coordinator, String path) {
        return sendRequest(coordinator, "GET", path, readClusterFile().token()).join();
    }

    /** The result is the HTTP status, or 0 if the connection fails. */
    CompletableFuture<Integer> sendRequest(String coordinator, String method, String path, String token) {
        String url = readClusterFile().apiUrls().get(listCoordinators().indexOf(coordinator));
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + path))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .timeout(Polling.TIMEOUT)
                .build();
        return httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .thenApply(HttpResponse::statusCode)
                .exceptionally(_ -> 0);
    }

    ClusterFile readClusterFile() {
        return ClusterFile.readFile(directory.resolve(ClusterFile.FILE_NAME));
    }

    boolean isCreated() {
        return Files.exists(directory.resolve(ClusterFile.FILE_NAME));
    }

    void stopCluster() throws Exception {
        httpClient.shutdownNow();
        if (client != null) {
            client.close();
        }
        if (isCreated()) {
            listProcesses().forEach(name -> findHandle(name).ifPresent(ProcessHandle::destroyForcibly));
            waitForExit(listProcesses());
        }
    }

    private void waitForExit(List<String> names) throws Exception {
        Polling.waitUntil(
                "the exit of " + names, () -> names.stream().noneMatch(name -> isRunning(name) || isExiting(name)));
    }

    /** A killed process loses its command line with its first thread, while the others may still complete a write. */
    private boolean isExiting(String name) {
        long pid = getProcess(name).pid();
        String[] threadIds = new File("/proc/" + pid + "/task").list();
        return !LocalCluster.isRunning(pid) && threadIds != null && threadIds.length > 1;
    }

    /** The command line excludes a zombie, and another process that has reused the pid. */
    private Optional<ProcessHandle> findHandle(String name) {
        ClusterFile.ProcessEntry process = getProcess(name);
        return ProcessHandle.of(process.pid())
                .filter(handle -> handle.info().commandLine().orElse("").contains(process.dataDirectory()));
    }

    private void runStartCommand(Object... options) throws Exception {
        cli.runCommand(Stream.concat(Stream.of("cluster", "start", "--directory", directory), Arrays.stream(options))
                .toArray());
        ClusterFile clusterFile = readClusterFile();
        if (!clusterFile.apiUrls().equals(clientApiUrls)) {
            if (client != null) {
                client.close();
            }
            client = new ClusterClient(clusterFile, Polling.TIMEOUT);
            clientApiUrls = clusterFile.apiUrls();
            bindPortGuard();
        }
    }

    /** Holds the last port of the cluster's block until the test ends, so that no other test takes the ports of stopped processes. */
    private void bindPortGuard() throws Exception {
        releasePortGuard();
        int guardPort =
                PortBlock.computeLastPort(URI.create(clientApiUrls.getFirst()).getPort());
        Polling.waitUntil("port " + guardPort + " to be free", () -> {
            try {
                portGuard = new ServerSocket(guardPort, 1, InetAddress.getLoopbackAddress());
                return true;
            } catch (BindException probedByOtherLauncher) {
                return false;
            }
        });
    }

    void releasePortGuard() throws IOException {
        if (portGuard != null) {
            portGuard.close();
        }
    }
}
