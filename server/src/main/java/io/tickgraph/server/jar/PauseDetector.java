package io.tickgraph.server.jar;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Kills a child process that neither uses CPU time nor answers a ping, so that its shards recover in a new one. A long
 * garbage collection uses CPU time, and a process whose model blocks still answers. Used by one thread.
 */
final class PauseDetector {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_SILENT_SAMPLE_COUNT = 5;

    private final JarProcess process;
    private CompletableFuture<?> ping = CompletableFuture.completedFuture(null);
    private Duration timeSinceSample = Duration.ZERO;
    private Duration lastCpuTime = Duration.ZERO;
    private int silentSampleCount;

    PauseDetector(JarProcess process) {
        this.process = process;
    }

    /** Called once per {@code interval}. Counting calls excludes the time for which the worker itself was paused. */
    void checkProcess(Duration interval) {
        timeSinceSample = timeSinceSample.plus(interval);
        if (timeSinceSample.compareTo(SAMPLE_INTERVAL) < 0) {
            return;
        }
        timeSinceSample = Duration.ZERO;
        Duration cpuTime = process.readCpuTime();
        if (!cpuTime.equals(lastCpuTime)) {
            // No ping: in a heap that the model is filling, it could take the error that names the model's code.
            lastCpuTime = cpuTime;
            silentSampleCount = 0;
        } else if (ping.isDone()) {
            silentSampleCount = 0;
            ping = CompletableFuture.runAsync(
                    this::sendPing, Thread.ofPlatform().daemon().name("jar-ping")::start);
        } else if (++silentSampleCount >= MAX_SILENT_SAMPLE_COUNT) {
            process.killProcess(
                    "was paused for "
                            + SAMPLE_INTERVAL.multipliedBy(silentSampleCount).toSeconds() + " s",
                    JarProcess.Cause.PAUSE);
        }
    }

    private void sendPing() {
        try {
            process.executeRequest(new Request.Ping(), InputStream.nullInputStream(), OutputStream.nullOutputStream());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
