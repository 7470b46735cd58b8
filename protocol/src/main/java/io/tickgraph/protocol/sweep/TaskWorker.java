package io.tickgraph.protocol.sweep;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.state.TaskInputs;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's side: fetches the inputs of its assigned executions, starts them, and stores their files as blobs. */
public final class TaskWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskWorker.class);

    /** Without a message from a leader for this long, all executions end. */
    private static final long LEASE_NANOS = 60 * SECOND_NANOS;

    private static final long INPUT_POLL_INTERVAL_NANOS = 20 * MILLISECOND_NANOS;
    private static final String BLOB_OWNER = "tasks";

    private final Environment environment;
    private final LocalBlobs blobs;
    private final NodeIdentity identity;
    private final TaskRunner runner;
    private final Map<TaskMessage.Execution, ExecutionState> executions = new LinkedHashMap<>();
    private final Map<BlobRef, TaskInputs> inputsByBlob = new HashMap<>();
    private final Set<BlobRef> loadingInputs = new HashSet<>();
    private Set<BlobRef> requiredBlobs = Set.of();
    private TaskMessage.@Nullable Assignment assignment;
    private String leaderAddress = "";
    private long leaseStartNanos;
    private boolean isInputPollScheduled;

    private static final class ExecutionState {
        boolean isStarted;
        Optional<TaskMessage.Result> result = Optional.empty();
    }

    public TaskWorker(Environment environment, LocalBlobs blobs, NodeIdentity identity, TaskRunner runner) {
        this.environment = environment;
        this.blobs = blobs;
        this.identity = identity;
        this.runner = runner;
    }

    public void handleMessage(String senderAddress, TaskMessage message) {
        leaderAddress = senderAddress;
        leaseStartNanos = environment.getNanos();
        if (message instanceof TaskMessage.Assignment next
                && (assignment == null
                        || !assignment.leader().equals(next.leader())
                        || assignment.sequence() < next.sequence())) {
            if (assignment == null) {
                environment.schedule(LEASE_NANOS, this::checkLease);
            }
            assignment = next;
            replaceExecutions(next.executions(), next.residentSweepIds(), next.yieldingSweepIds());
        }
        sendStatus();
    }

    private void checkLease() {
        long remainingNanos = leaseStartNanos + LEASE_NANOS - environment.getNanos();
        if (remainingNanos > 0) {
            environment.schedule(remainingNanos, this::checkLease);
        } else {
            assignment = null;
            replaceExecutions(List.of(), Set.of(), Set.of());
        }
    }

    private void replaceExecutions(
            List<TaskMessage.Execution> assigned, Set<Long> residentSweepIds, Set<Long> yieldingSweepIds) {
        Set<TaskMessage.Execution> assignedSet = Set.copyOf(assigned);
        for (TaskMessage.Execution execution : List.copyOf(executions.keySet())) {
            if (!assignedSet.contains(execution)) {
                executions.remove(execution);
                runner.releaseExecution(execution);
            }
        }
        runner.retainSweeps(residentSweepIds, yieldingSweepIds);
        assigned.forEach(execution -> executions.computeIfAbsent(execution, _ -> new ExecutionState()));
        inputsByBlob.keySet().retainAll(listInputBlobs());
        startExecutions();
    }

    private Set<BlobRef> listInputBlobs() {
        return executions.keySet().stream().map(TaskMessage.Execution::inputs).collect(Collectors.toSet());
    }

    /** Starts each execution whose inputs are here, and repeats while one waits. */
    private void startExecutions() {
        var required = new HashSet<>(listInputBlobs());
        inputsByBlob.values().forEach(inputs -> required.addAll(inputs.graph().listBlobs()));
        if (!required.equals(requiredBlobs)) {
            requiredBlobs = required;
            blobs.requireBlobs(BLOB_OWNER, required, () -> {});
        }
        executions.forEach((execution, state) -> {
            TaskInputs inputs = inputsByBlob.get(execution.inputs());
            if (inputs == null) {
                loadInputs(execution.inputs());
            } else if (!state.isStarted && pollGraph(inputs)) {
                state.isStarted = true;
                runner.startExecution(execution, inputs, outcome -> storeOutcome(execution, state, inputs, outcome));
            }
        });
        if (!isInputPollScheduled && executions.values().stream().anyMatch(state -> !state.isStarted)) {
            isInputPollScheduled = true;
            environment.schedule(INPUT_POLL_INTERVAL_NANOS, () -> {
                isInputPollScheduled = false;
                startExecutions();
            });
        }
    }

    /** Starts the verification of every file, not only of the first that lacks it. */
    private boolean pollGraph(TaskInputs inputs) {
        boolean isVerified = true;
        for (BlobRef blob : inputs.graph().listBlobs()) {
            isVerified &= blobs.containsBlob(blob) && blobs.pollVerification(blob);
        }
        return isVerified;
    }

    private void loadInputs(BlobRef blob) {
        if (!blobs.containsBlob(blob) || !loadingInputs.add(blob)) {
            return;
        }
        Consumer<Throwable> handleFailure = _ -> {
            loadingInputs.remove(blob);
            blobs.invalidateVerification(blob);
        };
        blobs.mapBlob(
                blob,
                file -> environment.submit(
                        Environment.Lane.DISK,
                        () -> decodeInputs(blob, file),
                        inputs -> {
                            loadingInputs.remove(blob);
                            if (listInputBlobs().contains(blob)) {
                                inputsByBlob.put(blob, inputs);
                                startExecutions();
                            }
                        },
                        handleFailure),
                handleFailure);
    }

    /** The file may have been damaged since its verification. */
    private static TaskInputs decodeInputs(BlobRef blob, MappedFile file) throws IOException {
        try (file) {
            byte[] content = file.getSegment().toArray(ValueLayout.JAVA_BYTE);
            if (!BlobFiles.computeReference(content).equals(blob)) {
                throw new IOException("The content of blob sha256=" + blob.sha256() + " does not match its hash");
            }
            return TaskInputs.decode(content);
        }
    }

    private void storeOutcome(
            TaskMessage.Execution execution, ExecutionState state, TaskInputs inputs, TaskRunner.Outcome outcome) {
        if (!state.equals(executions.get(execution))) {
            return;
        }
        Consumer<TaskMessage.Result> finishExecution = result -> {
            if (state.equals(executions.get(execution))) {
                state.result = Optional.of(result);
                runner.releaseExecution(execution);
                sendStatus();
            }
        };
        if (outcome.result() instanceof TaskMessage.Aborted(String cause)) {
            LOGGER.warn(
                    "The task runId={} of sweepId={} was aborted: {}", execution.runId(), execution.sweepId(), cause);
            inputs.graph().listBlobs().forEach(blobs::invalidateVerification);
        }
        if (outcome.result() instanceof TaskMessage.Completed completed
                && outcome.files().isPresent()) {
            blobs.storeBlob(
                    outcome.files().get(),
                    blob -> finishExecution.accept(
                            new TaskMessage.Completed(completed.fingerprint(), Optional.of(blob))),
                    failure -> finishExecution.accept(new TaskMessage.Aborted("cannot store a result: " + failure)));
        } else {
            finishExecution.accept(outcome.result());
        }
    }

    private void sendStatus() {
        environment.send(
                leaderAddress,
                new TaskMessage.Status(
                        identity,
                        executions.entrySet().stream()
                                .map(entry -> new TaskMessage.Entry(entry.getKey(), entry.getValue().result))
                                .toList(),
                        isInputPollScheduled ? findFetchError() : ""));
    }

    private String findFetchError() {
        return requiredBlobs.stream()
                .map(blobs::getFetchError)
                .max(Comparator.naturalOrder())
                .orElse("");
    }
}
