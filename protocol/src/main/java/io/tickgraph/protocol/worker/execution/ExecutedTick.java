package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.TickResult;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.ShardSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One tick of one shard, as executed or replayed on this worker. */
record ExecutedTick(Report.ShardReport report, BatchSet outbox, RetainedRows output, LogRecord record) {
    /** A work unit is one signal, or the share of a tick's fixed cost that this much topology causes. */
    private static final int TOPOLOGY_BYTES_PER_WORK_UNIT = 256;

    /** The inputs of a tick; {@code record} is present if they come from the log. */
    record Request(
            int shard,
            LogPosition previous,
            int tick,
            Supplier<LogRecord.Inputs> inputs,
            @Nullable LogRecord record,
            long earlyNanos) {}

    /** Executes a tick. Runs in a task. */
    static ExecutedTick execute(Environment clock, RunDescription run, LoadedShard loaded, Request request) {
        ShardExecutor executor = loaded.executor;
        long startNanos = clock.getNanos();
        int shard = request.shard();
        LogRecord.Inputs inputs = request.inputs().get();
        executor.setCrossChecking(
                request.record() != null && run.spec().getPolicy().checksDeterminism());
        loaded.setupRepeater.repeatRounds(inputs.readSetupLog(), executor);
        TickResult result = executor.executeTick(request.tick(), inputs.getGlobals(), inputs.getInbox());
        BatchSet outbox = result.outbox();
        BatchLimitException.checkSize("sends", outbox.data().length);
        checkDestinations(shard, outbox, run.spec().getShardCount());
        var output = new RetainedRows(request.tick(), result.output());
        var sent = new Report.Flow(result.signalsSent(), TickHashes.hashBatches(outbox, shard, true));
        var consumed =
                new Report.Flow(result.signalsApplied(), TickHashes.hashBatches(inputs.getInbox(), shard, false));
        LogPosition position = TickHashes.computePosition(
                request.previous(), request.tick(), inputs.getGlobals(), result, sent, consumed, output.checksum());
        LogRecord record = request.record();
        if (record == null) {
            var header = new LogRecord.Header(shard, run.generation().generation(), request.previous(), position);
            record = inputs.finishRecord(run.runKey(), header);
        }

        var report = new Report.ShardReport(
                shard,
                request.previous().hash(),
                Report.ShardReport.hashGlobals(inputs.getGlobals()),
                new Frontier.Shard(position, result.digest(), result.nextWakeTick(), ShardSet.of(outbox.peers())),
                result.contributions(),
                sent,
                consumed,
                record.bytes().length,
                outbox.data().length,
                result.output().length,
                1 + result.signalsApplied() + run.getTopology(shard).sizeBytes() / TOPOLOGY_BYTES_PER_WORK_UNIT,
                request.earlyNanos(),
                clock.getNanos() - startNanos);
        return new ExecutedTick(report, outbox, output, record);
    }

    /** The event loops of this worker and of the coordinator use the destinations as indexes. */
    private static void checkDestinations(int shard, BatchSet outbox, int shardCount) {
        int previous = -1;
        for (int destination : outbox.peers()) {
            if (destination <= previous || destination >= shardCount) {
                throw new CorruptStateException(shard, "destinations of the outbox");
            }
            previous = destination;
        }
    }

    long getHeapBytes() {
        return (long) record.bytes().length
                + outbox.data().length
                + output.data().getSizeBytes();
    }

    long getBusyNanos() {
        return report.earlyNanos() + report.lateNanos();
    }

    LogPosition getPosition() {
        return report.result().position();
    }
}
