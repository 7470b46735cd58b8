package io.tickgraph.server.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tickgraph.engine.memory.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** Sets the Linux priority and CPU affinity of the calling thread. On other systems it does nothing. */
final class ThreadScheduling {
    private static final int MASK_WORD_COUNT = 16;
    private static final FunctionDescriptor AFFINITY_SIGNATURE =
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

    private ThreadScheduling() {}

    /** Adds {@code increment} to the nice value, which the JVM's own thread priorities do not affect by default. */
    static void lowerPriority(int increment) {
        if (increment != 0 && CLibrary.IS_LINUX) {
            CLibrary.callFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT), increment);
        }
    }

    /** Binds thread {@code threadIndex} to a CPU of its own, if the process may use exactly {@code threadCount} CPUs. */
    static void pinToCpu(int threadIndex, int threadCount) {
        if (!CLibrary.IS_LINUX) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
            CLibrary.callFunction("sched_getaffinity", AFFINITY_SIGNATURE, 0, mask.byteSize(), mask);
            int[] cpus = BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().toArray();
            if (cpus.length == threadCount) {
                int cpu = cpus[threadIndex % threadCount];
                mask.fill((byte) 0).setAtIndex(JAVA_LONG, cpu / Long.SIZE, 1L << cpu);
                CLibrary.callFunction("sched_setaffinity", AFFINITY_SIGNATURE, 0, mask.byteSize(), mask);
            }
        }
    }
}
