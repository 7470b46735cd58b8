package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Verifies the graph copies of one run's primaries. A copy is immutable and only commits wait for its check, so one task at a
 * time reads all requested copies between the ticks. See journal/graph-copy-check.md.
 */
public final class GraphVerifier {
    /** Limits verification to about a tenth of a core, since CRC32C reads 10 bytes per nanosecond. */
    private static final long BYTES_PER_NANOSECOND = 1;

    /** The longest time between the starts of two tasks, in verification intervals. It bounds the delay of commits. */
    private static final int MAX_INTERVAL_FACTOR = 4;

    private final Environment environment;
    private final List<Request> requests = new ArrayList<>();
    private long nextStartNanos;

    /** The lanes that have a task. An expedited one does not wait for one that may be starved. */
    private final Set<Environment.Lane> busyLanes = EnumSet.noneOf(Environment.Lane.class);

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

    /** Starts the waiting requests without regard to the rate limit, and at a priority above that of ticks. */
    void expediteRequests() {
        isExpedited = !requests.isEmpty();
        startTaskIfDue();
    }

    private void startTaskIfDue() {
        // Model code can block all compute threads, and paced checkpoints all disk threads.
        Environment.Lane lane = isExpedited ? Environment.Lane.LOG : Environment.Lane.MEMORY_CHECK;
        if (requests.isEmpty() || busyLanes.contains(lane)) {
            return;
        }
        long delayNanos = nextStartNanos - environment.getNanos();
        if (isExpedited || delayNanos <= 0) {
            startTask(lane);
        } else if (!isTimerSet) {
            isTimerSet = true;
            environment.schedule(delayNanos, () -> {
                isTimerSet = false;
                startTaskIfDue();
            });
        }
    }

    private void startTask(Environment.Lane lane) {
        List<Request> batch = List.copyOf(requests);
        requests.clear();
        busyLanes.add(lane);
        isExpedited = false;
        nextStartNanos = environment.getNanos()
                + Math.min(
                        batch.stream().mapToLong(Request::sizeBytes).sum() / BYTES_PER_NANOSECOND,
                        MAX_INTERVAL_FACTOR * environment.getSettings().worker().verificationIntervalNanos());
        batch.forEach(request -> request.onStart().run());
        environment.submit(
                lane,
                () -> batch.stream().map(GraphVerifier::verifyCopy).toList(),
                failures -> finishTask(lane, batch, failures),
                failure -> finishTask(lane, batch, Collections.nCopies(batch.size(), Optional.of(failure))));
    }

    private static Optional<Throwable> verifyCopy(Request request) {
        try {
            request.verify().run();
            return Optional.empty();
        } catch (RuntimeException failure) {
            return Optional.of(failure);
        }
    }

    private void finishTask(Environment.Lane lane, List<Request> batch, List<Optional<Throwable>> failures) {
        for (int index = 0; index < batch.size(); index++) {
            batch.get(index).onFinished().accept(failures.get(index));
        }
        busyLanes.remove(lane);
        startTaskIfDue();
    }
}
