package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.EventStatus;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.ShardStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** A run on a {@link TestCluster}, whose history {@code tickgraph check} records. */
record TestRun(TestCluster cluster, long id, Workload workload, Cli.Invocation checker, Path historyFile) {
    private static final int DEFAULT_COMMIT_COUNT = 5;

    RunStatus getStatus() throws IOException {
        return cluster.getClient().getRun(id);
    }

    /** Fails at once if the run has failed, so that a test does not wait for its timeout. */
    int getCommittedTick() throws IOException {
        RunStatus status = getStatus();
        assertNotEquals(RunState.FAILED, status.state(), status.reason());
        return status.committedTick();
    }

    List<ShardStatus> getShards() throws IOException {
        return cluster.getClient().getShards(id);
    }

    List<EventStatus> getEvents(String type) throws IOException {
        return cluster.getClient().getEvents(id).stream()
                .filter(event -> event.type().equals(type))
                .toList();
    }

    Path getReplicaDirectory(String worker) {
        return cluster.getDataDirectory(worker).resolve("store/runs/" + id);
    }

    RunStatus waitForState(RunState expected) throws Exception {
        RunStatus status = Polling.waitUntil(
                "state " + expected,
                this::getStatus,
                run -> run.state() == expected || run.state().isTerminal());
        assertEquals(expected, status.state(), status::toString);
        return status;
    }

    RunStatus waitForPause(String expectedReason) throws Exception {
        return Polling.waitUntil(
                "a pause with reason '" + expectedReason + "'",
                this::getStatus,
                run -> run.state() == RunState.PAUSED && run.reason().contains(expectedReason));
    }

    EventStatus waitForEvent(String type, String expectedDetail) throws Exception {
        return Polling.waitUntil(
                        "an event of type " + type + " with detail '" + expectedDetail + "'",
                        () -> getEvents(type).stream()
                                .filter(event -> event.detail().contains(expectedDetail))
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    int waitForTick(int tick) throws Exception {
        return Polling.waitUntil("tick " + tick, this::getCommittedTick, committedTick -> committedTick >= tick);
    }

    /** Waits for more commits than can have been in flight at the time of the call, and returns the committed tick. */
    int waitForProgress() throws Exception {
        return waitForCommits(DEFAULT_COMMIT_COUNT);
    }

    int waitForCommits(int commitCount) throws Exception {
        int tick = getCommittedTick();
        for (int count = 0; count < commitCount; count++) {
            tick = waitForTick(tick + 1);
        }
        return tick;
    }

    List<Integer> listSnapshotTicks() throws IOException {
        return Pattern.compile("runId=" + id + " stored the snapshot of tick=(\\d+)")
                .matcher(cluster.readLog("coordinator-1"))
                .results()
                .map(match -> Integer.parseInt(match.group(1)))
                .toList();
    }

    /**
     * Waits for the next automatic snapshot, and then for the commit of a later tick. A caller that kills the workers at once
     * thus leaves no snapshot of the committed tick, from which the run could continue without any replica.
     */
    void waitForCommitAfterSnapshot() throws Exception {
        int snapshotCount = listSnapshotTicks().size();
        int snapshotTick = Polling.waitUntil(
                        "a snapshot", this::listSnapshotTicks, ticks -> ticks.size() > snapshotCount)
                .getLast();
        Polling.waitUntil("a commit after tick " + snapshotTick, () -> getCommittedTick() > snapshotTick);
    }

    /** Waits until every worker has deleted the log segments that it holds now. */
    void waitForLogTruncation() throws Exception {
        List<Path> segments = new ArrayList<>();
        for (String worker : cluster.listWorkers()) {
            segments.addAll(Directories.listFiles(getReplicaDirectory(worker), "log-"));
        }
        assertFalse(segments.isEmpty());
        for (Path segment : segments) {
            Polling.waitUntil("the deletion of " + segment, () -> !Files.exists(segment));
        }
    }

    /** Returns the listed primary of shard 0. There is none while all of the shard's members miss their timeouts. */
    String waitForFirstPrimary() throws Exception {
        return Polling.waitUntil(
                "a primary of shard 0", () -> getShards().getFirst().worker(), name -> !name.isEmpty());
    }

    void waitForShardOn(String worker) throws Exception {
        Polling.waitUntil(
                "a shard on " + worker,
                this::getShards,
                shards -> shards.stream().anyMatch(shard -> shard.worker().equals(worker)));
    }

    List<ShardStatus> waitForShards(String description, Predicate<ShardStatus> condition) throws Exception {
        return Polling.waitUntil(
                description, this::getShards, shards -> shards.stream().allMatch(condition));
    }

    /** Waits until every shard has three replicas on running workers, and a checkpoint after the present tick. */
    List<ShardStatus> waitForNewCheckpoints() throws Exception {
        int tick = getCommittedTick();
        return waitForShards(
                "three replicas and checkpoints after tick " + tick,
                shard -> shard.checkpointTick() > tick
                        && shard.replicas().stream().filter(cluster::isRunning).count() >= 3);
    }
}
