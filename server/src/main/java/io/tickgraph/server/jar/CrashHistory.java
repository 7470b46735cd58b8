package io.tickgraph.server.jar;

import java.util.concurrent.atomic.AtomicInteger;

/** Decides whether the crashes of a program's processes recur, so that another restart would be useless. Thread-safe. */
final class CrashHistory {
    private static final int MAX_MODEL_CRASH_COUNT = 2;
    private static final int MAX_KILL_COUNT_WITHOUT_PROGRESS = 3;

    private final AtomicInteger maxExecutedTick = new AtomicInteger(-1);
    private int lastKillTick = -1;
    private int killCount;
    private int modelCrashCount;

    void recordTick(int tick) {
        maxExecutedTick.accumulateAndGet(tick, Math::max);
    }

    /** Returns whether {@code crash} is recurrent. A leak crashes at another tick each time, so progress excuses only a kill. */
    synchronized boolean recordCrash(JarProcess.Crash crash) {
        if (!crash.isExternal()) {
            return ++modelCrashCount >= MAX_MODEL_CRASH_COUNT;
        }
        killCount = maxExecutedTick.get() > lastKillTick ? 1 : killCount + 1;
        lastKillTick = maxExecutedTick.get();
        return killCount >= MAX_KILL_COUNT_WITHOUT_PROGRESS;
    }
}
