package io.tickgraph.protocol.run;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.TestEnvironment;
import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.run.health.FailureDetector;
import io.tickgraph.protocol.run.health.WorkerPoller;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.worker.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** A run coordinator's services, with a clock that the test advances. Proposals and messages are recorded. */
public final class FakeServices implements TestEnvironment, CommitLog<ClusterState, Command> {
    public final List<Command> proposals = new ArrayList<>();
    public final List<Map.Entry<String, Message>> messages = new ArrayList<>();
    public long nowNanos;
    public boolean dropsTasks;
    private final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
    private final NodeDirectory directory = new NodeDirectory(this, StateFixture.COORDINATOR);

    public RunServices createRunServices() {
        var catalog = new BlobCatalog(this, StateFixture.COORDINATOR, directory);
        return new RunServices(
                this,
                new CountingEngine(),
                directory,
                catalog,
                this,
                snapshot -> snapshot.residentShards().stream().anyMatch(catalog::isMissing));
    }

    public WorkerPoller createPoller(StateFixture fixture, long runId, FailureDetector detector) {
        var descriptor = new Order.Descriptor(
                new RunEpoch(runId, 1),
                fixture.getRun(runId).getSpec(),
                fixture.state.graphs().getFirst(),
                List.of());
        return new WorkerPoller(this, directory, detector, descriptor);
    }

    /** Advances the clock, and runs the timers that expire. */
    public void runFor(long durationNanos) {
        long endNanos = nowNanos + durationNanos;
        while (!timers.isEmpty() && timers.firstKey() <= endNanos) {
            nowNanos = Math.max(nowNanos, timers.firstKey());
            timers.pollFirstEntry().getValue().forEach(Runnable::run);
        }
        nowNanos = endNanos;
    }

    public void sendHeartbeat(NodeIdentity worker) {
        var capacity = new WorkerCapacity(1, 1L << 30, 1L << 30, 1L << 30, 1L << 30, 1L << 30, 1, 0, List.of());
        directory.handleHeartbeat(
                new ClusterMessage.WorkerHeartbeat(worker, capacity, LogWitness.NONE, Worker.HEARTBEAT_INTERVAL_NANOS));
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public void schedule(long delayNanos, Runnable callback) {
        timers.computeIfAbsent(nowNanos + delayNanos, _ -> new ArrayList<>()).add(callback);
    }

    @Override
    public void send(String address, Message message) {
        messages.add(Map.entry(address, message));
    }

    @Override
    public long getQueuedBytes(String address) {
        return 0;
    }

    @Override
    public <T> void submit(Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        if (!dropsTasks) {
            schedule(0, () -> onSuccess.accept(assertDoesNotThrow(task::call)));
        }
    }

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
