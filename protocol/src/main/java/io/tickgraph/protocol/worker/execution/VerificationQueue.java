package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Has each primary verify its state once per interval, which releases its log records. The primaries take turns, so that
 * every tick carries an equal share of that work and traffic. See journal/background-traffic.md.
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
    private double dueCount;
    private long lastTickNanos;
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
    }

    /** Requests this tick's share of the verifications. */
    public void handleTickEnd() {
        long elapsedNanos = environment.getNanos() - lastTickNanos;
        lastTickNanos += elapsedNanos;
        dueCount += waitingShards.size() * Math.min(1, (double) elapsedNanos / intervalNanos);
        for (; dueCount >= 1 && !waitingShards.isEmpty(); dueCount--) {
            requestVerification.accept(waitingShards.removeFirst());
        }
    }

    /** Returns whether {@code shard}, which has executed a tick, should verify it without waiting for its turn. */
    boolean addShard(int shard, boolean isUrgent) {
        if (isUrgent || hasWaitingFollower.test(shard)) {
            urgentShards.set(shard);
            return true;
        }
        waitingShards.add(shard);
        setTimer();
        return false;
    }

    void handleVerified(int shard) {
        waitingShards.remove(shard);
        if (urgentShards.get(shard)) {
            urgentShards.clear(shard);
            sendRecords.run();
        }
    }

    /** The timer serves the shards whose turn does not come, because ticks have stopped. */
    private void setTimer() {
        if (!isTimerSet && !waitingShards.isEmpty()) {
            isTimerSet = true;
            environment.schedule(intervalNanos / 2, () -> {
                isTimerSet = false;
                while (!waitingShards.isEmpty() && environment.getNanos() - lastTickNanos >= intervalNanos / 2) {
                    requestVerification.accept(waitingShards.removeFirst());
                }
                setTimer();
            });
        }
    }
}
