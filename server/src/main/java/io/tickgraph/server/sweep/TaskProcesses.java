package io.tickgraph.server.sweep;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.TaskInputs;
import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.protocol.sweep.TaskRunner;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes a worker's tasks in one child JVM per sweep. That keeps their garbage and their failures away from the worker's
 * runs, and one signal frees their memory.
 */
public final class TaskProcesses implements TaskRunner, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskProcesses.class);
    private static final String SCRATCH_DIRECTORY_NAME = "tasks";

    /** A process that has not ended a cancelled execution by then is presumed to hang. */
    private static final long CANCELLATION_TIMEOUT_NANOS = 30 * SECOND_NANOS;

    /** A busy process of a low priority is replaced this long after the last run, since another often follows. */
    private static final long REPLACEMENT_DELAY_NANOS = 10 * SECOND_NANOS;

    private final Environment environment;
    private final Executor eventLoop;
    private final List<String> command;
    private final Path storeDirectory;
    private final Map<Long, SweepProcess> processesBySweep = new ConcurrentHashMap<>();
    private final Map<Long, Request> waitingRequests = new LinkedHashMap<>();
    private final Map<Long, Started> startedByExecution = new HashMap<>();
    private Set<Long> yieldingSweepIds = Set.of();
    private boolean isClosed;

    /** Starts at a random value, because the process of a killed worker may still be writing its files. */
    private long lastLocalId = new SecureRandom().nextLong() >>> 2;

    private record Started(TaskProcess process, long localId) {}

    private record Request(TaskMessage.Execution execution, TaskInputs inputs, Consumer<Outcome> callback) {}

    private static final class SweepProcess {
        final TaskProcess process;
        final String graphId;
        long lastYieldNanos;

        /** Whether an execution was aborted, possibly because the copy of the graph is corrupt. */
        boolean isSuspect;

        SweepProcess(TaskProcess process, String graphId, long nowNanos) {
            this.process = process;
            this.graphId = graphId;
            lastYieldNanos = nowNanos;
        }
    }

    /** Deletes the files that an earlier start has left in {@code storeDirectory}, which holds the worker's blobs. */
    public TaskProcesses(Environment environment, Executor eventLoop, List<String> command, Path storeDirectory) {
        this.environment = environment;
        this.eventLoop = eventLoop;
        this.command = List.copyOf(command);
        this.storeDirectory = storeDirectory.toAbsolutePath();
        FileUtils.deleteQuietly(storeDirectory.resolve(SCRATCH_DIRECTORY_NAME).toFile());
    }

    @Override
    public void startExecution(TaskMessage.Execution execution, TaskInputs inputs, Consumer<Outcome> callback) {
        waitingRequests.put(execution.id(), new Request(execution, inputs, callback));
        dispatchRequests();
    }

    @Override
    public void releaseExecution(TaskMessage.Execution execution) {
        waitingRequests.remove(execution.id());
        Started started = startedByExecution.remove(execution.id());
        if (started == null) {
            return;
        }
        TaskProcess process = started.process();
        if (!process.isExecuting(started.localId())) {
            deleteFiles(execution, started.localId());
            return;
        }
        process.cancelExecution(started.localId());
        environment.schedule(CANCELLATION_TIMEOUT_NANOS, () -> {
            if (process.isExecuting(started.localId())) {
                process.stopProcess();
            }
        });
    }

    @Override
    public void retainSweeps(Set<Long> residentSweepIds, Set<Long> newYieldingSweepIds) {
        yieldingSweepIds = newYieldingSweepIds;
        processesBySweep.forEach((sweepId, resident) -> {
            if (!residentSweepIds.contains(sweepId)) {
                processesBySweep.remove(sweepId);
                resident.process.stopProcess();
            } else if (!resident.process.isIdle()) {
                updatePriority(sweepId, resident);
            }
        });
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        processesBySweep.values().forEach(resident -> resident.process.stopProcess());
    }

    /** The exit of a process may follow that of the event loop, which would then halt the worker. */
    private synchronized void postCallback(Runnable callback) {
        if (!isClosed) {
            eventLoop.execute(callback);
        }
    }

    private void dispatchRequests() {
        for (Request request : List.copyOf(waitingRequests.values())) {
            openProcess(request).ifPresent(resident -> sendRequest(resident, request));
        }
    }

    /** Returns empty while a process that must be replaced has executions, since two copies of the graph may not fit. */
    private Optional<SweepProcess> openProcess(Request request) {
        long sweepId = request.execution().sweepId();
        boolean yields = yieldingSweepIds.contains(sweepId);
        GraphRecord graph = request.inputs().graph();
        if (!processesBySweep.containsKey(sweepId)) {
            takeOverIdleProcess(sweepId, graph.id());
        }
        SweepProcess previous = processesBySweep.get(sweepId);
        if (previous != null && !previous.process.hasEnded()) {
            boolean needsPriority = previous.process.isYielding()
                    && !yields
                    && environment.getNanos() - previous.lastYieldNanos > REPLACEMENT_DELAY_NANOS;
            // A cluster that is restored from a backup assigns the ids of later sweeps again.
            if (!previous.isSuspect && !needsPriority && previous.graphId.equals(graph.id())) {
                return Optional.of(previous);
            }
            if (!previous.process.isIdle()) {
                return Optional.empty();
            }
            previous.process.stopProcess();
        }
        var process = new TaskProcess(
                this::postCallback, command, new TaskProcessMain.LoadGraph(graph, storeDirectory.toString()), yields);
        var resident = new SweepProcess(process, graph.id(), environment.getNanos());
        processesBySweep.put(sweepId, resident);
        return Optional.of(resident);
    }

    /** Each generation of a calibration is a sweep, which would otherwise load the graph and compile the engine again. */
    private void takeOverIdleProcess(long sweepId, String graphId) {
        for (var entry : processesBySweep.entrySet()) {
            SweepProcess resident = entry.getValue();
            if (resident.graphId.equals(graphId) && resident.process.isIdle()) {
                processesBySweep.remove(entry.getKey());
                processesBySweep.put(sweepId, resident);
                return;
            }
        }
    }

    private void updatePriority(long sweepId, SweepProcess resident) {
        if (yieldingSweepIds.contains(sweepId)) {
            resident.lastYieldNanos = environment.getNanos();
            resident.process.lowerPriority();
        }
    }

    private void sendRequest(SweepProcess resident, Request request) {
        TaskMessage.Execution execution = request.execution();
        updatePriority(execution.sweepId(), resident);
        waitingRequests.remove(execution.id());
        var started = new Started(resident.process, ++lastLocalId);
        startedByExecution.put(execution.id(), started);
        Path directory = getDirectory(started.localId());
        TaskInputs inputs = request.inputs();
        resident.process.startExecution(
                new TaskProcessMain.Start(
                        started.localId(),
                        execution,
                        inputs.members().get(execution.index()),
                        inputs.labels(),
                        inputs.epochMillis(),
                        directory.toString()),
                result -> {
                    if (started.equals(startedByExecution.get(execution.id()))) {
                        resident.isSuspect |= result instanceof TaskMessage.Aborted;
                        LocalBlobs.Content files = output -> TaskResults.packFiles(directory, output);
                        request.callback()
                                .accept(new Outcome(result, Optional.of(files).filter(_ -> execution.writesFiles())));
                    } else {
                        deleteFiles(execution, started.localId());
                    }
                    dispatchRequests();
                });
    }

    private Path getDirectory(long localId) {
        return storeDirectory.resolve(SCRATCH_DIRECTORY_NAME, Long.toString(localId));
    }

    private void deleteFiles(TaskMessage.Execution execution, long localId) {
        if (execution.writesFiles()) {
            Path directory = getDirectory(localId);
            environment.submit(
                    Environment.Lane.DISK,
                    () -> FileUtils.deleteQuietly(directory.toFile()),
                    _ -> {},
                    failure -> LOGGER.warn("Cannot delete {}", directory, failure));
        }
    }
}
