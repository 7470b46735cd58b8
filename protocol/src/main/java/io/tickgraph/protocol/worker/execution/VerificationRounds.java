package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Has the primaries of one worker verify their states together, about once per commit, so that the records which this
 * releases share their messages and their fsync.
 */
public final class VerificationRounds {
    private final Environment environment;
    private final IntConsumer requestVerification;
    private final Runnable onRoundEnd;
    private final BitSet unverifiedShards = new BitSet();
    private final BitSet awaitedShards = new BitSet();
    private long lastRoundNanos;
    private boolean isScheduled;

    public VerificationRounds(Environment environment, IntConsumer requestVerification, Runnable onRoundEnd) {
        this.environment = environment;
        this.requestVerification = requestVerification;
        this.onRoundEnd = onRoundEnd;
        lastRoundNanos = environment.getNanos();
    }

    void handleUnverified(int shard) {
        unverifiedShards.set(shard);
        if (!isScheduled) {
            isScheduled = true;
            long dueNanos = lastRoundNanos + environment.getSettings().worker().verificationIntervalNanos();
            environment.schedule(Math.max(0, dueNanos - environment.getNanos()), this::startRound);
        }
    }

    void handleVerified(int shard) {
        unverifiedShards.clear(shard);
        if (awaitedShards.get(shard)) {
            awaitedShards.clear(shard);
            if (awaitedShards.isEmpty()) {
                onRoundEnd.run();
            }
        }
    }

    private void startRound() {
        isScheduled = false;
        lastRoundNanos = environment.getNanos();
        int[] shards = unverifiedShards.stream().toArray();
        awaitedShards.clear();
        awaitedShards.or(unverifiedShards);
        unverifiedShards.clear();
        for (int shard : shards) {
            requestVerification.accept(shard);
        }
    }
}
