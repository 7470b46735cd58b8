package io.tickgraph.simulation;

import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A process slot: a name, an address and a disk that outlive each start of the process. */
final class Host {
    final String name;
    final String machine;
    final SimulatedDisk disk;

    /** Factors on the duration of tasks. */
    double computeSlowness = 1;

    double diskSlowness = 1;

    /** The time for which each log record occupies a link to this host. */
    long nanosPerReceivedRecord;

    long wallClockOffsetMillis;
    boolean cannotStartExecutors;

    /** Asked after each task whether that task blocks, and so keeps its thread and withholds its callback. */
    BooleanSupplier blocksTask = () -> false;

    /** Applies from the next start. */
    String rack = "";
    /** Applies from the next start of a worker. */
    long heapBytes = SimulatedCluster.AMPLE_MEMORY_BYTES;

    /** Whether files changed behind the running process, so that its claims may be wrong through no fault of its own. */
    boolean hasDamagedFiles;

    @Nullable
    SimulatedProcess process;

    private final Function<Host, SimulatedProcess> launcher;

    Host(World world, String name, String machine, Function<Host, SimulatedProcess> launcher) {
        this.name = name;
        this.machine = machine;
        this.launcher = launcher;
        disk = new SimulatedDisk(world);
    }

    void start() {
        if (process == null) {
            hasDamagedFiles = false;
            process = launcher.apply(this);
        }
    }

    /** Ends the process and closes its connections. The page cache survives. */
    void kill() {
        if (process != null) {
            process.terminate(true);
            process = null;
        }
    }

    /** Ends the process silently, and loses unsynced writes. */
    void cutPower() {
        if (process != null) {
            process.terminate(false);
            process = null;
        }
        disk.restoreImage(disk.createCrashImage());
    }
}
