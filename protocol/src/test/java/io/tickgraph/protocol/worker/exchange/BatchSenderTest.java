package io.tickgraph.protocol.worker.exchange;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.worker.ScriptedEnvironment;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.execution.LoadedShard;
import io.tickgraph.protocol.worker.execution.LoadedShards;
import io.tickgraph.storage.LogPosition;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Worker 0 of a spilling run sends the outbox of shard 0 to the workers of the other shards. */
class BatchSenderTest {
    private static final int SHARD_COUNT = 5;
    private static final int BATCH_BYTES = 256 << 10;
    private static final long TOTAL_QUEUE_LIMIT_BYTES = 16 << 20;

    private final ScriptedEnvironment environment = new ScriptedEnvironment();
    private final byte[] outboxBytes = new byte[SHARD_COUNT * BATCH_BYTES];

    @Test
    void queuesFramesThatDoNotRetainTheOutbox() {
        PeerMessage.Batches frame = routeOutbox().getFirst().batches();
        byte[] expectedBytes = frame.data().toArray().clone();

        Arrays.fill(outboxBytes, (byte) 1);

        assertArrayEquals(expectedBytes, frame.data().toArray());
    }

    @Test
    void dividesQueueLimitAmongPeers() {
        environment.queuedBytes = TOTAL_QUEUE_LIMIT_BYTES / (SHARD_COUNT - 1);
        assertEquals(SHARD_COUNT - 1, routeOutbox().size());

        environment.queuedBytes++;
        assertEquals(0, routeOutbox().size());
    }

    @SuppressWarnings("NullAway") // The sender needs only the generation of its run.
    private List<PeerMessage.RoutedFrame> routeOutbox() {
        int[] offsets = IntStream.rangeClosed(0, SHARD_COUNT)
                .map(shard -> shard * BATCH_BYTES)
                .toArray();
        LoadedShard primary = LoadedShards.createWithOutbox(BatchSet.createFromDenseOffsets(outboxBytes, offsets));
        var sender = new BatchSender(
                environment,
                new RunDescription(new PeerMessage.RunGeneration(1, 0), null, null, List.of(), 0),
                createCoordinatorView(),
                peerCount -> TOTAL_QUEUE_LIMIT_BYTES / peerCount,
                () -> true,
                _ -> primary,
                (_, _) -> {});
        return sender.routeOutboxes(0, BitSet.valueOf(new long[] {1}));
    }

    private static CoordinatorView createCoordinatorView() {
        List<NodeIdentity> workers = IntStream.range(0, SHARD_COUNT)
                .mapToObj(index -> "worker-" + index)
                .map(name -> new NodeIdentity(name, name, name, 1))
                .toList();
        List<Order.ShardPlacement> shards = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> new Order.ShardPlacement(
                        List.of(new Order.Member(shard, Role.PRIMARY)),
                        0,
                        LogPosition.INITIAL,
                        false,
                        Optional.empty()))
                .toList();
        var placement = new LocalPlacement(new Order.Placement(new RunEpoch(1, 1), 1, 1, -1, workers, shards), 0);
        return (CoordinatorView) Proxy.newProxyInstance(
                CoordinatorView.class.getClassLoader(), new Class<?>[] {CoordinatorView.class}, (_, _, _) -> placement);
    }
}
