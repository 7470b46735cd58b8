package io.tickgraph.protocol.worker.replica;

import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Consecutive records of one replica, which a task may read until {@code release} runs on the event loop.
 *
 * @param readers throw {@link java.io.IOException} if their record is damaged
 */
public record PinnedRecords(
        List<LogPosition> positions, List<Callable<LogRecord>> readers, long sizeBytes, Runnable release) {}
