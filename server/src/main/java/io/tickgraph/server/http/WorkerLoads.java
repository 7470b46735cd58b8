package io.tickgraph.server.http;

import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunRecord;
import java.util.HashMap;
import java.util.Map;

/** Counts the shards of live runs on each worker. */
final class WorkerLoads {
    private final Map<String, Integer> shardCounts = new HashMap<>();
    private final Map<String, Integer> replicaCounts = new HashMap<>();

    WorkerLoads(ClusterState state) {
        for (RunRecord run : state.getLiveRuns()) {
            for (Activity.ShardLayout layout : run.activity().shards()) {
                shardCounts.merge(layout.worker(), 1, Integer::sum);
                layout.replicas().forEach(name -> replicaCounts.merge(name, 1, Integer::sum));
            }
        }
    }

    int getShardCount(String workerName) {
        return shardCounts.getOrDefault(workerName, 0);
    }

    int getReplicaCount(String workerName) {
        return replicaCounts.getOrDefault(workerName, 0);
    }
}
