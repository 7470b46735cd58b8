package io.tickgraph.server.http;

import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.CommandParts;
import io.tickgraph.protocol.state.FenceKey;
import io.tickgraph.server.raft.RatisCommitLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Blocking access to the {@link ClusterService} for request threads. A method that cannot confirm its result throws 503. */
final class ClusterGateway {
    private static final Duration READ_TIMEOUT = Duration.ofMillis(1500);
    private static final Duration PROPOSAL_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_FENCED_ATTEMPTS = 16;
    private static final long MIN_FREE_DISK_BYTES = 16L << 20;

    private final Executor eventLoop;
    private final ClusterService service;

    ClusterGateway(Executor eventLoop, ClusterService service) {
        this.eventLoop = eventLoop;
        this.service = service;
    }

    /** Returns a state that includes every command committed before this call. */
    ClusterState readState() {
        return awaitState(
                READ_TIMEOUT,
                service::readState,
                "This coordinator cannot confirm that its state is current: it reaches no quorum");
    }

    static int measureCommand(Command command) {
        return new ClusterStateMachine().encodeCommand(command).length;
    }

    ClusterState proposeCommand(Command command) {
        int sizeBytes = measureCommand(command);
        if (sizeBytes > RatisCommitLog.MAX_COMMAND_BYTES) {
            throw new ContentTooLargeResponse("The request needs " + sizeBytes
                    + " bytes in the commit log, the limit is " + RatisCommitLog.MAX_COMMAND_BYTES);
        }
        return awaitState(
                PROPOSAL_TIMEOUT,
                callback -> service.proposeCommand(command, callback),
                "This coordinator cannot confirm that the change was committed; repeat the request");
    }

    /** Like {@link #proposeCommand}, without a size limit. Only the resulting state shows whether it had an effect. */
    ClusterState proposeInParts(Command command) {
        List<Command> parts = CommandParts.splitCommand(command);
        parts.subList(0, parts.size() - 1).forEach(this::proposeCommand);
        return proposeCommand(parts.getLast());
    }

    /**
     * Proposes a command that adds a record, and must not take effect after a later change of {@code key}. Without that
     * fence, a request that a stopped coordinator held could undo what its client did after retrying elsewhere.
     *
     * @param clientSequence the fence that the client chose; without one, this method reads its own and retries
     * @param isApplied whether a state has the effect of the command
     * @param createCommand validates the request against a current state, and replicates the blobs that it refers to
     * @return a state that satisfies {@code isApplied}
     */
    ClusterState proposeFenced(
            OptionalLong clientSequence,
            FenceKey key,
            Predicate<ClusterState> isApplied,
            Function<ClusterState, Command> createCommand) {
        return proposeFenced(
                readState(),
                clientSequence,
                key,
                isApplied,
                state -> {
                    checkDiskSpace(state);
                    return createCommand.apply(state);
                },
                this::proposeCommand);
    }

    /** Like {@link #proposeFenced}, for a command of any size. */
    ClusterState proposeLargeFenced(
            OptionalLong clientSequence,
            FenceKey key,
            Predicate<ClusterState> isApplied,
            Function<ClusterState, Command> createCommand) {
        ClusterState state = readState();
        checkDiskSpace(state);
        return proposeFenced(state, clientSequence, key, isApplied, createCommand, this::proposeInParts);
    }

    /** Refuses a new run or graph while the disk may lack room for a snapshot of {@code state} and for deletions. */
    void checkDiskSpace(ClusterState state) {
        long requiredBytes = MIN_FREE_DISK_BYTES + state.estimateSizeBytes();
        long freeBytes;
        try {
            freeBytes = service.getBlobNode().readFreeBytes();
        } catch (IOException exception) {
            throw new ServiceUnavailableResponse("Cannot measure this coordinator's disk: " + exception);
        }
        if (freeBytes < requiredBytes) {
            throw new ServiceUnavailableResponse("This coordinator's disk has " + (freeBytes >> 20)
                    + " MiB free, but its commit log needs " + (requiredBytes >> 20)
                    + " MiB before it accepts a run or a graph. Delete runs or free disk space");
        }
    }

    /**
     * Like {@link #proposeFenced}, for a change that another request can reverse. If the state already has the change, this
     * still advances the fence, so that an earlier request for the opposite cannot take effect afterwards. The command
     * may have any size.
     */
    ClusterState proposeReversible(
            OptionalLong clientSequence,
            FenceKey key,
            Predicate<ClusterState> isApplied,
            Function<ClusterState, Command> createCommand) {
        ClusterState state = readState();
        long sequence = Math.min(state.sequence(), clientSequence.orElse(Long.MAX_VALUE));
        if (isApplied.test(state) && !state.isFenced(sequence, List.of(key))) {
            state = proposeCommand(new Command.Fenced(sequence, new Command.AdvanceFence(key), List.of(key)));
        }
        return proposeFenced(state, clientSequence, key, isApplied, createCommand, this::proposeInParts);
    }

    private ClusterState proposeFenced(
            ClusterState firstState,
            OptionalLong clientSequence,
            FenceKey key,
            Predicate<ClusterState> isApplied,
            Function<ClusterState, Command> createCommand,
            Function<Command, ClusterState> propose) {
        ClusterState state = firstState;
        for (int attempt = 0; !isApplied.test(state); attempt++) {
            long sequence = Math.min(state.sequence(), clientSequence.orElse(Long.MAX_VALUE));
            if (attempt == MAX_FENCED_ATTEMPTS || state.isFenced(sequence, List.of(key))) {
                throw new ServiceUnavailableResponse("A concurrent change preceded this one; repeat the request");
            }
            state = propose.apply(new Command.Fenced(sequence, createCommand.apply(state), List.of(key)));
        }
        return state;
    }

    /** Evaluates {@code getter} on the event loop. */
    <T> T queryService(Function<ClusterService, T> getter) {
        return this.<T>awaitCallback(READ_TIMEOUT, callback -> callback.accept(getter.apply(service)))
                .orElseThrow(() -> new ServiceUnavailableResponse(
                        "This coordinator's event loop did not respond within " + READ_TIMEOUT.toMillis() + " ms"));
    }

    /** Starts {@code operation} on the event loop, and returns what it passes to its callback within {@code timeout}. */
    <T> Optional<T> awaitCallback(Duration timeout, Consumer<Consumer<T>> operation) {
        var result = new CompletableFuture<Optional<T>>();
        eventLoop.execute(() -> operation.accept(value -> result.complete(Optional.of(value))));
        return result.completeOnTimeout(Optional.empty(), timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private ClusterState awaitState(
            Duration timeout, Consumer<Consumer<Optional<ClusterState>>> operation, String failure) {
        return awaitCallback(timeout, operation)
                .flatMap(state -> state)
                .orElseThrow(() -> new ServiceUnavailableResponse(failure));
    }
}
