package io.tickgraph.protocol.sweep.leader;

import io.tickgraph.protocol.state.SweepRecord;
import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A task between its first execution and the commit of its result. Decides which execution it needs next. */
final class OpenTask {
    /** Only this many machines can tell which of two is wrong. */
    static final int MAJORITY_MACHINE_COUNT = 3;

    private static final int MAX_RESULT_COUNT = 6;

    final SweepQueue queue;
    final long runId;
    final BlobRef inputs;
    final int index;
    final long memoryBytes;
    final List<Attempt> attempts = new ArrayList<>();

    /** The agreed files, once they are replicated. */
    Optional<BlobRef> durableFiles = Optional.empty();

    enum Role {
        WRITER,
        CHECKER
    }

    /**
     * The machines that may execute tasks.
     *
     * @param requiresTwo false only in a cluster of one machine, which then executes a task twice
     */
    record Machines(Supplier<Stream<String>> names, boolean requiresTwo) {}

    OpenTask(SweepQueue queue, SweepRecord.Member member) {
        this.queue = queue;
        runId = member.getRunId();
        inputs = member.batch().blob();
        index = member.index();
        memoryBytes = member.batch().taskMemoryBytes();
    }

    /** Returns the ended attempts whose result another one, on another machine if {@code requiresTwo}, has repeated. */
    List<Attempt> listConfirmed(boolean requiresTwo) {
        return attempts.stream()
                .filter(attempt -> attempts.stream()
                        .anyMatch(other -> !other.equals(attempt)
                                && other.agreesWith(attempt)
                                && !(requiresTwo && other.getMachine().equals(attempt.getMachine()))))
                .toList();
    }

    /** Returns whether the machines that have executed this task have had enough attempts to agree. */
    boolean isUndecided() {
        return listEnded().size() >= MAX_RESULT_COUNT;
    }

    long countEndedMachines() {
        return listEnded().stream().map(Attempt::getMachine).distinct().count();
    }

    List<Attempt> listEnded() {
        return attempts.stream().filter(attempt -> !attempt.isRunning()).toList();
    }

    /**
     * Returns the execution that {@code machine} should add, if any.
     *
     * @param isOverdue selects the running attempts on whose end the task does not rely
     */
    Optional<Role> findRole(String machine, Machines machines, Predicate<Attempt> isOverdue) {
        if (durableFiles.isPresent()) {
            return Optional.empty();
        }
        List<Attempt> reliable = attempts.stream()
                .filter(attempt -> !attempt.isRunning() || (attempt.host.isResponsive() && !isOverdue.test(attempt)))
                .toList();
        if (machines.requiresTwo()
                && attempts.stream()
                        .anyMatch(attempt -> attempt.isRunning()
                                && attempt.host.isResponsive()
                                && attempt.getMachine().equals(machine))) {
            return Optional.empty();
        }
        List<Attempt> ended = listEnded();
        if (ended.stream().anyMatch(attempt -> !attempt.agreesWith(ended.getFirst()))) {
            return findTieBreaker(machine, machines, reliable);
        }
        long witnessCount = machines.requiresTwo()
                ? reliable.stream().map(Attempt::getMachine).distinct().count()
                : reliable.size();
        boolean addsWitness = witnessCount < 2 && (!machines.requiresTwo() || countAttempts(reliable, machine) == 0);
        if (reliable.stream().noneMatch(OpenTask::providesFiles)) {
            return addsWitness || witnessCount >= 2 ? Optional.of(Role.WRITER) : Optional.empty();
        }
        return addsWitness ? Optional.of(Role.CHECKER) : Optional.empty();
    }

    /** After a difference, the machine with the fewest results writes the files again, one execution at a time. */
    private Optional<Role> findTieBreaker(String machine, Machines machines, List<Attempt> reliable) {
        List<Attempt> confirmed = listConfirmed(machines.requiresTwo());
        boolean isTurn = !confirmed.isEmpty()
                || countAttempts(reliable, machine) == 0
                || (!isUndecided()
                        && machines.names()
                                .get()
                                .allMatch(other -> countAttempts(reliable, other) >= countAttempts(reliable, machine)));
        return isTurn
                        && reliable.stream().noneMatch(Attempt::isRunning)
                        && confirmed.stream().noneMatch(OpenTask::providesFiles)
                ? Optional.of(Role.WRITER)
                : Optional.empty();
    }

    /** The files of a worker that no longer answers may never be copied. An error needs none. */
    private static boolean providesFiles(Attempt attempt) {
        return attempt.result.orElse(null) instanceof TaskMessage.Failed
                || (attempt.execution.writesFiles() && attempt.host.isResponsive());
    }

    private static long countAttempts(List<Attempt> candidates, String machine) {
        return candidates.stream()
                .filter(attempt -> attempt.getMachine().equals(machine))
                .count();
    }

    void discardAttempts() {
        List.copyOf(attempts).forEach(Attempt::discardAttempt);
    }
}
