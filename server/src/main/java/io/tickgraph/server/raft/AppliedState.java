package io.tickgraph.server.raft;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.LogLineage;
import io.tickgraph.protocol.LogPosition;
import io.tickgraph.protocol.StateMachine;
import io.tickgraph.storage.RecordCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's copy of the replicated state. Thread-safe.
 *
 * <p>It has several sources: the local Raft members and the leader's replies. Each source delivers committed batches
 * in order and without gaps, so skipping the indexes already applied is sufficient, and the state never goes backward.
 */
final class AppliedState<S, C> {
    static final RecordCodec<CommandBatch> BATCH_CODEC = RecordCodec.createForStorage(CommandBatch.class);

    private static final long MAX_RETAINED_BYTES = 16 << 20;
    private static final int MAX_RETAINED_BATCHES = 4096;
    private static final long OVERHEAD_BYTES_PER_BATCH = 64;
    private static final Duration TRANSFER_RETENTION = Duration.ofMinutes(5);

    private final StateMachine<S, C> stateMachine;
    /** The latest position that this coordinator applied before its start. */
    private final LogPosition storedWitness;

    private final Runnable onChange;
    private final Consumer<String> halt;
    private final Deque<LoggedBatch> retainedBatches = new ArrayDeque<>();
    private long retainedBytes;
    /** The index of the state that the first retained batch continues. */
    private long retainedAfterIndex = -1;

    private long transferredBytes;
    private Deadline transferDeadline = Deadline.after(Duration.ZERO);

    private volatile Version<S> version;

    /** The payload of one log entry. */
    record CommandBatch(List<byte[]> commands) {}

    private record Version<S>(LogLineage lineage, S state) {}

    AppliedState(StateMachine<S, C> stateMachine, LogPosition storedWitness, Runnable onChange, Consumer<String> halt) {
        this.storedWitness = storedWitness;
        this.stateMachine = stateMachine;
        this.onChange = onChange;
        this.halt = halt;
        this.version = new Version<>(LogLineage.EMPTY, stateMachine.createInitialState());
    }

    S getState() {
        return version.state();
    }

    /** Returns the log index of the last applied batch, or -1. */
    long getIndex() {
        return getLineage().lastIndex();
    }

    LogLineage getLineage() {
        return version.lineage();
    }

    /** Returns the latest position that this coordinator knows to be committed. */
    LogPosition getWitness() {
        return storedWitness.selectLater(getLineage().getLastPosition());
    }

    synchronized void applyBatch(LoggedBatch batch) {
        if (batch.index() <= getIndex()) {
            return;
        }
        advanceState(getLineage().appendEntry(batch.index(), batch.leaderId()), () -> {
            S state = getState();
            for (byte[] command : BATCH_CODEC.decode(batch.bytes()).commands()) {
                state = stateMachine.apply(state, stateMachine.decodeCommand(command));
            }
            return state;
        });
        retainedBatches.addLast(batch);
        retainedBytes += batch.bytes().length;
        while (exceedsRetention()) {
            LoggedBatch evicted = retainedBatches.removeFirst();
            retainedBytes -= evicted.bytes().length;
            retainedAfterIndex = evicted.index();
        }
    }

    /**
     * The receiver of a state needs the batches that are committed during the transfer. Those are smaller than the state,
     * unless commits arrive faster than its link carries them.
     */
    private boolean exceedsRetention() {
        return transferDeadline.isExpired()
                ? retainedBytes > MAX_RETAINED_BYTES || retainedBatches.size() > MAX_RETAINED_BATCHES
                : retainedBytes + OVERHEAD_BYTES_PER_BATCH * retainedBatches.size()
                        > 2 * MAX_RETAINED_BYTES + transferredBytes;
    }

    /** Returns the state for another coordinator, and retains more batches for {@link #TRANSFER_RETENTION}. */
    EncodedState startTransfer() {
        extendRetention(0);
        EncodedState state = encodeState();
        extendRetention(state.bytes().length);
        return state;
    }

    private synchronized void extendRetention(long stateBytes) {
        transferredBytes = Math.max(stateBytes, transferDeadline.isExpired() ? 0 : transferredBytes);
        transferDeadline = Deadline.after(TRANSFER_RETENTION);
    }

    synchronized void restoreState(EncodedState state) {
        if (state.lineage().lastIndex() > getIndex()) {
            advanceState(state.lineage(), () -> stateMachine.decodeState(state.bytes()));
            retainedBatches.clear();
            retainedBytes = 0;
            retainedAfterIndex = getIndex();
        }
    }

    EncodedState encodeState() {
        Version<S> current = version;
        return new EncodedState(current.lineage(), stateMachine.encodeState(current.state()));
    }

    /** Returns the batches that a copy at {@code index} lacks, or none if some of them are no longer retained. */
    synchronized PeerReply.Update createUpdateAfter(long index) {
        List<LoggedBatch> newestFirst = retainedBatches.reversed().stream()
                .takeWhile(batch -> index >= retainedAfterIndex && batch.index() > index)
                .toList();
        return new PeerReply.Update(getIndex(), newestFirst.reversed());
    }

    synchronized void waitForIndexAbove(long index, Deadline deadline) throws InterruptedException {
        deadline.waitUntil(this, () -> getIndex() > index);
    }

    private synchronized void advanceState(LogLineage lineage, Supplier<S> transition) {
        LogPosition witness = getWitness();
        if (lineage.contradictsPosition(witness)) {
            String reason = "The commit log has another entry than " + witness
                    + ", which this coordinator has applied. " + CommitLog.ROLLBACK_ADVICE;
            halt.accept(reason);
            throw new IllegalStateException(reason);
        }
        try {
            version = new Version<>(lineage, transition.get());
        } catch (RuntimeException exception) {
            LoggerFactory.getLogger(AppliedState.class).error("The state machine failed", exception);
            halt.accept("Cannot apply the commit log at index=" + lineage.lastIndex() + ": " + exception);
            throw exception;
        }
        notifyAll();
        onChange.run();
    }
}
