package io.tickgraph.protocol.worker.execution;

import io.tickgraph.storage.LogRecord;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Supplies the primaries with released ticks, and takes their outboxes. */
public interface TickSource {
    /** A released tick; {@code inputs} may be called in a task. */
    record ReadyTick(int tick, Supplier<LogRecord.Inputs> inputs) {}

    /** Returns the tick that {@code shard} may execute after {@code previousTick}, if its inbox is complete. */
    @Nullable
    ReadyTick findReadyTick(int shard, int previousTick);

    /** The executor of {@code shard} has just produced or restored the outbox of {@code tick}. */
    void handleOutbox(int shard, int tick);
}
