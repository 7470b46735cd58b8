package io.tickgraph.server.http;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A commit log with one member, in which a test can withdraw the quorum or replace commands. */
final class MemoryCommitLog implements CommitLog<ClusterState, Command> {
    private final ClusterStateMachine stateMachine = new ClusterStateMachine();
    private final Executor eventLoop;
    private volatile ClusterState state = ClusterState.INITIAL;
    private Runnable listener = () -> {};
    private volatile boolean hasQuorum = true;
    private volatile UnaryOperator<Command> interceptor = UnaryOperator.identity();

    MemoryCommitLog(Executor eventLoop) {
        this.eventLoop = eventLoop;
    }

    void setQuorum(boolean isPresent) {
        hasQuorum = isPresent;
    }

    void setInterceptor(UnaryOperator<Command> newInterceptor) {
        interceptor = newInterceptor;
    }

    @Override
    public ClusterState getLocalState() {
        return state;
    }

    @Override
    public void setListener(Runnable newListener) {
        listener = newListener;
    }

    @Override
    public void propose(Command command, Consumer<Optional<ClusterState>> callback) {
        eventLoop.execute(() -> {
            if (hasQuorum) {
                state = stateMachine.apply(state, interceptor.apply(command));
                listener.run();
            }
            readLinearizable(callback);
        });
    }

    @Override
    public void readLinearizable(Consumer<Optional<ClusterState>> callback) {
        eventLoop.execute(() -> callback.accept(hasQuorum ? Optional.of(state) : Optional.empty()));
    }

    @Override
    public Optional<String> getLeaderName() {
        return Optional.of("coordinator");
    }
}
