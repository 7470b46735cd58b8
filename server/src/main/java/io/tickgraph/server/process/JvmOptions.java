package io.tickgraph.server.process;

import io.tickgraph.server.jar.ChildJvm;
import io.tickgraph.server.sweep.TaskProcessMain;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of each role, for {@code cluster start} and {@code bin/tickgraph}. See journal/process-footprint.md. */
public final class JvmOptions {
    private static final long MIN_HEAP_LIMIT_BYTES = 2L << 30;
    private static final long MAX_HEAP_LIMIT_BYTES = 16L << 30;

    private JvmOptions() {}

    /**
     * The thresholds of C1 and C2 are 5 and 20 times the defaults, so that less start-up code is compiled. The path of a
     * tick is exempt, and so is cryptography: only C2 has the SHA-256 and AES intrinsics that blob transfers need.
     */
    public static List<String> listCoordinatorOptions() {
        return addCommonOptions(
                LocalHost.getUsableMemoryBytes() / 2,
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ParallelGCThreads=2",
                "-XX:NewSize=128m",
                "-XX:MaxNewSize=128m",
                // In a smaller heap, every third collection starts a marking cycle, whose pauses delay all workers.
                "-XX:MinHeapFreeRatio=80",
                "-XX:MaxHeapFreeRatio=100",
                "-XX:Tier3InvocationThreshold=1000",
                "-XX:Tier3MinInvocationThreshold=500",
                "-XX:Tier3CompileThreshold=10000",
                "-XX:Tier4BackEdgeThreshold=800000",
                "-XX:Tier4InvocationThreshold=100000",
                "-XX:Tier4MinInvocationThreshold=12000",
                "-XX:Tier4CompileThreshold=300000",
                "-XX:CompileCommand=quiet",
                "-XX:CompileCommand=CompileThresholdScaling,io.tickgraph.protocol.*::*,0.05",
                "-XX:CompileCommand=CompileThresholdScaling,io.tickgraph.storage.*::*,0.05",
                "-XX:CompileCommand=CompileThresholdScaling,io.tickgraph.server.transport.*::*,0.05",
                "-XX:CompileCommand=CompileThresholdScaling,io.netty.*::*,0.1",
                "-XX:CompileCommand=CompileThresholdScaling,com.sun.crypto.provider.*::*,0.05",
                "-XX:CompileCommand=CompileThresholdScaling,sun.security.provider.*::*,0.05");
    }

    /**
     * Shard state is off the heap. The heap holds messages and uncommitted log records, and grows only on demand. An
     * {@link OutOfMemoryError} halts a worker only outside a task, so that one model cannot stop every worker.
     */
    public static List<String> listWorkerOptions(WorkerLimits limits) {
        List<String> options = addCommonOptions(
                limits.memoryBytes() / 4,
                "-XX:ActiveProcessorCount=" + Math.max(Math.min(2, LocalHost.getCoreCount()), limits.threadCount()),
                // A pause or marking cycle on one worker delays all. See journal/garbage-collection.md.
                "-XX:G1HeapRegionSize=2m",
                "-XX:GCTimeRatio=99",
                "-XX:NewSize=256m",
                "-XX:MaxNewSize=256m",
                "-XX:MinHeapFreeRatio=60",
                "-XX:MaxHeapFreeRatio=100");
        if (limits.threadCount() < 4) {
            // By default C2 then has one thread, and every hot method waits behind one that takes 2 s to compile.
            options.add("-XX:CICompilerCount=3");
        }
        return options;
    }

    /** Returns the command of the JVM that executes a sweep's tasks. Nothing waits for its pauses, and its stdout carries responses. */
    static List<String> createTaskCommand(WorkerLimits limits) {
        return ChildJvm.createCommand(
                List.of(
                        "-XX:ActiveProcessorCount=" + limits.threadCount(),
                        "-XX:+UseParallelGC",
                        "-Xms64m",
                        "-XX:MaxNewSize=" + 64 * (limits.threadCount() + 1) + "m",
                        "-XX:-UsePerfData",
                        "-Xlog:disable"),
                Math.max(ChildJvm.MIN_HEAP_BYTES, limits.memoryBytes() / 2),
                TaskProcessMain.class);
    }

    /** Returns the heap limit of each process in which the worker executes a model jar. */
    static long computeJarHeapBytes(WorkerLimits limits) {
        return Math.clamp(limits.memoryBytes() / 4, ChildJvm.MIN_HEAP_BYTES, MAX_HEAP_LIMIT_BYTES);
    }

    private static List<String> addCommonOptions(long heapLimitBytes, String... roleOptions) {
        var options = new ArrayList<>(ChildJvm.ENGINE_OPTIONS);
        options.addAll(List.of(
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=10",
                "-XX:MaxTenuringThreshold=2",
                "-XX:InitialHeapSize=32m",
                "-XX:MinHeapSize=20m",
                "-Xmx" + (Math.clamp(heapLimitBytes, MIN_HEAP_LIMIT_BYTES, MAX_HEAP_LIMIT_BYTES) >> 20) + "m",

                // A write to the memory-mapped counter file can stall a garbage collection while the disk is busy.
                "-XX:+PerfDisableSharedMem",
                // The default threshold triggers full collections while the classes load.
                "-XX:MetaspaceSize=128m"));
        options.addAll(List.of(roleOptions));
        return options;
    }
}
