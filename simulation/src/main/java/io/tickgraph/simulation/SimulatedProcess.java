package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.protocol.CpuShare;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Node;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.ProtocolSettings;
import io.tickgraph.protocol.worker.execution.LoadedShard;
import io.tickgraph.protocol.worker.heap.PinnedHeap;
import io.tickgraph.protocol.worker.heap.UnreadableSpillException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Function;

/** One start of a process. A task runs atomically at a random later time, and its callback runs later still. Only
 * blocked tasks occupy threads: once they hold all of a compute lane's, its other tasks wait.
 */
final class SimulatedProcess implements Environment {
    private static final int COMPUTE_THREAD_COUNT = 2;

    /** The factor on the duration of a deprioritized run's compute tasks. */
    private static final int DEPRIORITIZED_SLOWNESS = 9;

    final NodeIdentity identity;
    final Node node;

    private final World world;
    private final SimulatedNetwork network;
    private final Host host;
    private final long clockOriginNanos;
    private final List<Runnable> deferredEvents = new ArrayList<>();
    private final List<Lane> blockedThreads = new ArrayList<>();

    /** The callbacks of blocked tasks, and the tasks that wait for their threads. */
    private final List<Runnable> blockedEvents = new ArrayList<>();

    private Set<Long> deprioritizedRunIds = Set.of();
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

    /** Lets the blocked tasks return. */
    void unblockTasks() {
        blockedThreads.clear();
        blockedEvents.forEach(event -> schedule(0, event));
        blockedEvents.clear();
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
    public void setDeprioritizedRuns(Set<Long> runIds) {
        deprioritizedRunIds = runIds;
    }

    @Override
    public <T> void submit(Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        boolean isCompute = lane == Lane.COMPUTE || lane == Lane.BACKGROUND_COMPUTE;
        long durationNanos = (long)
                (isCompute
                        ? computeSlowness(task) * world.drawNanos(8, 30)
                        : host.diskSlowness * world.drawNanos(0.1, 10));
        schedule(durationNanos / 2, () -> {
            if (Collections.frequency(blockedThreads, lane) >= COMPUTE_THREAD_COUNT) {
                world.recordPath("observed: task waits for a blocked thread", host.name);
                blockedEvents.add(() -> submit(lane, task, onSuccess, onFailure));
                return;
            }
            if (host.disk.isHung && !isCompute) {
                resumeUntilFinished(
                        new SuspendableTask(() -> schedule(durationNanos / 2, runTask(task, onSuccess, onFailure))));
                return;
            }
            taskStepNanos = isCompute ? durationNanos : 0;
            Runnable callback = runTask(task, onSuccess, onFailure);
            taskStepNanos = 0;
            taskElapsedNanos = 0;
            if (host.disk.isPoweredOff()) {
                world.recordPath("fault: power loss inside a task", host.name);
                host.cutPower();
            } else if (host.blocksTask.getAsBoolean() && isCompute) {
                blockedThreads.add(lane);
                blockedEvents.add(callback);
            } else {
                schedule(durationNanos / 2, callback);
            }
        });
    }

    private double computeSlowness(Callable<?> task) {
        if (task instanceof CpuShare.Task<?> sharedTask
                && deprioritizedRunIds.contains(sharedTask.share().getRunId())) {
            world.recordPath("observed: deprioritized task", host.name);
            return DEPRIORITIZED_SLOWNESS * host.computeSlowness;
        }
        return host.computeSlowness;
    }

    private void resumeUntilFinished(SuspendableTask task) {
        if (!task.resumeTask()) {
            schedule(SECOND_NANOS, () -> resumeUntilFinished(task));
        }
    }

    private <T> Runnable runTask(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        try {
            T result = task.call();
            if (host.cannotStartExecutors
                    && (result instanceof Optional<?> optional ? optional.orElse(null) : result)
                            instanceof LoadedShard) {
                throw new ExecutorLostException("Cannot create a socket", ExecutorLostException.Kind.LOCAL);
            }
            return () -> onSuccess.accept(result);
        } catch (IOException
                | ModelException
                | CorruptStateException
                | ExecutorLostException
                | CancellationException
                | TrackingEngine.InjectedException
                | SimulatedDisk.PowerLoss failure) {
            return () -> onFailure.accept(failure);
        } catch (UnreadableSpillException failure) {
            world.checkInvariant(host.disk.hasDamagedSpillFile, () -> "An intact spill file was unreadable");
            return () -> onFailure.accept(failure);
        } catch (OutOfMemoryError failure) {
            // Only a worker's own refusal is simulated, not an exhausted heap of this JVM.
            if (Arrays.stream(failure.getStackTrace())
                    .noneMatch(frame -> frame.getClassName().equals(PinnedHeap.Reservation.class.getName()))) {
                throw failure;
            }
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
