package io.tickgraph.protocol.state;

import io.tickgraph.protocol.verification.FaultHistory;
import io.tickgraph.protocol.verification.FaultHistory.TickStatus;

/** Reads a {@link FaultHistory} from a run's record. */
public final class FaultHistories {
    private FaultHistories() {}

    /** Returns the history of a fault in {@code tick} of {@code shard}, which is -1 if no single one is concerned. */
    public static FaultHistory readHistory(RunRecord run, int shard, int tick, boolean isRepeated) {
        int committedTick = run.getCommittedTick();
        int corruptCount = 0;
        int uncommittedCount = 0;
        int tickCount = 0;
        int shardCount = 0;
        for (Progress.Discard earlier : run.progress().discards()) {
            if (earlier.faultTick() > committedTick) {
                uncommittedCount++;
                tickCount += earlier.faultTick() == tick ? 1 : 0;
                shardCount += earlier.faultTick() == tick && earlier.faultShard() == shard ? 1 : 0;
            } else if (earlier.committedTick() == committedTick && earlier.faultTick() == committedTick) {
                corruptCount++;
            }
        }
        return new FaultHistory(
                getTickStatus(run, tick),
                isRepeated,
                new FaultHistory.Attempts(corruptCount, uncommittedCount, tickCount, shardCount));
    }

    private static TickStatus getTickStatus(RunRecord run, int tick) {
        if (tick > run.getCommittedTick()) {
            return TickStatus.UNCOMMITTED;
        }
        return VerifiedTicks.isAgreedByTwoMachines(run, tick)
                ? TickStatus.AGREED_BY_TWO_MACHINES
                : TickStatus.COMMITTED;
    }
}
