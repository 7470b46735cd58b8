package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.TestEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** An environment in which tasks, timers and messages wait until the test runs or delivers them. */
public final class ScriptedEnvironment implements TestEnvironment {
    final List<Message> sentMessages = new ArrayList<>();
    public long queuedBytes;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
    private long nowNanos;

    /** Runs all tasks, and the timers of the next {@code durationMillis}. */
    public void runFor(long durationMillis) {
        long endNanos = nowNanos + durationMillis * MILLISECOND_NANOS;
        while (!tasks.isEmpty() || (!timers.isEmpty() && timers.firstKey() <= endNanos)) {
            if (tasks.isEmpty()) {
                nowNanos = timers.firstKey();
                timers.pollFirstEntry().getValue().forEach(Runnable::run);
            } else {
                tasks.removeFirst().run();
            }
        }
        nowNanos = endNanos;
    }

    /** Removes and returns the sent messages of {@code type}. */
    <T extends Message> List<T> takeMessages(Class<T> type) {
        List<T> messages =
                sentMessages.stream().filter(type::isInstance).map(type::cast).toList();
        sentMessages.removeIf(type::isInstance);
        return messages;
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
        sentMessages.add(message);
    }

    @Override
    public long getQueuedBytes(String address) {
        return queuedBytes;
    }

    @Override
    public <T> void submit(Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        tasks.add(() -> {
            try {
                T result = task.call();
                tasks.add(() -> onSuccess.accept(result));
            } catch (Exception failure) {
                tasks.add(() -> onFailure.accept(failure));
            }
        });
    }
}
