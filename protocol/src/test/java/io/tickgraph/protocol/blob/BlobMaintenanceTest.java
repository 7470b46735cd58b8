package io.tickgraph.protocol.blob;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlobMaintenanceTest {
    private static final byte[] CONTENT = BlobCluster.generateContent(1, 1_200_000);

    private final BlobCluster cluster = new BlobCluster(1, 3, 7, 1);
    private final BlobRef blob = cluster.workers.getFirst().storeBlob(CONTENT);

    @Test
    void sendsNothingWhileIdle() {
        referenceBlob(cluster.inputGroups);
        long messageCount = cluster.messageCount;
        cluster.runFor(Duration.ofHours(2));
        assertEquals(messageCount, cluster.messageCount);
        assertEquals(4, cluster.countFiles());
    }

    @Test
    void replicatesAfterTheOnlyJobIsCancelledBeforeItsFirstRequest() {
        BlobCatalog catalog = cluster.coordinators.getLast().catalog;
        catalog.replicateBlobs(List.of(blob), true, new BlobClaim(1, 1), _ -> {});
        catalog.cancelReplication(new BlobClaim(1, 1));
        cluster.runFor(Duration.ofSeconds(1));
        assertTrue(cluster.replicateBlobs(List.of(blob)));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 3"})
    void stopsTransfersOnlyOfTheCancelledRun(long cancelledRunId, int expectedCount) {
        var small = new BlobCluster(1, 1, 3, 1);
        small.linkBytesPerSecond = 4_000_000;
        BlobRef snapshot = small.workers.getFirst().storeBlob(BlobCluster.generateContent(2, 4_000_000));
        small.runFor(Duration.ofSeconds(1));
        BlobCatalog catalog = small.coordinators.getFirst().catalog;
        catalog.replicateBlobs(List.of(snapshot), true, new BlobClaim(1, 1), _ -> {});
        small.runFor(Duration.ofMillis(200));

        catalog.cancelReplication(new BlobClaim(cancelledRunId, 1));
        small.workers.forEach(worker -> worker.node.cancelRetains(cancelledRunId));
        small.runFor(Duration.ofSeconds(20));
        assertEquals(expectedCount, small.countHoldingMachines(snapshot));
    }

    @ParameterizedTest
    @CsvSource({"c0 c1, c2", "c0 c2, c1", "c1 c2, c0", "c0 c1 c2, c."})
    void prefersACoordinatorWithoutRunsForTheBackup(String busyNames, String expectedPattern) {
        cluster.busyCoordinatorNames.addAll(List.of(busyNames.split(" ", -1)));
        referenceBlob(cluster.inputGroups);
        assertLinesMatch(
                List.of(expectedPattern),
                cluster.coordinators.stream()
                        .filter(coordinator -> coordinator.disk.holdsDurably(blob))
                        .map(coordinator -> coordinator.identity.name())
                        .toList());
    }

    @Test
    void repairsAfterCrashButNotAfterPause() {
        referenceBlob(cluster.derivedGroups);
        cluster.workers.getFirst().pauseFor(Duration.ofSeconds(30));
        cluster.runFor(Duration.ofMinutes(1));
        assertEquals(3, cluster.countFiles());
        cluster.workers.getFirst().isCrashed = true;
        cluster.runUntil(() -> cluster.countHoldingMachines(blob) == 4, Duration.ofSeconds(45));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesCorruptCopiesThatNobodyReads(boolean isRestarted) throws IOException {
        referenceBlob(cluster.derivedGroups);
        for (int round = 0; round < 2; round++) {
            BlobCluster.Member worker = cluster.findHoldingWorkers(blob).getFirst();
            worker.disk.corruptBlob(blob);
            if (isRestarted) {
                cluster.restartMember(worker, worker.disk);
            }
            cluster.runFor(isRestarted ? Duration.ofSeconds(5) : Duration.ofMinutes(365));
            assertEquals(3, cluster.countHoldingMachines(blob));
            for (BlobCluster.Member holder : cluster.findHoldingWorkers(blob)) {
                assertTrue(new BlobFiles(holder.disk, 0).verifyContent(blob), holder.identity.name());
            }
        }
    }

    @Test
    void repairsAtOnceWhenOneCopyRemains() {
        referenceBlob(cluster.derivedGroups);
        cluster.findHoldingWorkers(blob).subList(0, 2).forEach(worker -> worker.isCrashed = true);
        cluster.runUntil(() -> cluster.countHoldingMachines(blob) == 5, Duration.ofSeconds(2));
    }

    @Test
    void copiesNothingWhileAllWorkersRestart() {
        referenceBlob(cluster.inputGroups);
        List<BlobCluster.Member> holders = restartWorkersExceptHolders();
        for (BlobCluster.Member holder : holders) {
            cluster.runFor(Duration.ofSeconds(2));
            cluster.restartMember(holder, holder.disk);
        }
        cluster.runFor(Duration.ofMinutes(1));

        assertEquals(3, cluster.countHoldingMachines(blob));
    }

    @Test
    void repairsBlobWhoseHoldersDoNotRestart() {
        referenceBlob(cluster.inputGroups);
        restartWorkersExceptHolders();

        cluster.runUntil(() -> cluster.countHoldingMachines(blob) == 6, Duration.ofSeconds(15));
    }

    /** The holders fail first, so that a repair has started when the others fail. Returns the holders. */
    private List<BlobCluster.Member> restartWorkersExceptHolders() {
        List<BlobCluster.Member> holders = cluster.findHoldingWorkers(blob);
        cluster.withheld = message -> message instanceof BlobMessage.Retain;
        holders.forEach(worker -> worker.isCrashed = true);
        cluster.runUntil(() -> !cluster.withheldDeliveries.isEmpty(), Duration.ofSeconds(2));
        cluster.workers.forEach(worker -> worker.isCrashed = true);
        cluster.runFor(Duration.ofSeconds(3));
        cluster.withheld = _ -> false;
        List.copyOf(cluster.workers).stream()
                .filter(worker -> !holders.contains(worker))
                .forEach(worker -> cluster.restartMember(worker, worker.disk));
        return holders;
    }

    @Test
    void repairsOptionalBlobOnlyAfterThePausesOfItsHoldersCouldHaveEnded() {
        BlobRef small = cluster.workers.getFirst().storeBlob(BlobCluster.generateContent(2, 1000));
        assertTrue(cluster.replicateBlobs(List.of(small)));
        cluster.derivedGroups.add(List.of(small));
        cluster.optionalGroups.add(List.of(small));
        cluster.findHoldingWorkers(small).subList(0, 2).forEach(worker -> worker.isCrashed = true);
        cluster.runFor(Duration.ofSeconds(35));
        assertEquals(3, cluster.countHoldingMachines(small));
        cluster.runUntil(() -> cluster.countHoldingMachines(small) == 5, Duration.ofSeconds(10));
    }

    @Test
    void storesEachSnapshotOnFewSetsOfMachinesThatDifferBetweenSnapshots() {
        var large = new BlobCluster(1, 1, 30, 1);
        var allSets = new HashSet<List<BlobCluster.Member>>();
        for (int firstSeed = 0; firstSeed < 360; firstSeed += 120) {
            List<BlobRef> blobs = IntStream.range(firstSeed, firstSeed + 120)
                    .mapToObj(seed -> large.workers.get(seed % 30).storeBlob(BlobCluster.generateContent(seed, 100)))
                    .toList();
            large.runFor(Duration.ofSeconds(1));
            assertTrue(large.<Boolean>awaitResult(callback ->
                    large.coordinators.getFirst().catalog.replicateBlobs(blobs, true, BlobClaim.UNKNOWN, callback)));
            List<List<BlobCluster.Member>> sets =
                    blobs.stream().map(large::findHoldingWorkers).distinct().toList();
            assertEquals(10, sets.size());
            allSets.addAll(sets);
        }
        assertTrue(allSets.size() >= 28, "setCount=" + allSets.size());
    }

    @Test
    void restoresInputAfterLossOfAllThreeWorkers() {
        referenceBlob(cluster.inputGroups);
        cluster.findHoldingWorkers(blob)
                .forEach(worker -> cluster.restartMember(worker, new FaultyDisk(cluster.random)));
        assertEquals(0, cluster.countHoldingMachines(blob));
        cluster.runUntil(() -> cluster.countHoldingMachines(blob) == 3, Duration.ofSeconds(2));
    }

    @Test
    void copiesFromDrainedWorkers() {
        referenceBlob(cluster.derivedGroups);
        cluster.findHoldingWorkers(blob).forEach(worker -> cluster.drainedNames.add(worker.identity.name()));
        BlobCatalog catalog = cluster.coordinators.getLast().catalog;
        assertFalse(catalog.isFullyReplicated(List.of(blob)));
        cluster.runUntil(() -> catalog.isFullyReplicated(List.of(blob)), Duration.ofSeconds(2));
        assertEquals(6, cluster.countHoldingMachines(blob));
    }

    @Test
    void deletesReleasedBlobExceptWhereRequired() {
        referenceBlob(cluster.inputGroups);
        cluster.workers.getFirst().node.requireBlobs("run", Set.of(blob), () -> {});
        cluster.inputGroups.clear();
        cluster.runFor(Duration.ofMinutes(1));
        assertEquals(1, cluster.countFiles());
        cluster.workers.getFirst().node.requireBlobs("run", Set.of(), () -> {});
        cluster.runUntil(() -> cluster.countFiles() == 0, Duration.ofSeconds(2));
    }

    @Test
    void deletesNeverReferencedBlobAfterOneHour() {
        cluster.runFor(Duration.ofMinutes(59));
        assertEquals(1, cluster.countFiles());
        cluster.runUntil(() -> cluster.countFiles() == 0, Duration.ofMinutes(2));
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 0", "1, 2, 3", "2, 1, 3", "-1, 0, 3"})
    void deletesUnreferencedBlobOnceAllOfItsClaimsHaveEnded(long otherRunId, int otherEpoch, int expectedCount) {
        var claim = new BlobClaim(1, 1);
        BlobRef part = cluster.awaitResult(callback -> cluster.workers
                .getFirst()
                .node
                .storeBlob(output -> output.write(1), claim, callback, Assertions::fail));
        for (BlobClaim confirmed : List.of(new BlobClaim(otherRunId, otherEpoch), claim)) {
            assertTrue(cluster.<Boolean>awaitResult(callback ->
                    cluster.coordinators.getFirst().catalog.replicateBlobs(List.of(part), false, confirmed, callback)));
        }
        cluster.runFor(Duration.ofMinutes(10));
        assertEquals(3, cluster.countHoldingMachines(part));
        cluster.endedClaims.add(claim);
        cluster.runFor(Duration.ofSeconds(10));
        assertEquals(expectedCount, cluster.countHoldingMachines(part));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedDeleteIgnoresLaterConfirmation(boolean uploadAgain) {
        referenceBlob(cluster.derivedGroups);
        cluster.withheld = BlobMessage.Delete.class::isInstance;
        cluster.derivedGroups.clear();
        cluster.runFor(Duration.ofMinutes(1));
        assertFalse(cluster.withheldDeliveries.isEmpty());
        if (uploadAgain) {
            cluster.workers.getFirst().storeBlob(CONTENT);
        } else {
            assertTrue(cluster.replicateBlobs(List.of(blob)));
        }
        deliverWithheldMessages();
        cluster.runFor(Duration.ofMinutes(50));
        assertEquals(uploadAgain ? 1 : 3, cluster.countHoldingMachines(blob));
    }

    @Test
    void leaderThatResumesWithStaleStateDeletesNothing() {
        assertTrue(cluster.replicateBlobs(List.of(blob)));
        cluster.runFor(Duration.ofSeconds(2));
        cluster.coordinators.getFirst().pauseFor(Duration.ofHours(2));
        cluster.runFor(Duration.ofSeconds(2));
        cluster.derivedGroups.add(List.of(blob));
        cluster.withheld = BlobMessage.Delete.class::isInstance;
        cluster.runFor(Duration.ofHours(3));
        assertEquals(List.of(), cluster.withheldDeliveries);
    }

    @Test
    void trimsSurplusLateOrUnderDiskPressure() {
        referenceBlob(cluster.derivedGroups);
        cacheOnAllWorkers();
        cluster.runFor(Duration.ofMinutes(20));
        assertEquals(7, cluster.countFiles());
        cluster.workers.getFirst().disk.capacityBytes = 2_000_000;
        cluster.runUntil(() -> cluster.workers.getFirst().disk.getFileCount() == 0, Duration.ofSeconds(15));
        assertEquals(6, cluster.countFiles());
        cluster.runFor(Duration.ofMinutes(80));
        assertEquals(3, cluster.countFiles());
    }

    @Test
    void trimsThatKeepDisjointCopiesLeaveThree() {
        referenceBlob(cluster.derivedGroups);
        cacheOnAllWorkers();
        cluster.leaderCount = 2;
        cluster.withheld = BlobMessage.Delete.class::isInstance;
        for (var constrained : List.of(cluster.workers.subList(0, 4), cluster.workers.subList(3, 7))) {
            cluster.workers.forEach(
                    worker -> worker.disk.capacityBytes = constrained.contains(worker) ? 2_000_000 : 1L << 40);
            cluster.runFor(Duration.ofSeconds(20));
        }
        deliverWithheldMessages();
        cluster.runFor(Duration.ofMillis(100));
        assertEquals(cluster.workers.subList(0, 3), cluster.findHoldingWorkers(blob));
    }

    @Test
    void restartedCoordinatorRebuildsCatalog() {
        referenceBlob(cluster.derivedGroups);
        var restarted = cluster.restartMember(cluster.coordinators.getFirst(), new FaultyDisk(cluster.random));
        cluster.runUntil(() -> restarted.catalog.getHolderNames(blob).size() == 3, Duration.ofSeconds(1));
    }

    private void referenceBlob(List<List<BlobRef>> groups) {
        assertTrue(cluster.replicateBlobs(List.of(blob)));
        groups.add(List.of(blob));
        cluster.runFor(Duration.ofSeconds(5));
    }

    private void cacheOnAllWorkers() {
        cluster.workers.forEach(worker -> worker.node.requireBlobs("run", Set.of(blob), () -> {}));
        cluster.runFor(Duration.ofSeconds(2));
        cluster.workers.forEach(worker -> worker.node.requireBlobs("run", Set.of(), () -> {}));
    }

    private void deliverWithheldMessages() {
        cluster.withheld = _ -> false;
        cluster.withheldDeliveries.forEach(Runnable::run);
    }
}
