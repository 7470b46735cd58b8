package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisCommitLogTest {
    @TempDir
    Path directory;

    @Test
    void everyCoordinatorProposesAndReads() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.start("observer");
            for (String name : List.of("A", "B", "C", "D", "observer")) {
                cluster.commitValues(name, 3);
                cluster.assertAllValuesPresent("A", "B", "C", "D", "observer");
            }
        }
    }

    @Test
    void listenersRunOnCoordinatorsThatSendNoRequest() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.start("observer");
            var observedSizes = new ConcurrentHashMap<String, Integer>();
            for (String name : List.of("B", "observer")) {
                RatisCommitLog<List<Long>, Long> log = cluster.getLog(name);
                log.setListener(
                        () -> observedSizes.put(name, log.getLocalState().size()));
            }
            cluster.commitValues("A", 10);
            TestCluster.waitUntil("the listeners ran", () -> observedSizes.equals(Map.of("B", 10, "observer", 10)));
        }
    }

    @Test
    void isolatedLeaderAnswersNoRead() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.start("observer");
            String leader = cluster.waitForLeader();
            cluster.commitValues(leader, 3);
            cluster.assertAllValuesPresent(leader);
            cluster.isolatedNames.add(leader);
            // The leader has not stepped down yet, and a read has already confirmed its commit index once.
            assertEquals(Optional.empty(), cluster.read(leader));
            cluster.commitValues("observer", 3);
            cluster.isolatedNames.remove(leader);
            cluster.assertAllValuesPresent(leader);
        }
    }

    @Test
    void snapshotsBoundTheLogAndRestoreALaggingVoter() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 4)) {
            cluster.commitValues("A", 3);
            cluster.isolatedNames.add("D");
            cluster.commitValues("A", 10 * TestCluster.SNAPSHOT_INTERVAL_ENTRIES);
            cluster.stop("A");
            assertTrue(cluster.findFiles("A", "log_").size() <= 8);
            assertEquals(2, cluster.findFiles("A", "snapshot.").size());
            cluster.isolatedNames.remove("D");
            cluster.commitValues("D", 3);
            cluster.assertAllValuesPresent("B", "C", "D");
        }
    }

    @Test
    void fewLargeEntriesTriggerASnapshot() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 2)) {
            for (int index = 0; index < 4; index++) {
                TestCluster.waitUntil(
                        "the command is committed",
                        () -> cluster.propose("A", ValueListMachine.MAX_SIZE_VALUE)
                                .isPresent());
            }
            TestCluster.waitUntil(
                    "B has a snapshot",
                    () -> !cluster.findFiles("B", "snapshot.").isEmpty());
        }
    }

    @Test
    void entriesThatOutgrowTheStateTriggerAnEarlySnapshot() throws Exception {
        try (var cluster = new TestCluster(directory, 2)) {
            cluster.snapshotIntervalEntries = RaftSettings.DEFAULT_SNAPSHOT_INTERVAL_ENTRIES;
            cluster.start("A", "B");
            assertTrue(cluster.bootstrap());
            cluster.commitValues("A", 300);
            TestCluster.waitUntil(
                    "B has a snapshot",
                    () -> !cluster.findFiles("B", "snapshot.").isEmpty());

            cluster.stop("A", "B");
            cluster.start("A", "B");
            cluster.assertAllValuesPresent("A", "B");
        }
    }

    @Test
    void commandSizeIsLimited() throws Exception {
        try (var cluster = TestCluster.createRunning(directory, 2)) {
            assertEquals(Optional.empty(), cluster.propose("A", ValueListMachine.OVERSIZED_VALUE));
            TestCluster.waitUntil(
                    "the command is committed",
                    () -> cluster.propose("A", ValueListMachine.MAX_SIZE_VALUE).isPresent());
            cluster.stop("A", "B");
            cluster.start("A", "B");
            TestCluster.waitUntil("B reads", () -> cluster.read("B").isPresent());
            assertEquals(
                    List.of(ValueListMachine.MAX_SIZE_VALUE),
                    cluster.getLog("B").getLocalState());
        }
    }
}
