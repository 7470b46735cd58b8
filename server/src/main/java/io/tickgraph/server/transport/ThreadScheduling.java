package io.tickgraph.server.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tickgraph.engine.memory.CLibrary;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The Linux priority and CPU affinity of a thread. On other systems they have no effect.
 *
 * @param niceIncrement is added to the nice value, which the JVM's own thread priorities do not affect by default
 * @param cpu the CPU that the thread is bound to, or {@link #ANY_CPU}
 */
public record ThreadScheduling(int niceIncrement, int cpu) {
    static final int ANY_CPU = -1;

    public static final ThreadScheduling DEFAULT = new ThreadScheduling(0, ANY_CPU);
    public static final ThreadScheduling COMPUTE = new ThreadScheduling(LaneExecutors.COMPUTE_NICE_INCREMENT, ANY_CPU);
    public static final ThreadScheduling DEPRIORITIZED =
            new ThreadScheduling(LaneExecutors.DEPRIORITIZED_NICE_INCREMENT, ANY_CPU);

    private static final int MASK_WORD_COUNT = 16;
    private static final int PRIO_PROCESS = 0;
    private static final FunctionDescriptor AFFINITY_SIGNATURE =
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final ThreadLocal<ThreadScheduling> CURRENT = ThreadLocal.withInitial(() -> DEFAULT);

    /** Initialized on first use. Linux has one permission for leaving the idle policy and for returning to a nice value. */
    private static final class Permission {
        static final boolean CAN_RAISE_PRIORITY = CLibrary.IS_LINUX && SlackScheduler.canLeaveIdlePolicy();
    }

    public static boolean canRaisePriority() {
        return Permission.CAN_RAISE_PRIORITY;
    }

    /** Returns what was last applied to the calling thread. */
    public static ThreadScheduling getCurrent() {
        return CURRENT.get();
    }

    /** Returns whether this is the priority of checkpoints, background replays or disk work. */
    public boolean isBackground() {
        return niceIncrement >= LaneExecutors.DISK_NICE_INCREMENT;
    }

    public boolean isCompute() {
        return niceIncrement == LaneExecutors.COMPUTE_NICE_INCREMENT || isDeprioritized();
    }

    public boolean isDeprioritized() {
        return niceIncrement == LaneExecutors.DEPRIORITIZED_NICE_INCREMENT;
    }

    /** Sets the nice value of a thread, which may belong to a child process, relative to that of this process's first thread. */
    public void applyPriority(int kernelThreadId) {
        if (kernelThreadId != 0) {
            int processId = (int) ProcessHandle.current().pid();
            int nice = (int) CLibrary.callFunction(
                    "getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT), PRIO_PROCESS, processId);
            CLibrary.callFunction(
                    "setpriority",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                    PRIO_PROCESS,
                    kernelThreadId,
                    nice + niceIncrement);
        }
    }

    public void applyToCurrentThread() {
        CURRENT.set(this);
        if (CLibrary.IS_LINUX && niceIncrement != 0) {
            CLibrary.callFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT), niceIncrement);
        }
        if (CLibrary.IS_LINUX && cpu != ANY_CPU) {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
                mask.setAtIndex(JAVA_LONG, cpu / Long.SIZE, 1L << cpu);
                CLibrary.callFunction("sched_setaffinity", AFFINITY_SIGNATURE, 0, mask.byteSize(), mask);
            }
        }
    }

    /** Returns the kernel's id of the calling thread, or 0 without a proc file system. Older C libraries lack gettid. */
    public static int getKernelThreadId() {
        try {
            return Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                    .getFileName()
                    .toString());
        } catch (IOException _) {
            return 0;
        }
    }

    /** Returns a CPU for each thread if the calling thread may use exactly {@code threadCount}, and otherwise {@link #ANY_CPU}. */
    static int[] selectCpus(int threadCount) {
        int[] cpus = getAllowedCpus().stream().toArray();
        return cpus.length == threadCount
                ? cpus
                : IntStream.generate(() -> ANY_CPU).limit(threadCount).toArray();
    }

    /** Returns the CPUs that the calling thread may use. */
    static BitSet getAllowedCpus() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
            CLibrary.callFunction("sched_getaffinity", AFFINITY_SIGNATURE, 0, mask.byteSize(), mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }
}
