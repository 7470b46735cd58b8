package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Has each primary verify its state once per interval, which releases its log records. All do so in the same tick, so that
 * their records for one follower form one message, which leaves behind the frames of the next tick and shares their packets.
 * See journal/background-traffic.md.
 */
public final class VerificationQueue {
    private final Environment environment;
    private final IntConsumer requestVerification;
    private final IntPredicate hasWaitingFollower;
    private final Runnable sendRecords;
    private final long intervalNanos;

    /** The shards with unverified records, in the order of their oldest. */
    private final LinkedHashSet<Integer> waitingShards = new LinkedHashSet<>();

    private final BitSet urgentShards = new BitSet();
    private long lastRoundNanos;
    private long lastTickNanos;
    private boolean hasUnsentRecords;
    private boolean isTimerSet;

    public VerificationQueue(
            Environment environment,
            IntConsumer requestVerification,
            IntPredicate hasWaitingFollower,
            Runnable sendRecords) {
        this.environment = environment;
        this.requestVerification = requestVerification;
        this.hasWaitingFollower = hasWaitingFollower;
        this.sendRecords = sendRecords;
        intervalNanos = environment.getSettings().worker().verificationIntervalNanos();
        lastTickNanos = environment.getNanos();
        lastRoundNanos = lastTickNanos;
    }

    /** Sends the appended records, and starts a round if this tick's end is the nearest to the end of the interval. */
    public void handleTickEnd() {
        sendAppendedRecords();
        long elapsedNanos = environment.getNanos() - lastTickNanos;
        lastTickNanos += elapsedNanos;
        if (lastTickNanos - lastRoundNanos >= intervalNanos - elapsedNanos / 2) {
            startRound();
        }
    }

    /** Called when a log that this worker sends to followers has a new record. */
    public void handleAppend() {
        hasUnsentRecords = true;
        setTimer(intervalNanos / 2);
    }

    /** Returns whether {@code shard}, which has executed a tick, should verify it without waiting for a round. */
    boolean addShard(int shard, boolean isUrgent) {
        if (isUrgent || hasWaitingFollower.test(shard)) {
            urgentShards.set(shard);
            return true;
        }
        waitingShards.add(shard);
        setTimer(intervalNanos / 2);
        return false;
    }

    void handleVerified(int shard) {
        waitingShards.remove(shard);
        if (urgentShards.get(shard)) {
            urgentShards.clear(shard);
            sendRecords.run();
        }
    }

    private void startRound() {
        lastRoundNanos = environment.getNanos();
        while (!waitingShards.isEmpty()) {
            requestVerification.accept(waitingShards.removeFirst());
        }
    }

    private void sendAppendedRecords() {
        if (hasUnsentRecords) {
            hasUnsentRecords = false;
            sendRecords.run();
        }
    }

    /** The timer replaces the end of a tick when there has been none for half an interval. */
    private void setTimer(long delayNanos) {
        if (!isTimerSet && (hasUnsentRecords || !waitingShards.isEmpty())) {
            isTimerSet = true;
            environment.schedule(delayNanos, () -> {
                isTimerSet = false;
                long remainingNanos = lastTickNanos + intervalNanos / 2 - environment.getNanos();
                if (remainingNanos <= 0) {
                    sendAppendedRecords();
                    if (environment.getNanos() - lastRoundNanos >= intervalNanos) {
                        startRound();
                    }
                }
                setTimer(remainingNanos > 0 ? remainingNanos : intervalNanos / 2);
            });
        }
    }
}
