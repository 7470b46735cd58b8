package io.tickgraph.protocol.worker.exchange;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.worker.heap.Outbox;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Reads spilled outboxes back and sends their frames, no faster than the send queues drain. */
final class SpilledOutboxSender {
    private static final long MAX_READ_BYTES = 4L << 20;
    private static final long RETRY_DELAY_NANOS = 5 * MILLISECOND_NANOS;

    private final Environment environment;
    private final LongSupplier queueLimitBytes;
    private final FrameSink sink;
    private final Map<Key, Transfer> transfers = new LinkedHashMap<>();
    private List<Transfer> readingTransfers = List.of();
    private boolean isActive;

    interface FrameSink {
        void sendFrame(String address, int tick, BatchSelection selection);
    }

    private record Key(int tick, int shard) {}

    private record Transfer(int tick, BatchSelection.Source source, Map<String, BitSet> destinationsByAddress) {}

    SpilledOutboxSender(Environment environment, LongSupplier queueLimitBytes, FrameSink sink) {
        this.queueLimitBytes = queueLimitBytes;
        this.environment = environment;
        this.sink = sink;
    }

    /** A repeated request for an outbox that is still queued causes no second read. */
    void addTransfer(String address, int tick, BatchSelection.Source source, int[] destinations) {
        BitSet pending = transfers
                .computeIfAbsent(new Key(tick, source.shard()), _ -> new Transfer(tick, source, new TreeMap<>()))
                .destinationsByAddress()
                .computeIfAbsent(address, _ -> new BitSet());
        Arrays.stream(destinations).forEach(pending::set);
        if (!isActive) {
            isActive = true;
            environment.schedule(0, this::readNextOutboxes);
        }
    }

    /** Forgets the transfers of earlier ticks, and those to a worker that has no primary left. */
    void dropObsoleteTransfers(int committedTick, Set<String> primaryAddresses) {
        transfers.values().removeIf(transfer -> {
            transfer.destinationsByAddress().keySet().retainAll(primaryAddresses);
            return transfer.tick() < committedTick
                    || transfer.destinationsByAddress().isEmpty();
        });
    }

    void visitBuffers(Consumer<SpillableBytes> visitor) {
        Stream.concat(readingTransfers.stream(), transfers.values().stream())
                .forEach(transfer -> visitor.accept(transfer.source().outbox().data()));
    }

    private void readNextOutboxes() {
        var group = new ArrayList<Transfer>();
        long sizeBytes = 0;
        for (Iterator<Transfer> iterator = transfers.values().iterator();
                iterator.hasNext() && sizeBytes < MAX_READ_BYTES; ) {
            Transfer transfer = iterator.next();
            if (transfer.destinationsByAddress().keySet().stream()
                    .allMatch(address -> environment.getQueuedBytes(address) < queueLimitBytes.getAsLong())) {
                iterator.remove();
                group.add(transfer);
                sizeBytes += transfer.source().outbox().data().getSizeBytes();
            }
        }
        readingTransfers = group;
        isActive = !group.isEmpty() || !transfers.isEmpty();
        if (!group.isEmpty()) {
            environment.submit(
                    Environment.Lane.DISK,
                    () -> group.stream()
                            .map(transfer ->
                                    new Outbox(transfer.source().outbox().readBatches()))
                            .toList(),
                    outboxes -> {
                        for (int index = 0; index < group.size(); index++) {
                            sendFrames(group.get(index), outboxes.get(index));
                        }
                        readNextOutboxes();
                    },
                    // The recipients fetch the batches again, and an executor with an unreadable outbox is rebuilt.
                    _ -> readNextOutboxes());
        } else if (isActive) {
            environment.schedule(RETRY_DELAY_NANOS, this::readNextOutboxes);
        }
    }

    private void sendFrames(Transfer transfer, Outbox outbox) {
        List<BatchSelection.Source> sources =
                List.of(new BatchSelection.Source(transfer.source().shard(), outbox));
        transfer.destinationsByAddress()
                .forEach((address, destinations) -> sink.sendFrame(
                        address,
                        transfer.tick(),
                        BatchSelection.selectBatches(
                                sources, destinations.stream().toArray())));
    }
}
