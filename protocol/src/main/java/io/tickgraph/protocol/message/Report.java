package io.tickgraph.protocol.message;

import io.tickgraph.api.Hashing;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.verification.FaultKind;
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
     * @param reproducedTick the last tick that this worker has verified by itself, or -1
     * @param graphVerifiedTick the last tick that an executor had reached before its graph copy was found intact, or -1
     * @param defersReplay whether its local replay is a rebuild of the heavy primary, which waits for a due tick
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
            int graphVerifiedTick,
            boolean defersReplay,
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
     * @param isRepeated see {@link io.tickgraph.protocol.verification.FaultHistory}
     */
    record Fault(int shard, int tick, String cause, FaultKind kind, boolean isRepeated) {
        public Fault(int shard, int tick, String cause, FaultKind kind) {
            this(shard, tick, cause, kind, true);
        }

        /** Returns the fault for two executions of a tick whose results differ, and which are not replayed again. */
        public static Fault createDifference(int shard, int tick, String observation) {
            return new Fault(shard, tick, explainDisagreement(observation), FaultKind.DIFFERENCE);
        }

        public static String explainDisagreement(String observation) {
            return observation + "; the model is not deterministic, or a worker's memory is faulty";
        }
    }

    /**
     * The worker discarded a damaged executor or replica, on which no uncommitted result depends.
     *
     * @param isDifference whether a replay has differed from its record, and is repeated
     */
    record Corruption(Sender sender, int shard, int tick, String detail, boolean isDifference) implements Report {}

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
