package io.tickgraph.server.jar;

import io.tickgraph.engine.ExecutorLostException.Kind;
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

    /** A leak crashes at another tick each time, so progress excuses only a kill. */
    synchronized Kind recordCrash(JarProcess.Crash crash) {
        return switch (crash.cause()) {
            case MODEL -> ++modelCrashCount >= MAX_MODEL_CRASH_COUNT ? Kind.RECURRENT : Kind.TRANSIENT;
            case SIGNAL -> recordKill() ? Kind.RECURRENT : Kind.TRANSIENT;
            case PAUSE, EVICTION, SHUTDOWN -> Kind.TRANSIENT;
            case MACHINE -> Kind.LOCAL;
        };
    }

    private boolean recordKill() {
        killCount = maxExecutedTick.get() > lastKillTick ? 1 : killCount + 1;
        lastKillTick = maxExecutedTick.get();
        return killCount >= MAX_KILL_COUNT_WITHOUT_PROGRESS;
    }
}
