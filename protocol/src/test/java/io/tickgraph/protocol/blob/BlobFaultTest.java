package io.tickgraph.protocol.blob;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.storage.BlobRef;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Stores, references and releases blobs under random faults. {@code -DblobSeedCount=N} runs more seeds. */
class BlobFaultTest {
    private static final int CONTENT_COUNT = 6;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("blobSeedCount", 25));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsReferencedBlobsAndCollectsTheOthers(long seed) {
        BlobCluster cluster = runWorkload(seed);
        cluster.messageFaultProbability = 0;
        for (var member : getMembers(cluster)) {
            member.disk.failureProbability = 0;
            member.disk.capacityBytes = 1L << 40;
            member.node.requireBlobs("run", Set.of(), () -> {});
        }
        cluster.runFor(Duration.ofMinutes(10));
        for (List<BlobRef> group : cluster.inputGroups) {
            BlobRef blob = group.getFirst();
            assertTrue(cluster.countHoldingMachines(blob) >= 3, "seed=" + seed);
            var holders = getMembers(cluster).stream()
                    .filter(member -> member.node.containsBlob(blob))
                    .toList();
            holders.forEach(holder -> assertTrue(holder.readBlob(blob).isPresent(), "seed=" + seed));
            for (var coordinator : cluster.coordinators) {
                assertEquals(
                        holders.stream().map(holder -> holder.identity.name()).toList(),
                        coordinator.catalog.getHolderNames(blob),
                        "seed=" + seed);
            }
        }
        cluster.inputGroups.clear();
        cluster.runFor(Duration.ofMinutes(62));
        assertEquals(0, cluster.countFiles(), "seed=" + seed);
    }

    @Test
    void sendsSameMessagesForSameSeed() {
        assertEquals(runWorkload(99).traceHash, runWorkload(99).traceHash);
    }

    private static BlobCluster runWorkload(long seed) {
        var cluster = new BlobCluster(seed, 3, 6, 2);
        cluster.messageFaultProbability = 0.05;
        cluster.leaderCount = 2;
        var confirmationCount = new AtomicInteger();
        for (int step = 0; step < 150; step++) {
            var members = getMembers(cluster);
            var member = members.get(cluster.random.nextInt(members.size()));
            if (cluster.random.nextInt(3) == 0) {
                uploadBlob(cluster, member, confirmationCount);
            } else {
                injectEvent(cluster, member);
            }
            cluster.runFor(Duration.ofMillis(cluster.random.nextInt(cluster.random.nextBoolean() ? 30 : 6000)));
            for (List<BlobRef> group : cluster.inputGroups) {
                assertTrue(cluster.countHoldingMachines(group.getFirst()) >= 2, "seed=" + seed + ", step=" + step);
            }
        }
        assertTrue(confirmationCount.get() > 5, "seed=" + seed);
        return cluster;
    }

    private static void uploadBlob(BlobCluster cluster, BlobCluster.Member member, AtomicInteger confirmationCount) {
        int contentIndex = cluster.random.nextInt(CONTENT_COUNT);
        byte[] content = BlobCluster.generateContent(contentIndex, contentIndex * 230_000);
        var coordinator = cluster.coordinators.get(cluster.random.nextInt(3));
        member.node.storeBlob(
                output -> output.write(content),
                blob -> coordinator.schedule(
                        0,
                        () -> coordinator.catalog.replicateBlobs(List.of(blob), confirmed -> {
                            // A disk may have been replaced between its worker's confirmation and this callback.
                            if (confirmed && cluster.countHoldingMachines(blob) >= 3) {
                                confirmationCount.incrementAndGet();
                                cluster.inputGroups.remove(List.of(blob));
                                cluster.inputGroups.add(List.of(blob));
                            }
                        })),
                _ -> {});
    }

    private static void injectEvent(BlobCluster cluster, BlobCluster.Member member) {
        Random random = cluster.random;
        switch (random.nextInt(7)) {
            case 0 -> member.pauseFor(Duration.ofSeconds(random.nextInt(31)));
            case 1 ->
                cluster.restartMember(member, random.nextBoolean() ? member.disk : member.disk.copyDurableState());
            case 2 -> member.disk.failureProbability = random.nextBoolean() ? 0.05 : 0;
            case 3 -> member.disk.capacityBytes = random.nextBoolean() ? 1_500_000 : 1L << 40;
            case 4 -> cluster.inputGroups.removeIf(_ -> random.nextInt(3) == 0);
            case 5 ->
                member.node.requireBlobs(
                        "run",
                        cluster.inputGroups.stream()
                                .filter(_ -> random.nextBoolean())
                                .map(List::getFirst)
                                .collect(Collectors.toSet()),
                        () -> {});
            default -> {
                if (cluster.inputGroups.stream()
                        .allMatch(group -> cluster.countHoldingMachines(group.getFirst()) >= 3)) {
                    cluster.restartMember(member, new FaultyDisk(random));
                }
            }
        }
    }

    private static List<BlobCluster.Member> getMembers(BlobCluster cluster) {
        return Stream.concat(cluster.coordinators.stream(), cluster.workers.stream())
                .toList();
    }
}
