package io.tickgraph.server.process;

import java.util.ArrayList;
import java.util.List;

/** The JVM options of each role, for {@code cluster start} and {@code bin/tickgraph}. See journal/process-footprint.md. */
public final class JvmOptions {
    private static final long MIN_HEAP_LIMIT_BYTES = 2L << 30;
    private static final long MAX_HEAP_LIMIT_BYTES = 16L << 30;

    private JvmOptions() {}

    public static List<String> listCoordinatorOptions() {
        return addCommonOptions(
                "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xms48m", "-Xmn24m", "-XX:MaxRAMPercentage=50");
    }

    /** Shard state is off the heap. The heap holds messages and uncommitted log records, and grows only on demand. */
    public static List<String> listWorkerOptions(WorkerLimits limits) {
        long heapLimitBytes = Math.clamp(limits.memoryBytes() / 4, MIN_HEAP_LIMIT_BYTES, MAX_HEAP_LIMIT_BYTES);
        return addCommonOptions(
                "-XX:ActiveProcessorCount=" + Math.max(2, limits.threadCount()),
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=10",
                "-Xms32m",
                "-Xmx" + (heapLimitBytes >> 20) + "m");
    }

    private static List<String> addCommonOptions(String... roleOptions) {
        var options = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-XX:+ExitOnOutOfMemoryError",
                // A write to the memory-mapped counter file can stall a garbage collection while the disk is busy.
                "-XX:+PerfDisableSharedMem",
                // The default threshold triggers full collections while the classes load.
                "-XX:MetaspaceSize=128m"));
        options.addAll(List.of(roleOptions));
        return options;
    }
}
