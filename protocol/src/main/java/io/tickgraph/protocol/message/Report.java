package io.tickgraph.protocol.message;

import io.tickgraph.api.Hashing;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.LogPosition;
import java.util.List;
import java.util.Optional;

/** A message from a worker to a run's coordinator. */
public sealed interface Report extends Message {
    Sender sender();

    /** The epoch that a report answers, and the worker process that sends it. */
    record Sender(RunEpoch run, String workerName, long incarnation) {}

    /** Answers a poll of an epoch whose descriptor the worker lacks. */
    record DescriptorRequest(Sender sender) implements Report {}

    /** The results of the worker's released shards, and where its time went; see {@code TickTimings}. */
    record TickReport(
            Sender sender, int tick, List<ShardReport> shards, long exchangeNanos, long computeNanos, long encodeNanos)
            implements Report {}

    /**
     * The result of one tick of one shard.
     *
     * @param previousHash the hash of the position from which the tick was executed
     * @param globalsHash {@link #hashGlobals} of the globals with which the tick was executed
     * @param logBytes the size of the log record
     * @param workUnits a machine-independent measure of the tick's work
     * @param earlyNanos the time of the work that was done before the inbox was complete
     * @param lateNanos the time of the remaining work
     */
    record ShardReport(
            int shard,
            long previousHash,
            long globalsHash,
            Frontier.Shard result,
            long[] contributions,
            Flow sent,
            Flow consumed,
            int logBytes,
            int outboxBytes,
            int outputBytes,
            long workUnits,
            long earlyNanos,
            long lateNanos) {
        public static long hashGlobals(long[] globals) {
            long hash = 0;
            for (int index = 0; index < globals.length; index++) {
                hash += Hashing.mix64((index + 1) * Hashing.GAMMA + globals[index]);
            }
            return hash;
        }

        public long getBusyNanos() {
            return earlyNanos + lateNanos;
        }
    }

    /** The signals that a shard sent or consumed in one tick, and the sum of the hashes of their batches. */
    record Flow(long signalCount, long batchHash) {}

    /**
     * Answers a poll.
     *
     * @param logBacklogNanos the age of the oldest log record that is not durable
     * @param storageError the last write error, until a write succeeds again, or an overdue disk call; otherwise empty
     * @param unreachableAddresses the peers that have left requests unanswered
     * @param logHeadroomBytes by how much the log may grow until overdue checkpoints truncate it
     * @param executorError why the worker cannot provide an executor, such as the process of a model jar; otherwise empty
     */
    record Status(
            Sender sender,
            long pollId,
            int placementVersion,
            List<ReplicaStatus> replicas,
            long logBacklogNanos,
            String storageError,
            List<String> unreachableAddresses,
            Optional<Fault> fault,
            long logHeadroomBytes,
            String executorError,
            ExecutorLimits executorLimits)
            implements Report {}

    /**
     * One replica on one worker.
     *
     * @param durable the last durable position not after the poll's completed tick
     * @param lastTick the last tick in the log, durable or not, or of an executor whose records are not yet verified
     * @param executor absent if no executor is loaded
     * @param lacksMemory whether the replica's role needs an executor that does not fit
     * @param reproducedTick the last tick that both JVMs of this worker have executed, or -1
     * @param refusedSignalBytes the inbox or outbox of an uncommitted tick that exceeded the heap's limit, or 0
     */
    record ReplicaStatus(
            int shard,
            LogPosition durable,
            int lastTick,
            int checkpointTick,
            boolean hasInputs,
            Optional<ExecutorStatus> executor,
            boolean lacksMemory,
            int reproducedTick,
            long refusedSignalBytes) {}

    /**
     * One executor.
     *
     * @param loadedTick the tick of the checkpoint from which it started
     *
     */
    record ExecutorStatus(int loadedTick, int tick) {}

    /**
     * A reason to stop releases and commits. Every later status of the generation repeats it.
     *
     * @param isDifference whether two completed executions differ, which alone can make a committed tick suspect
     */
    record Fault(int shard, int tick, String cause, Kind kind, boolean isDifference) {
        public Fault(int shard, int tick, String cause, Kind kind) {
            this(shard, tick, cause, kind, false);
        }

        /** Returns the fault for two executions of a tick whose results differ. */
        public static Fault createDifference(int shard, int tick, String observation, boolean replaysAll) {
            return new Fault(
                    shard,
                    tick,
                    observation + "; the model is not deterministic, or a worker's memory is faulty",
                    Kind.selectForResult(replaysAll),
                    true);
        }

        /** What the coordinator does about a fault. */
        public enum Kind {
            /** The worker's memory changed by itself, so the uncommitted ticks are discarded. */
            CORRUPTION,
            /** A model exception or a differing result, which fails the run if it recurs or its tick is committed. */
            UNCONFIRMED,
            /** The same in a run that replays all ticks. It fails the run, since a retry could pass by chance. */
            IRREPRODUCIBLE,
            /** The run fails without a second attempt. */
            PERMANENT;

            /** Returns the kind of a model exception or a differing result. */
            public static Kind selectForResult(boolean replaysAll) {
                return replaysAll ? IRREPRODUCIBLE : UNCONFIRMED;
            }
        }
    }

    /** The worker discarded a damaged executor or replica, on which no uncommitted result depends. */
    record Corruption(Sender sender, int shard, int tick, String detail) implements Report {}

    /**
     * Answers a job request, with the values of a setup round or the blobs that were stored.
     *
     * @param termHashes the terms in {@code values} that belong in a {@link SetupLog}
     */
    record JobResult(
            Sender sender,
            long jobId,
            List<Integer> shards,
            long[] values,
            List<StoredBlob> blobs,
            List<TermHash> termHashes)
            implements Report {}

    /** The hash of one shard's term of a setup round. */
    record TermHash(int shard, long hash) {}

    /** {@code tableName} is that of an output part, and otherwise empty. */
    record StoredBlob(BlobRef blob, String tableName) {}
}
