package io.tickgraph.cli.cluster;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.config.CoordinatorEndpoint;
import io.tickgraph.server.config.JsonFiles;
import io.tickgraph.server.process.DataDirectory;
import io.tickgraph.server.process.JvmOptions;
import io.tickgraph.server.process.LocalHost;
import io.tickgraph.server.process.WorkerLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * The content of {@code local-cluster.json}: the processes of a local cluster and their options.
 *
 * @param bootstrapped whether the commit log was created; it is never created a second time
 */
record LocalLayout(boolean bootstrapped, int coordinatorCount, List<LocalWorker> workers) {
    static final String FILE_NAME = "local-cluster.json";

    private static final int DEFAULT_COORDINATOR_COUNT = 4;
    /** The resident size of an idle worker, rounded down. */
    private static final long MIN_WORKER_BYTES = 80L << 20;

    /** {@code machineNumber} counts from 1. */
    record LocalWorker(String name, int machineNumber, WorkerOptions options) {}

    static LocalLayout readFile(Path file) {
        return JsonFiles.readRecord(file, LocalLayout.class, "bootstrapped", "coordinator_count", "workers");
    }

    static LocalLayout createWithoutWorkers(LocalClusterOptions options) {
        return new LocalLayout(
                false, Objects.requireNonNullElse(options.coordinatorCount(), DEFAULT_COORDINATOR_COUNT), List.of());
    }

    LocalLayout markBootstrapped() {
        return new LocalLayout(true, coordinatorCount, workers);
    }

    /** Adds the workers that {@code options} ask for beyond the existing ones. No worker is ever removed. */
    LocalLayout addWorkers(LocalClusterOptions options) {
        if (options.coordinatorCount() != null && options.coordinatorCount() != coordinatorCount) {
            throw new InvalidInputException("--coordinators is " + options.coordinatorCount()
                    + ", but this cluster was created with " + coordinatorCount + ", which cannot change");
        }
        int defaultMachineCount = workers.isEmpty() ? Math.clamp(LocalHost.getCoreCount(), 3, 4) : countMachines();
        int machineCount = Objects.requireNonNullElse(options.machineCount(), defaultMachineCount);
        int workersPerMachine =
                Objects.requireNonNullElse(options.workersPerMachine(), Math.max(1, countWorkers(countMachines())));
        long workerCount = (long) machineCount * workersPerMachine;
        long maxWorkerCount = Math.max(4, LocalHost.getUsableMemoryBytes() / MIN_WORKER_BYTES);
        if (workerCount > maxWorkerCount) {
            throw new InvalidInputException(
                    workerCount + " workers do not fit in this machine's memory; the limit is " + maxWorkerCount);
        }
        var allWorkers = new ArrayList<>(workers);
        int firstMachineNumber = options.workersPerMachine() != null ? 1 : countMachines() + 1;
        for (int machineNumber = firstMachineNumber; machineNumber <= machineCount; machineNumber++) {
            for (int count = countWorkers(machineNumber); count < workersPerMachine; count++) {
                allWorkers.add(
                        new LocalWorker("worker-" + (allWorkers.size() + 1), machineNumber, options.workerOptions()));
            }
        }
        return new LocalLayout(bootstrapped, coordinatorCount, allWorkers);
    }

    LocalLayout overrideOptions(Collection<String> workerNames, WorkerOptions options) {
        List<LocalWorker> changedWorkers = workers.stream()
                .map(worker -> workerNames.contains(worker.name())
                        ? new LocalWorker(worker.name(), worker.machineNumber(), options.withFallback(worker.options()))
                        : worker)
                .toList();
        return new LocalLayout(bootstrapped, coordinatorCount, changedWorkers);
    }

    /** Returns the names of the processes whose data directories are in use. */
    List<String> listLockedNames(Path clusterDirectory) throws IOException {
        var names = new ArrayList<String>();
        for (LocalProcess process : listProcesses(clusterDirectory)) {
            if (DataDirectory.isInUse(process.getDataDirectory())) {
                names.add(process.name());
            }
        }
        return names;
    }

    /** Lists the coordinators, then the workers. The machine labels get equal shares of the host's cores and memory. */
    List<LocalProcess> listProcesses(Path clusterDirectory) {
        var processes = new ArrayList<LocalProcess>();
        for (int index = 0; index < coordinatorCount; index++) {
            processes.add(new LocalProcess(
                    clusterDirectory,
                    CoordinatorEndpoint.getDefaultName(index),
                    ClusterFile.ProcessEntry.COORDINATOR,
                    "coordinator-machine-" + (index + 1),
                    JvmOptions.listCoordinatorOptions(),
                    List.of()));
        }
        int machineCount = Math.max(1, countMachines());
        int coreShare = Math.ceilDiv(LocalHost.getCoreCount(), machineCount);
        long memoryShareBytes = LocalHost.getUsableMemoryBytes() / machineCount;
        for (LocalWorker worker : workers) {
            WorkerLimits limits = worker.options().resolveLimits(coreShare, memoryShareBytes);
            processes.add(new LocalProcess(
                    clusterDirectory,
                    worker.name(),
                    ClusterFile.ProcessEntry.WORKER,
                    "machine-" + worker.machineNumber(),
                    JvmOptions.listWorkerOptions(limits),
                    WorkerCommand.formatLimits(limits)));
        }
        return processes;
    }

    private int countMachines() {
        return workers.stream().mapToInt(LocalWorker::machineNumber).max().orElse(0);
    }

    private int countWorkers(int machineNumber) {
        return (int) workers.stream()
                .filter(worker -> worker.machineNumber() == machineNumber)
                .count();
    }
}
