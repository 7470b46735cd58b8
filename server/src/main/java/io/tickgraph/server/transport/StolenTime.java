package io.tickgraph.server.transport;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** Measures for which part of the time that this virtual machine was runnable its host ran something else. Not thread-safe. */
final class StolenTime {
    private static final int WINDOW_SECONDS = 20;

    private final Path statFile;

    /** Until the window is full, it starts at the machine's boot. */
    private final Deque<Sample> samples = new ArrayDeque<>(List.of(new Sample(0, 0)));

    private long nextSampleNanos;

    private record Sample(long stolenTicks, long runnableTicks) {}

    StolenTime(Path statFile, long nowNanos) {
        this.statFile = statFile;
        nextSampleNanos = nowNanos;
    }

    /** Reads {@code statFile} at most once a second. Returns 0 on a system without it. */
    double measureFraction(long nowNanos) {
        if (nowNanos - nextSampleNanos >= 0) {
            nextSampleNanos = nowNanos + SECOND_NANOS;
            samples.addLast(readSample());
            if (samples.size() > WINDOW_SECONDS + 1) {
                samples.removeFirst();
            }
        }
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        return (double) (last.stolenTicks - first.stolenTicks) / Math.max(1, last.runnableTicks - first.runnableTicks);
    }

    private Sample readSample() {
        try (BufferedReader reader = Files.newBufferedReader(statFile)) {
            String[] fields = reader.readLine().split(" +", -1);
            long totalTicks = Arrays.stream(fields, 1, IdleTime.STEAL_FIELD + 1)
                    .mapToLong(Long::parseLong)
                    .sum();
            long idleTicks =
                    Long.parseLong(fields[IdleTime.IDLE_FIELD]) + Long.parseLong(fields[IdleTime.IO_WAIT_FIELD]);
            return new Sample(Long.parseLong(fields[IdleTime.STEAL_FIELD]), totalTicks - idleTicks);
        } catch (IOException | RuntimeException _) {
            return samples.getLast(); // An emulated file may lack fields, and the limit on open files may be reached.
        }
    }
}
