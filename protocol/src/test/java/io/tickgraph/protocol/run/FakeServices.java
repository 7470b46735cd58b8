package io.tickgraph.protocol.run;

import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.TestEnvironment;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.worker.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** A run coordinator's services, with a clock that the test advances. Proposals are recorded, other effects dropped. */
public final class FakeServices implements TestEnvironment, CommitLog<ClusterState, Command> {
    public final List<Command> proposals = new ArrayList<>();
    long nowNanos;
    private final NodeDirectory directory = new NodeDirectory(this, StateFixture.COORDINATOR);

    public RunServices createRunServices() {
        return new RunServices(
                this, new ShardedEngine(), directory, new BlobCatalog(this, StateFixture.COORDINATOR, directory), this);
    }

    RunLedger createLedger(StateFixture fixture, long runId) {
        return new RunLedger(createRunServices(), fixture.state, fixture.getRun(runId));
    }

    public void sendHeartbeat(NodeIdentity worker) {
        var capacity = new WorkerCapacity(1, 1L << 30, 1L << 30, 1L << 30, 1L << 30, 1, 0, List.of());
        directory.handleHeartbeat(
                new ClusterMessage.WorkerHeartbeat(worker, capacity, 0, Worker.HEARTBEAT_INTERVAL_NANOS));
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public void schedule(long delayNanos, Runnable callback) {}

    @Override
    public void send(String address, Message message) {}

    @Override
    public long getQueuedBytes(String address) {
        return 0;
    }

    @Override
    public <T> void submit(Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {}

    @Override
    public ClusterState getLocalState() {
        return ClusterState.INITIAL;
    }

    @Override
    public void setListener(Runnable listener) {}

    @Override
    public void propose(Command command, Consumer<Optional<ClusterState>> callback) {
        proposals.add(command);
    }

    @Override
    public void readLinearizable(Consumer<Optional<ClusterState>> callback) {}

    @Override
    public Optional<String> getLeaderName() {
        return Optional.empty();
    }
}
