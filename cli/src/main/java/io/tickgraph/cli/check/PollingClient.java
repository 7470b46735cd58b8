package io.tickgraph.cli.check;

import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;

/** One sequential client of one coordinator. */
final class PollingClient {
    private static final int TICKS_PER_PAGE = 1024;
    private static final int SAMPLE_TICK_COUNT = 8;
    private static final Duration CONTENT_POLL_INTERVAL = Duration.ofMillis(500);

    private final int clientIndex;
    private final RunProbe probe;
    private final HistoryRecorder recorder;

    @FunctionalInterface
    private interface Request {
        Response sendRequest() throws InterruptedException;
    }

    PollingClient(int clientIndex, RunProbe probe, HistoryRecorder recorder) {
        this.clientIndex = clientIndex;
        this.probe = probe;
        this.recorder = recorder;
    }

    /** Polls the status until the recorder stops. */
    void pollStatus(Duration initialDelay, Duration interval) throws IOException, InterruptedException {
        for (Duration delay = initialDelay; !recorder.awaitStop(delay); delay = interval) {
            executeRequest(probe::readStatus);
        }
    }

    /** Polls new ticks, a sample of old ticks and the placement, and reads all ticks again after the recorder stops. */
    void pollContent() throws IOException, InterruptedException {
        var random = new SplittableRandom(clientIndex);
        int nextTick = 0;
        int explainedPauseTick = Integer.MIN_VALUE;
        do {
            nextTick = readTicksFrom(Math.max(0, nextTick - 1));
            int sampleTick = random.nextInt(nextTick + 1);
            executeRequest(() -> probe.readTicks(sampleTick, sampleTick + SAMPLE_TICK_COUNT - 1));
            executeRequest(probe::readShards);
            int pauseTick = recorder.getLastPauseTick();
            if (pauseTick > explainedPauseTick && executeRequest(probe::readEvents) instanceof Response.Events) {
                explainedPauseTick = pauseTick;
            }
        } while (!recorder.awaitStop(CONTENT_POLL_INTERVAL));
        if (executeRequest(probe::readStatus) instanceof Response.Status) {
            executeRequest(probe::readEvents);
            readTicksFrom(0);
        }
    }

    /** Returns the first tick that was not read. */
    private int readTicksFrom(int firstTick) throws IOException, InterruptedException {
        int nextTick = firstTick;
        while (true) {
            int fromTick = nextTick;
            if (!(executeRequest(() -> probe.readTicks(fromTick, fromTick + TICKS_PER_PAGE - 1))
                    instanceof Response.Ticks page)) {
                return nextTick;
            }
            nextTick += page.ticks().size();
            if (page.ticks().size() < TICKS_PER_PAGE) {
                return nextTick;
            }
        }
    }

    private Response executeRequest(Request request) throws IOException, InterruptedException {
        long invocationNanos = recorder.getElapsedNanos();
        Response response = request.sendRequest();
        recorder.recordResponse(clientIndex, probe.url(), invocationNanos, response);
        return response;
    }
}
