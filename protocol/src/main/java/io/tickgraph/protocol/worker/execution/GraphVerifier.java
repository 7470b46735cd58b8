package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Verifies the graph copies of one run's primaries, whose records enter the log only afterwards. A copy is immutable, so
 * ticks continue meanwhile. One task at a time reads all requested copies. See journal/bug-known-k2-graph-copy-flip.md.
 */
public final class GraphVerifier {
    /** Limits verification to about a tenth of a core, since CRC32C reads 10 bytes per nanosecond. */
    private static final long BYTES_PER_NANOSECOND = 1;

    /** The longest time between the starts of two tasks, in verification intervals. It bounds the delay of commits. */
    private static final int MAX_INTERVAL_FACTOR = 4;

    private final Environment environment;
    private final List<Request> requests = new ArrayList<>();
    private long nextStartNanos;
    private boolean isRunning;
    private boolean isExpedited;
    private boolean isTimerSet;

    /**
     * One graph copy.
     *
     * @param verify runs in a task, and throws if the copy has changed
     * @param onStart runs before the task is submitted; the verification covers what has used the copy until then
     * @param onFinished receives the failure of {@code verify}, if any
     */
    record Request(long sizeBytes, Runnable onStart, Runnable verify, Consumer<Optional<Throwable>> onFinished) {}

    public GraphVerifier(Environment environment) {
        this.environment = environment;
        nextStartNanos = environment.getNanos();
    }

    void addRequest(Request request) {
        requests.add(request);
        startTaskIfDue();
    }

    /** Starts the waiting requests without regard to the rate limit. */
    void expediteRequests() {
        isExpedited = !requests.isEmpty();
        startTaskIfDue();
    }

    private void startTaskIfDue() {
        if (isRunning || requests.isEmpty()) {
            return;
        }
        long delayNanos = nextStartNanos - environment.getNanos();
        if (isExpedited || delayNanos <= 0) {
            startTask();
        } else if (!isTimerSet) {
            isTimerSet = true;
            environment.schedule(delayNanos, () -> {
                isTimerSet = false;
                startTaskIfDue();
            });
        }
    }

    /** The task has the lane of log appends, because model code can block all compute threads. */
    private void startTask() {
        List<Request> batch = List.copyOf(requests);
        requests.clear();
        isRunning = true;
        isExpedited = false;
        nextStartNanos = environment.getNanos()
                + Math.min(
                        batch.stream().mapToLong(Request::sizeBytes).sum() / BYTES_PER_NANOSECOND,
                        MAX_INTERVAL_FACTOR * environment.getSettings().worker().verificationIntervalNanos());
        batch.forEach(request -> request.onStart().run());
        environment.submit(
                Environment.Lane.LOG,
                () -> batch.stream().map(GraphVerifier::verifyCopy).toList(),
                failures -> finishTask(batch, failures),
                failure -> finishTask(batch, Collections.nCopies(batch.size(), Optional.of(failure))));
    }

    private static Optional<Throwable> verifyCopy(Request request) {
        try {
            request.verify().run();
            return Optional.empty();
        } catch (RuntimeException failure) {
            return Optional.of(failure);
        }
    }

    private void finishTask(List<Request> batch, List<Optional<Throwable>> failures) {
        for (int index = 0; index < batch.size(); index++) {
            batch.get(index).onFinished().accept(failures.get(index));
        }
        isRunning = false;
        startTaskIfDue();
    }
}
