package io.tickgraph.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Message.Priority;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which stream of a process is written next. It keeps the heavy flows in the process's own queues, where other runs can
 * overtake them, instead of those of sockets, links and the receiver's event loop.
 *
 * <p>All heavy flows to all peers share one window of unacknowledged bytes, in which runs get equal shares. As in LEDBAT
 * (RFC 6817), the window follows a target for the queueing delay. Light flows bypass it, and nothing is paced unless this
 * process or one of its receivers carries several runs. See journal/traffic-pacing.md.
 */
final class Pacer {
    /** For how long a run counts as active, a flow as heavy, and a peer's pacing request as valid. */
    static final long RETENTION_NANOS = SECONDS.toNanos(3);

    static final long REQUEST_INTERVAL_NANOS = RETENTION_NANOS / 3;

    /** No event signals that a peer has stalled or that pacing has ended, so a full window is checked this often. */
    static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(5);

    /** The time for which a chunk occupies the link, which is part of the measured delay. */
    private static final long CHUNK_DURATION_NANOS = TARGET_DELAY_NANOS / 4;

    private static final int MIN_CHUNK_BYTES = 16 << 10;
    private static final int MAX_CHUNK_BYTES = 256 << 10;
    private static final int MIN_WINDOW_BYTES = 2 * MIN_CHUNK_BYTES;
    private static final int MAX_WINDOW_BYTES = 64 << 20;

    /** The largest relative change of the window in one round trip. */
    private static final double WINDOW_GAIN = 0.25;

    /** The unused part of the rate limit that may be sent later, which covers the lateness of timers. */
    private static final long MAX_CREDIT_NANOS = TARGET_DELAY_NANOS;

    private final LongSupplier nanoClock;
    private final Map<Long, RunTraffic> runs = new HashMap<>();
    private final Set<Link> unacknowledgedLinks = new LinkedHashSet<>();
    private long pacingRequestedUntilNanos;
    private int activeRunCount;
    private double windowBytes = MIN_WINDOW_BYTES;
    private boolean isWindowLimited;
    private boolean isRateLimited;

    /** Of the last sample, and at most the target. */
    private long queueDelayNanos;

    /** That of the run that was served last. An idle run starts from it, so it saves no credit. */
    private long virtualBytes;

    private long writeCount;
    private Set<Long> rateLimitedRunIds = Set.of();
    private long limitBytesPerSecond;
    /** The earliest time for the next chunk of a rate-limited run. */
    private long limitedUntilNanos;

    /** The path to one peer. */
    interface Link {
        SendQueue getQueue();

        UnacknowledgedChunks getChunks();

        boolean isWritable();

        /** Sends what {@code writer} puts into a buffer of {@code maxBytes}. */
        void writeFrames(int maxBytes, Consumer<ByteBuf> writer);
    }

    private record Candidate(Link link, SendQueue.Stream stream) {}

    Pacer(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        pacingRequestedUntilNanos = nanoClock.getAsLong();
        limitedUntilNanos = pacingRequestedUntilNanos;
    }

    /** Limits the paced batches and log records of all {@code runIds} together to {@code bytesPerSecond}, and lifts the limit of other runs. */
    void setRateLimit(Set<Long> runIds, long bytesPerSecond) {
        rateLimitedRunIds = runIds;
        limitBytesPerSecond = bytesPerSecond;
    }

    /** Returns the delay of the next {@link #writeChunks} after one that returned false. */
    long computePollDelayNanos() {
        return isRateLimited
                ? Math.clamp(limitedUntilNanos - nanoClock.getAsLong(), 0, POLL_INTERVAL_NANOS)
                : POLL_INTERVAL_NANOS;
    }

    RunTraffic getRun(long runId) {
        return runs.computeIfAbsent(runId, _ -> new RunTraffic(runId, nanoClock.getAsLong()));
    }

    /** Records a sent or received message. Returns whether it competes with another run for this process's link. */
    boolean recordMessage(Message message) {
        if (message.getPriority() == Priority.TICK) {
            return false;
        }
        getRun(message.getRunId()).recordActivity(nanoClock.getAsLong());
        return activeRunCount > 1;
    }

    void handlePacingRequest() {
        pacingRequestedUntilNanos = nanoClock.getAsLong() + RETENTION_NANOS;
    }

    /** Decides which flows are paced until the next call. */
    void classifyTraffic() {
        long nowNanos = nanoClock.getAsLong();
        runs.values().removeIf(run -> !run.isActive(nowNanos));
        activeRunCount = runs.size() - (runs.containsKey(Message.NO_RUN_ID) ? 1 : 0);
        boolean isLinkShared = activeRunCount > 1 || nowNanos - pacingRequestedUntilNanos < 0;
        runs.values().forEach(run -> run.classifyFlows(isLinkShared, nowNanos));
    }

    /** Fills {@code target} with the control frames of {@code queue}, and then with the frames of its unpaced streams. */
    void writeUnpacedFrames(SendQueue queue, ByteBuf target) {
        queue.writeControlFrames(target);
        while (target.writableBytes() > Frames.HEADER_BYTES) {
            SendQueue.Stream stream = selectStream(queue, flow -> !flow.isPaced());
            if (stream == null) {
                return;
            }
            stream.lastWriteIndex = ++writeCount;
            queue.writeFrame(stream, target, target.writableBytes());
        }
    }

