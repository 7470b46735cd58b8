package io.tickgraph.protocol.run;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.ExecutorLimits;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.ShardSet;
import java.util.List;
import java.util.Optional;

/** The reports of workers in epoch 1 of run 1, in whose history the hash of each position follows from its tick. */
public final class TestReports {
    public static final RunEpoch EPOCH = new RunEpoch(1, 1);

    private TestReports() {}

    public static NodeIdentity createIdentity(String name) {
        return new NodeIdentity(name, name, name, 1);
    }

    public static LogPosition getPosition(int tick) {
        return tick < 0 ? LogPosition.INITIAL : new LogPosition(tick, 100L + tick);
    }

    /** Returns the report of a shard that contributes 1, consumes no signal and stays awake. */
    public static Report.ShardReport createShardReport(int shard, int tick) {
        return createShardReport(shard, new Frontier.Shard(getPosition(tick), 0, tick + 1, ShardSet.EMPTY), 0);
    }

    /** Assumes that two shards have each contributed 1 in every earlier tick. */
    public static Report.ShardReport createShardReport(int shard, Frontier.Shard result, long sentCount) {
        return createShardReport(
                shard, result, sentCount, new long[] {2L * result.position().tick()});
    }

    public static Report.ShardReport createShardReport(
            int shard, Frontier.Shard result, long sentCount, long[] globals) {
        return new Report.ShardReport(
                shard,
                getPosition(result.position().tick() - 1).hash(),
                Report.ShardReport.hashGlobals(globals),
                result,
                new long[] {1},
                new Report.Flow(sentCount, 0),
                new Report.Flow(0, 0),
                0,
                0,
                0,
                1,
                0,
                0);
    }

    public static Report.TickReport createTickReport(String workerName, Report.ShardReport... shards) {
        return new Report.TickReport(
                new Report.Sender(EPOCH, workerName, 1),
                shards[0].result().position().tick(),
                List.of(shards),
                0,
                0,
                0);
    }

    /** Returns a replica of shard 0 without a checkpoint. */
    public static Report.ReplicaStatus createReplica(int tick, boolean hasExecutor) {
        Optional<Report.ExecutorStatus> executor =
                Optional.of(new Report.ExecutorStatus(-1, tick)).filter(_ -> hasExecutor);
        return new Report.ReplicaStatus(0, getPosition(tick), tick, -1, true, executor, false, -1, tick, false, 0);
    }

    public static Report.Status createStatus(
            String workerName,
            long pollId,
            int placementVersion,
            List<Report.ReplicaStatus> replicas,
            long logBacklogNanos,
            List<String> unreachableAddresses) {
        return new Report.Status(
                new Report.Sender(EPOCH, workerName, 1),
                pollId,
                placementVersion,
                replicas,
                logBacklogNanos,
                "",
                unreachableAddresses,
                Optional.empty(),
                Long.MAX_VALUE,
                "",
                ExecutorLimits.UNLIMITED);
    }
}
