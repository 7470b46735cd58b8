package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.transfer.TransferPriority;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.storage.BlobRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobTransferTest {
    private static final byte[] CONTENT = BlobCluster.generateContent(1, 3_000_000);

    private final BlobCluster cluster = new BlobCluster(1, 2, 6, 1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 262_143, 262_144, 262_145, 5_000_000})
    void fetchesRequiredBlob(int sizeBytes) {
        byte[] content = BlobCluster.generateContent(2, sizeBytes);
        BlobRef blob = cluster.workers.getFirst().storeBlob(content);
        assertArrayEquals(content, fetchBlob(cluster.workers.getLast(), blob, Duration.ofSeconds(1)));
    }

    @Test
    void switchesSourceWhenItPausesDuringTransfer() {
        var sources = cluster.workers.subList(0, 2);
        BlobRef blob = sources.getFirst().storeBlob(CONTENT);
        sources.getLast().storeBlob(CONTENT);
        cluster.runFor(Duration.ofSeconds(1));
        var reader = cluster.workers.getLast();
        reader.node.requireBlobs("run", Set.of(blob), () -> {});
        Predicate<BlobCluster.Member> serving = source -> source.sentBytes > 100_000;
        cluster.runUntil(() -> sources.stream().anyMatch(serving), Duration.ofSeconds(1));
        sources.stream().filter(serving).forEach(source -> source.pauseFor(Duration.ofSeconds(30)));
        assertArrayEquals(CONTENT, fetchBlob(reader, blob, Duration.ofMillis(600)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void readsFromPreferredSourceWhileItAnswers(int preferredIndex) {
        var preferred = cluster.workers.get(preferredIndex);
        var other = cluster.workers.get(1 - preferredIndex);
        BlobRef blob = preferred.storeBlob(CONTENT);
        other.storeBlob(CONTENT);
        cluster.runFor(Duration.ofSeconds(1));
        var reader = cluster.workers.getLast();
        reader.node.requireBlobs("run", Set.of(blob), () -> {});
        reader.node.preferSources(blob, List.of(preferred.identity.address()));

        cluster.runUntil(() -> preferred.sentBytes + other.sentBytes > 200_000, Duration.ofSeconds(1));
        assertTrue(other.sentBytes < 100_000, "sentBytes=" + other.sentBytes);

        preferred.pauseFor(Duration.ofSeconds(30));
        assertArrayEquals(CONTENT, fetchBlob(reader, blob, Duration.ofMillis(600)));
    }

    @Test
    void removesCorruptSourceAndNeverStoresItsContent() {
        var source = cluster.workers.getFirst();
        var reader = cluster.workers.getLast();
        BlobRef blob = source.storeBlob(CONTENT);
        source.disk.corruptBlob(blob);
        reader.node.requireBlobs("run", Set.of(blob), () -> {});
        cluster.runFor(Duration.ofSeconds(2));
        assertEquals(List.of(), cluster.findHoldingWorkers(blob));
        cluster.workers.get(1).storeBlob(CONTENT);
        assertArrayEquals(CONTENT, fetchBlob(reader, blob, Duration.ofSeconds(2)));
    }

    @Test
    void refetchesRequiredCopyThatFailsVerification() {
        BlobRef blob = cluster.workers.getFirst().storeBlob(CONTENT);
        var reader = cluster.workers.getLast();
        fetchBlob(reader, blob, Duration.ofSeconds(1));
        reader.disk.corruptBlob(blob);
        reader.node.invalidateVerification(blob);
        assertTrue(reader.readBlob(blob).isEmpty());
        assertArrayEquals(CONTENT, fetchBlob(reader, blob, Duration.ofSeconds(1)));
    }

    @Test
    void keepsOnlyCopyAfterTransientReadError() {
        var holder = cluster.workers.getFirst();
        BlobRef blob = holder.storeBlob(CONTENT);
        holder.disk.failureProbability = 1;
        assertTrue(holder.readBlob(blob).isEmpty());
        cluster.runFor(Duration.ofSeconds(20));
        assertFalse(holder.node.containsBlob(blob));
        holder.disk.failureProbability = 0;
        assertArrayEquals(CONTENT, fetchBlob(holder, blob, Duration.ofSeconds(30)));
    }

    @Test
    void keepsOnlyCopyThatIsUnreadableForLong() {
        var holder = cluster.workers.getFirst();
        BlobRef blob = holder.storeBlob(CONTENT);
        holder.disk.failureProbability = 1;
        assertTrue(holder.readBlob(blob).isEmpty());
        cluster.runFor(Duration.ofMinutes(20));
        holder.disk.failureProbability = 0;
        assertArrayEquals(CONTENT, fetchBlob(holder, blob, Duration.ofSeconds(40)));
    }

    @Test
    void deletesUnreadableFileOnlyAfterItsLastReference() {
        var holder = cluster.workers.getFirst();
        BlobRef blob = holder.storeBlob(CONTENT);
        holder.disk.failureProbability = 1;
        assertTrue(holder.readBlob(blob).isEmpty());
        cluster.derivedGroups.add(List.of(blob));
        cluster.runFor(Duration.ofMinutes(62));
        assertTrue(holder.disk.holdsDurably(blob));

        cluster.derivedGroups.clear();
        cluster.runUntil(() -> !holder.disk.holdsDurably(blob), Duration.ofMinutes(1));
    }

    @ParameterizedTest
    @ValueSource(longs = {250_000, 1_250_000, 12_500_000})
    void repeatsFewChunksOnSlowLink(long linkBytesPerSecond) {
        cluster.linkBytesPerSecond = linkBytesPerSecond;
        var coordinator = cluster.coordinators.getFirst();
        List<BlobRef> blobs = IntStream.range(0, 12)
                .mapToObj(seed -> coordinator.storeBlob(BlobCluster.generateContent(seed, CONTENT.length)))
                .toList();
        List<Boolean> results = new ArrayList<>();
        cluster.coordinators.getLast().catalog.replicateBlobs(blobs, results::add);
        Duration linkLimit =
                Duration.ofSeconds((long) blobs.size() * CONTENT.length).dividedBy(linkBytesPerSecond);
        cluster.runUntil(
                () -> !results.isEmpty(),
                Collections.min(
                        List.of(Duration.ofMinutes(3), linkLimit.multipliedBy(3).dividedBy(2))));
        assertEquals(List.of(true), results);
        long sentBytes = coordinator.sentBytes
                + cluster.workers.stream().mapToLong(worker -> worker.sentBytes).sum();
        assertTrue(sentBytes < 4L * blobs.size() * CONTENT.length, "sentBytes=" + sentBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chargesOnlyPacedCopiesToCheckpointBudget(boolean isPaced) {
        var coordinator = cluster.coordinators.getFirst();
        var budget = new TransferScheduler(CONTENT.length / 2, coordinator::getNanos);
        cluster.workers.forEach(worker -> worker.node.setTransferScheduler(budget));
        BlobRef blob = coordinator.storeBlob(CONTENT);
        List<Boolean> results = new ArrayList<>();
        long startNanos = coordinator.getNanos();

        coordinator.catalog.replicateBlobs(List.of(blob), isPaced, BlobClaim.UNKNOWN, results::add);
        cluster.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(30));

        assertEquals(List.of(true), results);
        assertEquals(isPaced ? 3L * CONTENT.length : 0, budget.getWrittenBytes());
        assertEquals(
                isPaced,
                coordinator.getNanos() - startNanos > Duration.ofSeconds(5).toNanos());
    }

    @Test
    void delaysEachChunkOfPacedFetch() {
        var reader = cluster.workers.getLast();
        var budget = new TransferScheduler(1L << 30, reader::getNanos);
        reader.node.setTransferScheduler(budget);
        BlobRef blob = cluster.workers.getFirst().storeBlob(CONTENT);

        reader.node.requireBlobs("run", Set.of(blob), () -> {});
        Duration expected = Duration.ofMillis(400L * CONTENT.length / BlobMessage.Chunk.SIZE_BYTES);
        reader.node.paceFetch(blob, () -> new TransferPriority.Repair(CONTENT.length, expected.toNanos()));
        cluster.runFor(expected.multipliedBy(9).dividedBy(10));

        assertFalse(reader.node.containsBlob(blob));
        assertArrayEquals(
                CONTENT, fetchBlob(reader, blob, expected.multipliedBy(3).dividedBy(10)));
        assertEquals(CONTENT.length, budget.getWrittenBytes());
    }

    @Test
    void replicationFailsWithoutHolder() {
        assertFalse(cluster.replicateBlobs(List.of(new BlobRef("0".repeat(64), 5))));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void replicationSucceedsOnlyIfThreeMachinesHaveSpace(int fullCount) {
        cluster.workers.subList(0, fullCount).forEach(worker -> worker.disk.capacityBytes = 1000);
        BlobRef blob = cluster.coordinators.getFirst().storeBlob(CONTENT);
        assertEquals(fullCount == 3, cluster.replicateBlobs(List.of(blob)));
        assertEquals(6 - fullCount, cluster.countHoldingMachines(blob));
    }

    @Test
    void usesOneWorkerOfEachMachineInSmallCluster() {
        var small = new BlobCluster(1, 1, 2, 3);
        BlobRef blob = small.coordinators.getFirst().storeBlob(CONTENT);
        assertTrue(small.replicateBlobs(List.of(blob)));
        assertEquals(2, small.countHoldingMachines(blob));
        assertEquals(
                3, small.coordinators.getFirst().catalog.getHolderNames(blob).size());
    }

    @Test
    void replicationWaitsForNeitherPausedNorSlowWorker() {
        List<BlobRef> blobs = IntStream.range(0, 12)
                .mapToObj(seed -> cluster.coordinators.getFirst().storeBlob(BlobCluster.generateContent(seed, 1 << 20)))
                .toList();
        cluster.workers.getFirst().pauseFor(Duration.ofSeconds(30));
        cluster.workers.getLast().maxTaskNanos = SECONDS.toNanos(3);
        long startNanos = cluster.nowNanos;
        assertTrue(cluster.replicateBlobs(blobs));
        assertTrue(cluster.nowNanos - startNanos < SECONDS.toNanos(6));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spreadsAndScattersListOverBoundedPool(boolean hinted) {
        var large = new BlobCluster(3, 4, 50, 2);
        List<BlobRef> blobs = new ArrayList<>();
        for (int index = 0; index < 256; index++) {
            var coordinator = large.coordinators.get(index % 4);
            blobs.add(coordinator.storeBlob(BlobCluster.generateContent(index, 1000)));
            if (hinted) {
                coordinator.catalog.startReplication(blobs.getLast(), "graph", index, 256);
            }
        }
        assertTrue(large.replicateBlobs(blobs));
        var used = large.workers.stream()
                .filter(worker -> worker.disk.getFileCount() > 0)
                .toList();
        assertEquals(
                32,
                used.stream()
                        .map(worker -> worker.identity.machine())
                        .distinct()
                        .count());
        for (var worker : used) {
            assertEquals(24, worker.disk.getFileCount());
            long partnerCount = blobs.stream()
                    .filter(worker.disk::holdsDurably)
                    .flatMap(blob -> large.findHoldingWorkers(blob).stream())
                    .distinct()
                    .count();
            assertTrue(partnerCount > 24, "partnerCount=" + partnerCount);
        }
    }

    private byte[] fetchBlob(BlobCluster.Member reader, BlobRef blob, Duration timeout) {
        var stored = new AtomicBoolean();
        reader.node.requireBlobs("run", Set.of(blob), () -> stored.set(true));
        cluster.runUntil(stored::get, timeout);
        return reader.readBlob(blob).orElseThrow();
    }
}
