package io.tickgraph.protocol.message;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.state.Priority;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.ByteRanges;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A message between the workers of a run. Content verifies it, so it carries a generation but no epoch. */
public sealed interface PeerMessage extends Message {
    RunGeneration run();

    @Override
    default long getRunId() {
        return run().runId();
    }

    /** A run, and the number of uncommitted tails that it has discarded. */
    record RunGeneration(long runId, int generation) {}

    /**
     * A frame with batches of {@code tick}.
     *
     * @param frameNumber how many frames with batches the sender has sent to the receiver, this one included
     * @param data as in {@code BatchFrames}; empty in the frame that only shows that none is in transit
     */
    record Batches(RunGeneration run, long frameNumber, int tick, ByteRanges data) implements PeerMessage {
        @Override
        public Priority getPriority() {
            return Priority.BATCH;
        }
    }

    /**
     * Frames of {@code tick} on their way through a relay.
     *
     * @param relayVersion as in {@link Order.Release} on the first hop, and {@code NO_RELAY} on the second
     */
    record Bundle(RunGeneration run, int tick, int relayVersion, List<RoutedFrame> frames) implements PeerMessage {
        @Override
        public Priority getPriority() {
            return Priority.BATCH;
        }
    }

    /** Asks the sender of a relayed frame of {@code tick} to send it again by another route. */
    record RerouteFrame(RunGeneration run, int tick) implements PeerMessage {}

    /** A frame, whose number is unused, and the address of its receiver. */
    record RoutedFrame(String destination, Batches batches) {}

    /**
     * Requests the retained batches of {@code firstTick..lastTick} from {@code sources} to {@code destinations}.
     *
     * @param lastFrameNumber of the last frame received from the peer; absent if no frame in transit can have the batches
     */
    record FetchBatches(
            RunGeneration run,
            int firstTick,
            int lastTick,
            BitSet sources,
            int[] destinations,
            OptionalLong lastFrameNumber)
            implements PeerMessage {}

    /** Requests the log records after each cursor, now and as they are appended. */
    record Subscribe(RunGeneration run, List<Cursor> cursors) implements PeerMessage {}

    /**
     * The end of a follower's log.
     *
     * @param isRestart false for a periodic resubscription, which records in transit may have outdated
     */
    record Cursor(int shard, LogPosition position, int checkpointTick, boolean isRestart) {}

    /** Answers {@link FetchBatches} and {@link Subscribe}, to show that both directions of the link work. */
    record Acknowledgement(RunGeneration run) implements PeerMessage {}

    /** Log records, each shard's in order. */
    record Records(RunGeneration run, List<LogRecord> records) implements PeerMessage {
        @Override
        public Priority getPriority() {
            return Priority.LOG;
        }
    }

    /** Tells a follower that its position is not in the committed history. */
    record RejectCursor(RunGeneration run, int shard, LogPosition position) implements PeerMessage {}

    /** Announces the source's checkpoint, whose tick is committed. {@code snapshot} is a blob with the same content. */
    record CheckpointOffer(
            RunGeneration run, int shard, LogPosition position, CheckpointLayout layout, Optional<BlobRef> snapshot)
            implements PeerMessage {
        @Override
        public Priority getPriority() {
            return Priority.LOG;
        }
    }

    /** Requests a range of an offered checkpoint. */
    record ChunkRequest(RunGeneration run, int shard, LogPosition position, long offset, int sizeBytes)
            implements PeerMessage {}

    /** A range of a checkpoint file. */
    record Chunk(RunGeneration run, int shard, LogPosition position, long offset, byte[] data) implements PeerMessage {
        @Override
        public Priority getPriority() {
            return Priority.BULK;
        }
    }
}
