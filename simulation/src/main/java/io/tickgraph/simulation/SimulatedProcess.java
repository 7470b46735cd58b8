package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Node;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.ProtocolSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;

/** One start of a process. A task runs atomically at a random later time, and its callback runs later still. */
final class SimulatedProcess implements Environment {
    final NodeIdentity identity;
    final Node node;

    private final World world;
    private final SimulatedNetwork network;
    private final Host host;
    private final long clockOriginNanos;
    private final List<Runnable> deferredEvents = new ArrayList<>();
    private boolean isPaused;
    private boolean isTerminated;

    /** Time passes inside a compute task, so that the measured costs that steer the protocol are not zero. */
    private long taskElapsedNanos;

    private long taskStepNanos;

    SimulatedProcess(World world, SimulatedNetwork network, Host host, Function<SimulatedProcess, Node> nodeFactory) {
        this.world = world;
        this.network = network;
        this.host = host;
        identity = new NodeIdentity(host.name, host.machine, host.name, world.random.nextLong(), host.rack);
        clockOriginNanos = world.random.nextLong() >> 2;
        node = nodeFactory.apply(this);
        schedule(0, node::start);
    }

    boolean isRunning() {
        return !isPaused && !isTerminated;
    }

    /** Runs {@code event} on the event loop: now, when the process resumes, or never. */
    void deliverEvent(Runnable event) {
        if (isRunning()) {
            event.run();
        } else if (!isTerminated) {
            deferredEvents.add(event);
        }
    }

    void setPaused(boolean value) {
        isPaused = value;
        List<Runnable> events = List.copyOf(deferredEvents);
        deferredEvents.clear();
        events.forEach(this::deliverEvent);
    }

    void terminate(boolean closesConnections) {
        isTerminated = true;
        if (closesConnections) {
            network.resetConnections(host.name);
        }
    }

    @Override
    public long getNanos() {
        taskElapsedNanos += taskStepNanos;
        return clockOriginNanos + world.queue.getNanos() + taskElapsedNanos;
    }

    @Override
    public ProtocolSettings getSettings() {
        return world.settings;
    }

    @Override
    public long getEpochMillis() {
        return world.queue.getNanos() / MILLISECOND_NANOS + host.wallClockOffsetMillis;
    }

    @Override
    public void schedule(long delayNanos, Runnable callback) {
        world.queue.schedule(delayNanos, () -> deliverEvent(callback));
    }

    @Override
    public void send(String address, Message message) {
        network.send(host, address, message);
    }

    @Override
    public long getQueuedBytes(String address) {
        return network.isCut(host.name, address) && world.drawChance(0.5) ? 64L << 20 : 0;
    }

    @Override
    public <T> void submit(Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        boolean isCompute = lane == Lane.COMPUTE || lane == Lane.BACKGROUND_COMPUTE;
        long durationNanos = (long)
                (isCompute
                        ? host.computeSlowness * world.drawNanos(8, 30)
                        : host.diskSlowness * world.drawNanos(0.1, 10));
        schedule(durationNanos / 2, () -> {
            taskStepNanos = isCompute ? durationNanos : 0;
            Runnable callback = runTask(task, onSuccess, onFailure);
            taskStepNanos = 0;
            taskElapsedNanos = 0;
            if (host.disk.isPoweredOff()) {
                world.recordPath("fault: power loss inside a task", host.name);
                host.cutPower();
            } else {
                schedule(durationNanos / 2, callback);
            }
        });
    }

    private static <T> Runnable runTask(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        try {
            T result = task.call();
            return () -> onSuccess.accept(result);
        } catch (IOException | ModelException | CorruptStateException | SimulatedDisk.PowerLoss failure) {
            return () -> onFailure.accept(failure);
        } catch (Exception failure) {
            throw new AssertionError("A task failed for a reason that no injected fault explains", failure);
        }
    }

    @Override
    public void halt(String reason) {
        world.checkInvariant(
                host.disk.isFull || host.disk.syncFailureProbability > 0 || reason.contains("IOException"),
                () -> host.name + " halted: " + reason);
        world.recordPath("recovery: halt on a disk error", host.name);
        host.kill();
        world.queue.schedule(SECOND_NANOS, host::start);
    }
}
