package io.tickgraph.server.raft;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.LogLineage;
import io.tickgraph.protocol.LogPosition;
import io.tickgraph.protocol.StateMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link CommitLog} replicated with Apache Ratis.
 *
 * <p>One thread sends the queued proposals to the leader as one log entry, and another sends the queued reads as one
 * request. Each reply carries the entries that this coordinator lacks, so both work without a local log: on a
 * non-voting coordinator, and on a voter that is rejoining or has a slow disk. All methods are thread-safe.
 */
public final class RatisCommitLog<S, C> implements CommitLog<S, C>, AutoCloseable {
    /** A batch may exceed this size by one command, and must still fit in an entry. */
    private static final int TARGET_BATCH_BYTES = (RatisProperties.MAX_ENTRY_BYTES - MAX_COMMAND_BYTES) / 2;

    private static final Logger LOGGER = LoggerFactory.getLogger(RatisCommitLog.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(2500);
    private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration WITNESS_INTERVAL = Duration.ofMillis(50);

    private final StateMachine<S, C> stateMachine;
    private final Executor callbackExecutor;
    private final Consumer<String> halt;
    private final AppliedState<S, C> appliedState;
    private final ExecutorService callExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("raft-call").daemon().factory());
    private final WitnessFile witnessFile;
    private final UpdateReceiver updateReceiver;
    private final PeerClient client;
    private final PeerDirectory peers;
    private final LeaderClient leaderClient;
    private final @Nullable Voter voter;
    private final BlockingQueue<Proposal<S, C>> proposals = new LinkedBlockingQueue<>();
    private final BlockingQueue<Consumer<Optional<S>>> reads = new LinkedBlockingQueue<>();
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicBoolean isListenerScheduled = new AtomicBoolean();
    private volatile @Nullable Runnable listener;
    private volatile BooleanSupplier joinCondition = () -> true;
    private volatile boolean isClosed;

    private record Proposal<S, C>(C command, Consumer<Optional<S>> callback, Deadline sendDeadline) {}

    private interface Step {
        void run() throws InterruptedException;
    }

    /**
     * Starts the commit log without waiting for a leader. A voter binds its Raft port.
     *
     * @param callbackExecutor runs the listener and all callbacks
     * @param halt terminates the process; called from any thread
     */
    public RatisCommitLog(
            RaftSettings settings, StateMachine<S, C> stateMachine, Executor callbackExecutor, Consumer<String> halt)
            throws IOException {
        this(settings, stateMachine, callbackExecutor, halt, UnaryOperator.identity());
    }

    /** Tests pass a {@code callerDecorator} that drops or delays requests. */
    RatisCommitLog(
            RaftSettings settings,
            StateMachine<S, C> stateMachine,
            Executor callbackExecutor,
            Consumer<String> halt,
            UnaryOperator<PeerCaller> callerDecorator)
            throws IOException {
        this.stateMachine = stateMachine;
        this.callbackExecutor = callbackExecutor;
        this.halt = halt;
        witnessFile = new WitnessFile(settings.directory());
        appliedState = new AppliedState<>(stateMachine, witnessFile.getStoredPosition(), this::scheduleListener, halt);
        var handshake = new PeerHandshake(settings.credentials());
        client = new PeerClient(handshake);
        PeerCaller caller = callerDecorator.apply(client);
        peers = new PeerDirectory(settings, caller, callExecutor);
        leaderClient = new LeaderClient(caller, peers, callExecutor);
        updateReceiver = new UpdateReceiver(appliedState, caller);
        var context = new RaftContext(settings, appliedState, caller, peers, halt);
        voter = settings.findOwnAddress().isPresent() ? new Voter(context, handshake, leaderClient) : null;
        startLoop("raft-propose", this::sendProposals);
        startLoop("raft-read", this::sendReads);
        startLoop("raft-fetch", this::fetchEntries);
        startLoop("raft-witness", this::storeWitness);
        Voter localVoter = voter;
        if (localVoter != null) {
            startLoop("raft-membership", () -> {
                localVoter.reconcileMembership(joinCondition.getAsBoolean());
                Thread.sleep(POLL_INTERVAL);
            });
        }
    }

    /** Keeps this process from joining the voters as a new member until {@code condition}, which any thread calls, holds. */
    public void setJoinCondition(BooleanSupplier condition) {
        joinCondition = condition;
    }

    @Override
    public S getLocalState() {
        return appliedState.getState();
    }

    @Override
    public LogLineage getLocalLineage() {
        return appliedState.getLineage();
    }

    @Override
    public LogPosition getWitnessedPosition() {
        return appliedState.getWitness();
    }

    @Override
    public void setListener(Runnable listener) {
        this.listener = listener;
    }

