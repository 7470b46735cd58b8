package io.tickgraph.server.raft;

import io.tickgraph.protocol.StateMachine;
import io.tickgraph.storage.RecordCodec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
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

    private final StateMachine<S, C> stateMachine;
    private final Runnable onChange;
    private final Consumer<String> halt;
    private final Deque<IndexedBytes> retainedBatches = new ArrayDeque<>();
    private long retainedBytes;
    /** The index of the state that the first retained batch continues. */
    private long retainedAfterIndex = -1;

    private volatile Version<S> version;

    /** The payload of one log entry. */
    record CommandBatch(List<byte[]> commands) {}

    private record Version<S>(long index, S state) {}

    AppliedState(StateMachine<S, C> stateMachine, Runnable onChange, Consumer<String> halt) {
        this.stateMachine = stateMachine;
        this.onChange = onChange;
        this.halt = halt;
        this.version = new Version<>(-1, stateMachine.createInitialState());
    }

    S getState() {
        return version.state();
    }

    /** Returns the log index of the last applied batch, or -1. */
    long getIndex() {
        return version.index();
    }

    synchronized void applyBatch(IndexedBytes batch) {
        if (batch.index() <= getIndex()) {
            return;
        }
        advanceState(batch.index(), () -> {
            S state = getState();
            for (byte[] command : BATCH_CODEC.decode(batch.bytes()).commands()) {
                state = stateMachine.apply(state, stateMachine.decodeCommand(command));
            }
            return state;
        });
        retainedBatches.addLast(batch);
        retainedBytes += batch.bytes().length;
        while (retainedBytes > MAX_RETAINED_BYTES || retainedBatches.size() > MAX_RETAINED_BATCHES) {
            IndexedBytes evicted = retainedBatches.removeFirst();
            retainedBytes -= evicted.bytes().length;
            retainedAfterIndex = evicted.index();
        }
    }

    synchronized void restoreState(IndexedBytes state) {
        if (state.index() > getIndex()) {
            advanceState(state.index(), () -> stateMachine.decodeState(state.bytes()));
            retainedBatches.clear();
            retainedBytes = 0;
            retainedAfterIndex = state.index();
        }
    }

    void applyUpdate(PeerReply.Update update) {
        update.state().ifPresent(this::restoreState);
        update.batches().forEach(this::applyBatch);
    }

    IndexedBytes encodeState() {
        Version<S> current = version;
        return new IndexedBytes(current.index(), stateMachine.encodeState(current.state()));
    }

    /** Returns what a copy at {@code index} lacks. */
    PeerReply.Update createUpdateAfter(long index) {
        synchronized (this) {
            if (index >= retainedAfterIndex) {
                List<IndexedBytes> newestFirst = retainedBatches.reversed().stream()
                        .takeWhile(batch -> batch.index() > index)
                        .toList();
                return new PeerReply.Update(Optional.empty(), newestFirst.reversed());
            }
        }
        return new PeerReply.Update(Optional.of(encodeState()), List.of());
    }

    synchronized void waitForIndexAbove(long index, Deadline deadline) throws InterruptedException {
        deadline.waitUntil(this, () -> getIndex() > index);
    }

    private synchronized void advanceState(long index, Supplier<S> transition) {
        try {
            version = new Version<>(index, transition.get());
        } catch (RuntimeException exception) {
            LoggerFactory.getLogger(AppliedState.class).error("The state machine failed", exception);
            halt.accept("Cannot apply the commit log at index=" + index + ": " + exception);
            throw exception;
        }
        notifyAll();
        onChange.run();
    }
}
