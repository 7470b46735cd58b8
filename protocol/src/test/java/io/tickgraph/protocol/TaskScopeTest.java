package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.worker.ScriptedEnvironment;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TaskScopeTest {
    private static final int MAX_COLLECTION_COUNT = 10;

    private final ScriptedEnvironment parent = new ScriptedEnvironment();
    private final TaskScope scope = new TaskScope(parent);
    private final List<String> events = new ArrayList<>();

    @Test
    void runsTimersInOrderUntilItIsClosed() {
        scope.schedule(MILLISECOND_NANOS, () -> events.add("first"));
        parent.schedule(MILLISECOND_NANOS, () -> events.add("parent"));
        scope.schedule(MILLISECOND_NANOS, () -> scope.close(() -> events.add("closed")));
        scope.schedule(MILLISECOND_NANOS, () -> events.add("dropped"));

        parent.runFor(1);
        scope.schedule(0, () -> events.add("late"));
        parent.runFor(1);

        assertEquals(List.of("first", "parent", "closed"), events);
    }

    @Test
    void releasesPendingCallbacksWhenItIsClosed() {
        var guardedCallbacks = new ArrayList<Runnable>();
        WeakReference<Runnable> timer = registerCallback(callback -> scope.schedule(MILLISECOND_NANOS, callback));
        WeakReference<Runnable> listener =
                registerCallback(callback -> guardedCallbacks.add(scope.guardCallback(callback)));

        scope.close(() -> {});

        assertUnreachable(timer);
        assertUnreachable(listener);
        assertUnreachable(registerCallback(callback -> scope.schedule(MILLISECOND_NANOS, callback)));
        guardedCallbacks.forEach(Runnable::run);
        parent.runFor(1);
        assertEquals(List.of(), events);
    }

    @Test
    void releasesTimerThatHasRun() {
        WeakReference<Runnable> timer = registerCallback(callback -> scope.schedule(0, callback));

        parent.runFor(1);

        assertEquals(List.of("callback"), events);
        assertUnreachable(timer);
    }

    private WeakReference<Runnable> registerCallback(Consumer<Runnable> registry) {
        Runnable callback = () -> events.add("callback");
        registry.accept(callback);
        return new WeakReference<>(callback);
    }

    private static void assertUnreachable(WeakReference<Runnable> callback) {
        for (int count = 0; count < MAX_COLLECTION_COUNT && !callback.refersTo(null); count++) {
            System.gc();
        }
        assertTrue(callback.refersTo(null), "The callback is still reachable");
    }
}
