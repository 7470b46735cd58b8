package io.tickgraph.cli.check;

import io.tickgraph.protocol.state.RunState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Polls every coordinator from concurrent clients, and passes their operations to a sink in response order. */
final class HistoryRecorder {
    private final Sink sink;
    private final long startNanos = System.nanoTime();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private int lastPauseTick = Integer.MIN_VALUE;

    /** Called by one thread at a time. */
    @FunctionalInterface
    interface Sink {
        void acceptOperation(Operation operation) throws IOException;
    }

    /**
     * How to poll.
     *
     * @param clientCount the status clients of each coordinator
     * @param interval the delay between two requests of one status client
     */
    record Settings(int clientCount, Duration interval, Duration maxDuration) {}

    HistoryRecorder(Sink sink) {
        this.sink = sink;
    }

    /** Returns when the run has ended or no longer exists, or after the maximum duration. */
    void recordHistory(List<RunProbe> probes, Settings settings) throws IOException, InterruptedException {
        List<Future<?>> clients = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            int statusClientCount = probes.size() * settings.clientCount();
            for (int index = 0; index < statusClientCount + probes.size(); index++) {
                Duration initialDelay = settings.interval().multipliedBy(index).dividedBy(statusClientCount);
                var client = new PollingClient(index, probes.get(index % probes.size()), this);
                boolean isStatusClient = index < statusClientCount;
                clients.add(executor.submit(() -> {
                    try {
                        if (isStatusClient) {
                            client.pollStatus(initialDelay, settings.interval());
                        } else {
                            client.pollContent();
                        }
                        return client;
                    } finally {
                        stopped.countDown();
                    }
                }));
            }
            try {
                awaitStop(settings.maxDuration());
            } finally {
                stopped.countDown();
            }
            for (Future<?> client : clients) {
                client.get();
            }
        } catch (ExecutionException exception) {
            throw new IOException("Cannot record the history: " + exception.getCause(), exception);
        }
    }

    long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    boolean awaitStop(Duration timeout) throws InterruptedException {
        return stopped.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    synchronized int getLastPauseTick() {
        return lastPauseTick;
    }

    synchronized void recordResponse(int clientIndex, String url, long invocationNanos, Response response)
            throws IOException {
        sink.acceptOperation(new Operation(clientIndex, url, invocationNanos, getElapsedNanos(), response));
        switch (response) {
            case Response.Status status
            when status.state() == RunState.PAUSED -> lastPauseTick = Math.max(lastPauseTick, status.committedTick());
            case Response.Status status when status.state().isTerminal() -> stopped.countDown();
            case Response.Failure failure when failure.httpStatus() == 404 -> stopped.countDown();
            default -> {}
        }
    }
}