    @Override
    public void propose(C command, Consumer<Optional<S>> callback) {
        proposals.add(new Proposal<>(command, callback, Deadline.after(REQUEST_TIMEOUT)));
    }

    @Override
    public void readLinearizable(Consumer<Optional<S>> callback) {
        reads.add(callback);
    }

    @Override
    public Optional<String> getLeaderName() {
        return peers.findLeader().map(PeerDirectory.Leader::name);
    }

    /** Stops the commit log. Callbacks of pending requests may never run. */
    @Override
    public void close() {
        isClosed = true;
        if (voter != null) {
            voter.close();
        }
        threads.forEach(Thread::interrupt);
        callExecutor.shutdownNow();
        client.close();
        witnessFile.storePosition(appliedState.getWitness());
    }

    private void startLoop(String threadName, Step step) {
        threads.add(Thread.ofPlatform().name(threadName).daemon().start(() -> {
            try {
                while (!isClosed) {
                    step.run();
                }
            } catch (InterruptedException | RuntimeException exception) {
                if (!isClosed) {
                    LOGGER.error("Thread {} failed", threadName, exception);
                    halt.accept("Thread " + threadName + " failed: " + exception);
                }
            }
        }));
    }

    private void sendProposals() throws InterruptedException {
        var commands = new ArrayList<byte[]>();
        var callbacks = new ArrayList<Consumer<Optional<S>>>();
        long sizeBytes = 0;
        Proposal<S, C> proposal = proposals.take();
        while (proposal != null) {
            byte[] command = stateMachine.encodeCommand(proposal.command());
            if (command.length > MAX_COMMAND_BYTES) {
                LOGGER.error("Rejected a command of {} bytes; the limit is {}", command.length, MAX_COMMAND_BYTES);
                scheduleCallbacks(List.of(proposal.callback()), false);
            } else if (proposal.sendDeadline().isExpired()) {
                scheduleCallbacks(List.of(proposal.callback()), false);
            } else {
                commands.add(command);
                callbacks.add(proposal.callback());
                sizeBytes += command.length + Integer.BYTES;
            }
            proposal = sizeBytes < TARGET_BATCH_BYTES ? proposals.poll() : null;
        }
        if (!commands.isEmpty()) {
            byte[] batch = AppliedState.BATCH_CODEC.encode(new AppliedState.CommandBatch(commands));
            Supplier<PeerRequest.LeaderRequest> request =
                    () -> new PeerRequest.Write(appliedState.getWitness(), appliedState.getIndex(), batch);
            scheduleCallbacks(callbacks, tryUpdateState(request, REQUEST_TIMEOUT));
        }
    }

    // A read that arrives during a request waits for the next one: the running request may have been confirmed already.
    private void sendReads() throws InterruptedException {
        var callbacks = new ArrayList<Consumer<Optional<S>>>();
        callbacks.add(reads.take());
        reads.drainTo(callbacks);
        scheduleCallbacks(
                callbacks,
                tryUpdateState(
                        () -> new PeerRequest.Read(appliedState.getWitness(), appliedState.getIndex()),
                        REQUEST_TIMEOUT));
    }

    private void fetchEntries() throws InterruptedException {
        if (voter != null && (voter.hasLeaderContact() || peers.findLeader().isEmpty())) {
            Thread.sleep(POLL_INTERVAL);
        } else {
            tryUpdateState(
                    () -> new PeerRequest.Fetch(appliedState.getWitness(), appliedState.getIndex()), FETCH_TIMEOUT);
        }
    }

    private void storeWitness() throws InterruptedException {
        appliedState.waitForIndexAbove(witnessFile.getStoredPosition().index(), Deadline.after(FETCH_TIMEOUT));
        witnessFile.storePosition(appliedState.getWitness());
        Thread.sleep(WITNESS_INTERVAL);
    }

    private boolean tryUpdateState(Supplier<PeerRequest.LeaderRequest> request, Duration timeout)
            throws InterruptedException {
        try {
            leaderClient.call(request, PeerReply.Update.class, timeout, updateReceiver::applyUpdate);
            return true;
        } catch (IOException exception) {
            LOGGER.debug("A request to the leader failed", exception);
            return false;
        }
    }

    // The state is read on the executor, so that successive callbacks never see it go backward.
    private void scheduleCallbacks(List<Consumer<Optional<S>>> callbacks, boolean isSuccessful) {
        for (Consumer<Optional<S>> callback : callbacks) {
            callbackExecutor.execute(
                    () -> callback.accept(isSuccessful ? Optional.of(getLocalState()) : Optional.empty()));
        }
    }

    private void scheduleListener() {
        Runnable currentListener = listener;
        if (currentListener != null && !isClosed && isListenerScheduled.compareAndSet(false, true)) {
            callbackExecutor.execute(() -> {
                isListenerScheduled.set(false);
                currentListener.run();
            });
        }
    }
}