    /** Writes a bounded amount of paced data. Returns whether the window permits more. */
    boolean writeChunks(List<? extends Link> links) {
        long nowNanos = nanoClock.getAsLong();
        for (int writtenBytes = 0; writtenBytes < MAX_CHUNK_BYTES; ) {
            isWindowLimited = countWindowBytes(nowNanos) >= windowBytes;
            isRateLimited = nowNanos - limitedUntilNanos < 0;
            Candidate candidate = isWindowLimited ? null : selectCandidate(links, nowNanos);
            if (candidate == null) {
                return false;
            }
            writtenBytes += writeChunk(candidate.link(), candidate.stream());
        }
        return true;
    }

    void handleAcknowledgement(Link link, int sequenceNumber) {
        UnacknowledgedChunks.Sample sample =
                link.getChunks().acknowledgeChunk(sequenceNumber, nanoClock.getAsLong(), queueDelayNanos);
        if (sample == null) {
            return;
        }
        queueDelayNanos = Math.min(sample.queueDelayNanos(), TARGET_DELAY_NANOS);
        // The lower bound keeps one pause of a garbage collector from closing the window.
        double error = Math.max(-1, 1 - (double) sample.queueDelayNanos() / TARGET_DELAY_NANOS);
        if (error < 0 || isWindowLimited) {
            windowBytes = Math.clamp(
                    windowBytes + WINDOW_GAIN * error * sample.sizeBytes(), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        }
        if (windowBytes < MIN_WINDOW_BYTES + MIN_CHUNK_BYTES) {
            link.getChunks().acceptPersistentDelay();
        }
    }

    /** A stalled peer's chunks are outside the window, so that it blocks no other. */
    private long countWindowBytes(long nowNanos) {
        if (unacknowledgedLinks.isEmpty()) {
            return 0;
        }
        unacknowledgedLinks.removeIf(link -> link.getChunks().getSizeBytes() == 0);
        long sizeBytes = 0;
        for (Link link : unacknowledgedLinks) {
            sizeBytes +=
                    link.getChunks().isStalled(nowNanos) ? 0 : link.getChunks().getSizeBytes();
        }
        return sizeBytes;
    }

    private @Nullable Candidate selectCandidate(List<? extends Link> links, long nowNanos) {
        Candidate selected = null;
        for (Link link : links) {
            if (link.isWritable() && !link.getChunks().isStalled(nowNanos)) {
                SendQueue.Stream stream =
                        selectStream(link.getQueue(), flow -> flow.isPaced() && !(isRateLimited && hasRateLimit(flow)));
                if (stream != null && (selected == null || precedes(stream, selected.stream()))) {
                    selected = new Candidate(link, stream);
                }
            }
        }
        return selected;
    }

    private SendQueue.@Nullable Stream selectStream(SendQueue queue, Predicate<RunTraffic.Flow> isEligible) {
        SendQueue.Stream selected = null;
        for (SendQueue.Stream stream : queue.getStreams()) {
            if (isEligible.test(stream.flow) && (selected == null || precedes(stream, selected))) {
                selected = stream;
            }
        }
        return selected;
    }

    /** Bulk data has the checkpoint budget instead. It would starve behind the batches, and followers could not truncate their logs. */
    private boolean hasRateLimit(RunTraffic.Flow flow) {
        return flow.priority != Priority.BULK && rateLimitedRunIds.contains(flow.run.runId);
    }

    /** Orders by the run's share, then by traffic class, and then in rotation. */
    private boolean precedes(SendQueue.Stream stream, SendQueue.Stream other) {
        int order = Long.compare(getStartBytes(stream.flow), getStartBytes(other.flow));
        order = order != 0 ? order : stream.flow.priority.compareTo(other.flow.priority);
        return order != 0 ? order < 0 : stream.lastWriteIndex < other.lastWriteIndex;
    }

    /** Unpaced flows are not charged to their run. */
    private long getStartBytes(RunTraffic.Flow flow) {
        return flow.isPaced() ? Math.max(virtualBytes, flow.run.virtualBytes) : 0;
    }

    private int writeChunk(Link link, SendQueue.Stream stream) {
        double roundTripNanos = link.getChunks().getBaseRoundTripNanos() + TARGET_DELAY_NANOS;
        long nominalBytes = (long) (windowBytes * CHUNK_DURATION_NANOS / roundTripNanos);
        int chunkBytes =
                (int) Math.min(stream.getQueuedBytes(), Math.clamp(nominalBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
        virtualBytes = getStartBytes(stream.flow);
        stream.flow.run.virtualBytes = virtualBytes + chunkBytes;
        stream.lastWriteIndex = ++writeCount;
        if (hasRateLimit(stream.flow)) {
            long nowNanos = nanoClock.getAsLong();
            long creditNanos = Math.min(nowNanos - limitedUntilNanos, MAX_CREDIT_NANOS);
            limitedUntilNanos = nowNanos - creditNanos + SECONDS.toNanos(chunkBytes) / limitBytesPerSecond;
        }
        unacknowledgedLinks.add(link);
        int sequenceNumber = link.getChunks().addChunk(chunkBytes, nanoClock.getAsLong());
        link.writeFrames(chunkBytes + Frames.HEADER_BYTES, buffer -> {
            link.getQueue().writeStream(stream, buffer, chunkBytes);
            buffer.writeLong(Frames.encodeControlFrame(Frames.Type.ACKNOWLEDGEMENT_REQUEST, sequenceNumber));
        });
        return chunkBytes;
    }
}
