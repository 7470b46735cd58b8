package io.tickgraph.server.transport;

import java.util.BitSet;
import java.util.List;

/** Measures the idle time of a set of CPUs between two readings of {@code /proc/stat}. */
final class IdleTime {
    static final int IDLE_FIELD = 4;
    static final int IO_WAIT_FIELD = 5;
    /** The guest times that follow it are also counted as user time. */
    static final int STEAL_FIELD = 8;

    private final BitSet cpus;
    private long previousIdleTicks;
    private long previousTotalTicks;

    IdleTime(BitSet cpus) {
        this.cpus = cpus;
    }

    /** Returns the idle fraction since the previous call. */
    double measureIdleFraction(List<String> statLines) {
        long idleTicks = 0;
        long totalTicks = 0;
        for (String line : statLines) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] fields = line.substring("cpu".length()).split(" ", -1);
                if (cpus.get(Integer.parseInt(fields[0]))) {
                    idleTicks += Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[IO_WAIT_FIELD]);
                    for (int index = 1; index <= STEAL_FIELD; index++) {
                        totalTicks += Long.parseLong(fields[index]);
                    }
                }
            }
        }
        double fraction = (idleTicks - previousIdleTicks) / (double) Math.max(1, totalTicks - previousTotalTicks);
        previousIdleTicks = idleTicks;
        previousTotalTicks = totalTicks;
        return fraction;
    }
}
