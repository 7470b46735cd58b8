package io.tickgraph.protocol.sweep.leader;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.state.SweepChange;
import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the results of a task, replicates the files on which two agree, and records them in the commit log. */
final class ResultCommitter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultCommitter.class);

    /** Each command costs all coordinators CPU time, so a sweep that is far from its end has the longer interval. */
    private static final long MIN_COMMIT_INTERVAL_NANOS = 50 * MILLISECOND_NANOS;

    private static final long MAX_COMMIT_INTERVAL_NANOS = 500 * MILLISECOND_NANOS;
    private static final long INTERVAL_NANOS_PER_PENDING_TASK = 5 * MILLISECOND_NANOS;

    private final Environment environment;
    private final BlobCatalog blobs;
    private final CommitLog<ClusterState, Command> log;
    private final Map<OpenTask, SweepChange> unproposedChanges = new LinkedHashMap<>();
    private boolean isProposing;

    ResultCommitter(Environment environment, BlobCatalog blobs, CommitLog<ClusterState, Command> log) {
        this.environment = environment;
        this.blobs = blobs;
        this.log = log;
    }

    /** Called after each result of {@code task}, and periodically, since the outcome of a proposal may be unknown. */
    void advanceTask(OpenTask task, int machineCount) {
        if (task.durableFiles.isPresent()) {
            proposeChange(task, createAddition(task, task.durableFiles.get()));
            return;
        }
        List<Attempt> confirmed = task.listConfirmed(machineCount > 1);
        List<Attempt> ended = task.listEnded();
        if (confirmed.isEmpty()) {
            if (task.isUndecided()
                    && task.countEndedMachines() >= Math.min(machineCount, OpenTask.MAJORITY_MACHINE_COUNT)) {
                failTask(
                        task,
                        ended.size() + " executions gave no result that two of them share, on the workers "
                                + ended.stream()
                                        .map(attempt -> attempt.host.worker.name())
                                        .distinct()
                                        .toList()
                                + ". Test the RAM and the processors of their machines");
            }
            return;
        }
        Attempt reference = confirmed.getFirst();
        for (Attempt attempt : ended) {
            // A machine that also has the agreed result has had a transient fault.
            if (!attempt.agreesWith(reference)
                    && confirmed.stream().noneMatch(other -> other.getMachine().equals(attempt.getMachine()))
                    && task.queue.outvotedMachines.add(attempt.getMachine())) {
                LOGGER.warn(
                        "Two machines contradict the result of {} for runId={}. Test the RAM and the processor of machine={}",
                        attempt.host.worker.name(),
                        task.runId,
                        attempt.getMachine());
            }
        }
        if (reference.result.orElseThrow() instanceof TaskMessage.Failed(String message)) {
            failTask(task, message);
        }
        confirmed.stream()
                .filter(attempt -> !attempt.isReplicating && attempt.agreesWith(reference))
                .forEach(attempt -> attempt.findFiles()
                        .ifPresent(files ->
                                replicateFiles(attempt, files, Math.min(machineCount, Submission.COMMIT_COPY_COUNT))));
    }

    private void replicateFiles(Attempt writer, BlobRef files, int requiredCopyCount) {
        writer.isReplicating = true;
        OpenTask task = writer.task;
        blobs.replicateBlobs(List.of(files), isReplicated -> {
            if (!task.attempts.contains(writer) || task.durableFiles.isPresent()) {
                return;
            }
            // A replication succeeds with a copy on each live machine, and fails if a third has no room.
            if ((isReplicated && blobs.getTargetMachineCount() >= requiredCopyCount)
                    || blobs.countHolderMachines(files) >= requiredCopyCount) {
                task.durableFiles = Optional.of(files);
                task.attempts.stream().filter(Attempt::isRunning).toList().forEach(Attempt::discardAttempt);
                proposeChange(task, createAddition(task, files));
            } else if (isReplicated) {
                writer.isReplicating = false;
            } else {
                writer.discardAttempt();
                writer.host.recordAbort("cannot replicate a result. Check that the workers have free disk space");
            }
        });
    }

    /** The failure of a task that only an earlier client has submitted concerns nobody. */
    private void failTask(OpenTask task, String message) {
        SweepRecord sweep = task.queue.getRecord();
        if (sweep.findMember(task.runId).filter(SweepRecord.Member::isPending).isPresent()) {
            proposeChange(
                    task,
                    new SweepChange.Fail(sweep.id(), sweep.session(), new SweepRecord.Failure(task.runId, message)));
        } else {
            task.queue.closeTask(task);
        }
    }

    private static SweepChange createAddition(OpenTask task, BlobRef files) {
        return new SweepChange.AddResults(task.queue.getRecord().id(), Map.of(task.runId, files));
    }

    private void proposeChange(OpenTask task, SweepChange change) {
        unproposedChanges.put(task, change);
        if (!isProposing) {
            proposeChanges();
        }
    }

    /** Merges the results of each sweep, so that the state machine copies its record once. */
    private void proposeChanges() {
        unproposedChanges.keySet().removeIf(task -> task.attempts.isEmpty());
        isProposing = !unproposedChanges.isEmpty();
        if (!isProposing) {
            return;
        }
        var resultsBySweep = new TreeMap<Long, Map<Long, BlobRef>>();
        var commands = new ArrayList<Command>();
        for (SweepChange change : unproposedChanges.values()) {
            if (change instanceof SweepChange.AddResults(long sweepId, Map<Long, BlobRef> results)) {
                resultsBySweep.computeIfAbsent(sweepId, _ -> new TreeMap<>()).putAll(results);
            } else {
                commands.add(new Command.ChangeSweep(change));
            }
        }
        resultsBySweep.forEach((sweepId, results) ->
                commands.add(new Command.ChangeSweep(new SweepChange.AddResults(sweepId, results))));
        long pendingCount = unproposedChanges.keySet().stream()
                .mapToLong(task -> task.queue.getPendingCount())
                .min()
                .orElse(0);
        long intervalNanos = Math.clamp(
                pendingCount * INTERVAL_NANOS_PER_PENDING_TASK, MIN_COMMIT_INTERVAL_NANOS, MAX_COMMIT_INTERVAL_NANOS);
        unproposedChanges.clear();
        log.propose(new Command.Batch(commands), _ -> environment.schedule(intervalNanos, this::proposeChanges));
    }
}
