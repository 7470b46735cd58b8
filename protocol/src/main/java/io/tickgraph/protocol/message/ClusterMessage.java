package io.tickgraph.protocol.message;

import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import java.util.List;

/** Heartbeats, by which coordinators learn which processes are alive. */
public sealed interface ClusterMessage extends Message {
    /**
     * From a worker to every coordinator.
     *
     * @param witness how much of the commit log the worker has seen
     * @param intervalNanos the time until its next heartbeat
     */
    record WorkerHeartbeat(NodeIdentity worker, WorkerCapacity capacity, LogWitness witness, long intervalNanos)
            implements ClusterMessage {}

    /**
     * The leader's answer to a worker that holds data of a run or should change its heartbeat interval.
     *
     * @param obsoleteRunIds the worker's runs that are retired or deleted
     * @param suspendedRunIds those that are pre-empted
     * @param activeRunIds those that are active, in their order of precedence; after the sentinel 0 if runs share the machine
     * @param busyWorkerCount the workers of the machine that hold runs and so share its checkpoint budget
     */
    record HeartbeatReply(
            LogWitness witness,
            List<Long> obsoleteRunIds,
            List<Long> suspendedRunIds,
            List<Long> activeRunIds,
            int busyWorkerCount,
            long intervalNanos)
            implements ClusterMessage {}

    /** The leader's answer to {@code worker} if the live worker {@code owner} has its name. */
    record NameConflict(NodeIdentity worker, NodeIdentity owner) implements ClusterMessage {}

    /**
     * From a coordinator to every other.
     *
     * @param stolenPercent the part of its demand for CPU time that its machine's host has withheld
     */
    record CoordinatorHeartbeat(NodeIdentity coordinator, LogWitness witness, int liveWorkerCount, int stolenPercent)
            implements ClusterMessage {}
}
