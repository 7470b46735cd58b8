package io.tickgraph.server.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tickgraph.engine.memory.CLibrary;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines this process's background threads to the time in which a CPU would be idle, while there is such time. A
 * nice value does not do that: a thread of any weight keeps its CPU for a whole time slice, and one delayed task delays
 * every worker's barrier. Without idle time the threads return to their normal shares, so none starves. See
 * journal/thread-priorities.md.
 */
public final class SlackScheduler {
    static final int SCHED_OTHER = 0;
    static final int SCHED_IDLE = 5;

    private static final Logger LOGGER = LoggerFactory.getLogger(SlackScheduler.class);

    /** Without C1, which takes little time, and for which the compute threads would otherwise wait in the interpreter. */
    private static final Pattern BACKGROUND_THREAD_NAME =
            Pattern.compile("C2 Compiler|G1 (Conc|Main|Refine)|low-compute-|background-|replay-|disk-");

    private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
    private static final int SAMPLES_PER_THREAD_SCAN = 4;
    private static final long NOT_MEASURED = -1;

    /** The share of the CPUs that must be available to confined threads. */
    private static final double MIN_SLACK_FRACTION = 0.12;

    private final Pattern backgroundThreadName;
    private Map<Integer, Observation> observationsByThreadId = Map.of();
    private long backgroundCpuNanos = NOT_MEASURED;
    private long sampleCount;
    private boolean isConfining;

    /** A thread has its creator's name until it has started, so its name is read again in the next sample. */
    private enum Observation {
        NEW,
        BACKGROUND,
        FOREGROUND
    }

    SlackScheduler(Pattern backgroundThreadName) {
        this.backgroundThreadName = backgroundThreadName;
    }

    /** Starts a daemon thread, which does nothing unless Linux lets a thread leave the idle policy again. */
    public static void startThread() {
        Thread.ofPlatform().daemon().name("slack-scheduler").start(() -> {
            try {
                if (!canLeaveIdlePolicy()) {
                    LOGGER.info(
                            "Ticks would be faster with a nice limit (ulimit -e) of 20 or CAP_SYS_NICE; see docs/operations.md");
                    return;
                }
                var scheduler = new SlackScheduler(BACKGROUND_THREAD_NAME);
                BitSet cpus = ThreadScheduling.getAllowedCpus();
                var idleTime = new IdleTime(cpus);
                while (true) {
                    scheduler.takeSample(idleTime, cpus.cardinality());
                    Thread.sleep(SAMPLE_INTERVAL);
                }
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
            }
        });
    }

    static boolean canLeaveIdlePolicy() {
        return CompletableFuture.supplyAsync(
                        () -> trySetPolicy(0, SCHED_IDLE) && trySetPolicy(0, SCHED_OTHER), Thread.ofPlatform()::start)
                .join();
    }

    void updateThreads(double slackFraction) throws IOException {
        boolean wasConfining = isConfining;
        isConfining = slackFraction >= MIN_SLACK_FRACTION;
        var observations = new HashMap<Integer, Observation>();
        try (var directories = Files.newDirectoryStream(THREADS_DIRECTORY)) {
            for (Path directory : directories) {
                int threadId = Integer.parseInt(String.valueOf(directory.getFileName()));
                Observation previous = observationsByThreadId.get(threadId);
                boolean isRecent = previous == null || previous == Observation.NEW;
                boolean isBackground = isRecent
                        ? backgroundThreadName
                                .matcher(readThreadFile(threadId, "comm").orElse(""))
                                .lookingAt()
                        : previous == Observation.BACKGROUND;
                // A recent thread may have inherited the idle policy.
                if (isRecent || (isBackground && isConfining != wasConfining)) {
                    trySetPolicy(threadId, isBackground && isConfining ? SCHED_IDLE : SCHED_OTHER);
                }
                Observation kind = isBackground ? Observation.BACKGROUND : Observation.FOREGROUND;
                observations.put(threadId, previous == null ? Observation.NEW : kind);
            }
        }
        observationsByThreadId = observations;
    }

    private void takeSample(IdleTime idleTime, int cpuCount) {
        try {
            double slackFraction = idleTime.measureIdleFraction(Files.readAllLines(Path.of("/proc/stat")));
            if (isConfining && slackFraction < MIN_SLACK_FRACTION) {
                slackFraction += measureConfinedFraction(cpuCount);
            } else {
                backgroundCpuNanos = NOT_MEASURED;
            }
            boolean changesPolicy = isConfining != (slackFraction >= MIN_SLACK_FRACTION);
            if (changesPolicy || sampleCount++ % SAMPLES_PER_THREAD_SCAN == 0) {
                updateThreads(slackFraction);
            }
        } catch (IOException | DirectoryIteratorException exception) {
            LOGGER.debug("Skipping a sample of the idle time", exception); // For example at the limit on open files.
        }
    }

    /** Returns the share of the CPUs that background threads have used since the previous sample, or 1 if unknown. */
    private double measureConfinedFraction(int cpuCount) {
        long previousNanos = backgroundCpuNanos;
        backgroundCpuNanos = observationsByThreadId.entrySet().stream()
                .filter(entry -> entry.getValue() == Observation.BACKGROUND)
                .flatMap(entry -> readThreadFile(entry.getKey(), "schedstat").stream())
                .mapToLong(line -> Long.parseLong(line.substring(0, line.indexOf(' '))))
                .sum();
        // The sum decreases when a thread ends.
        return previousNanos == NOT_MEASURED
                ? 1
                : Math.max(0, backgroundCpuNanos - previousNanos) / (double) (cpuCount * SAMPLE_INTERVAL.toNanos());
    }

    private static Optional<String> readThreadFile(int threadId, String name) {
        try {
            // The kernel truncates a thread's name to 15 bytes, which may split a UTF-8 sequence.
            return Optional.of(
                    Files.readString(THREADS_DIRECTORY.resolve(threadId + "/" + name), StandardCharsets.ISO_8859_1));
        } catch (IOException threadHasEnded) {
            return Optional.empty();
        }
    }

    /** {@code threadId} 0 is the calling thread. */
    private static boolean trySetPolicy(int threadId, int policy) {
        try (Arena arena = Arena.ofConfined()) {
            var signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
            return (int) CLibrary.callFunction(
                            "sched_setscheduler", signature, threadId, policy, arena.allocate(JAVA_INT))
                    == 0;
        }
    }
}
