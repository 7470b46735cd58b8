package io.tickgraph.protocol;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** A set of threads for each {@link Environment.Lane}. */
public interface TaskSubmitter {
    /** Runs {@code task} outside the event loop, then calls exactly one of the callbacks. Tasks may run in any order. */
    <T> void submit(Environment.Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure);
}
