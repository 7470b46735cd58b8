package io.tickgraph.engine.local;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.engine.local.SentBatches.Outbox;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Executes all shards of a run in this process, without logs or replicas. Not thread-safe. */
public final class LocalRun implements AutoCloseable {
    private static final long MIN_PARALLEL_CHECKSUM_BYTES = 1 << 20;

    private final List<MemorySegment> shardFiles;
    private final ShardPool pool;
    private final boolean isCrossChecking;
    private final ShardExecutor[] executors;
    private final int[] nextWakeTicks;
    private final long[] digests;
    private GlobalPlan plan;
    private long[] globals;
    private SentBatches sentBatches;
    private int nextTick;

    /** The value of {@link #hashRunState} after the last modification. */
    private long runStateHash;

    /** The order in which the threads take the shards of a tick. With {@link #DESCENDING}, the executors also {@linkplain ShardExecutor#setCrossChecking cross-check}. It affects only an irreproducible model. */
    public enum ShardOrder {
        ASCENDING,
        DESCENDING
    }

    /** Creates a run before tick 0. {@code shardFiles} must stay mapped until it is closed. */
    public LocalRun(ShardProgram program, List<MemorySegment> shardFiles, int threadCount) {
        this(program, shardFiles, threadCount, ShardOrder.ASCENDING);
    }

    public LocalRun(ShardProgram program, List<MemorySegment> shardFiles, int threadCount, ShardOrder order) {
        this.shardFiles = List.copyOf(shardFiles);
        isCrossChecking = order == ShardOrder.DESCENDING;
        pool = new ShardPool(threadCount, order == ShardOrder.DESCENDING);
        executors = new ShardExecutor[shardFiles.size()];
        nextWakeTicks = new int[executors.length];
        digests = new long[executors.length];
        sentBatches = new SentBatches(List.of(), executors.length);
        // Like a coordinator, evaluate the stored form of the plan.
        plan = DeclaredPlan.decodePlan(program.getGlobalPlan().encodePlan());
        globals = plan.createInitialGlobals();
        runStateHash = hashRunState();
        pool.runTasks(
                executors.length, shard -> executors[shard] = program.createExecutor(shard, shardFiles.get(shard)));
    }

    /** Creates a run that continues the result of {@link #writeState} as a fork under {@code program}. */
    public static LocalRun restoreAsFork(
            ShardProgram program,
            List<MemorySegment> shardFiles,
            int threadCount,
            ShardOrder order,
            DataInputStream input)
            throws IOException {
        var run = new LocalRun(program, shardFiles, threadCount, order);
        try {
            run.readState(input);
            run.inheritGlobals(program);
            return run;
        } catch (IOException | RuntimeException | Error failure) {
            run.close();
            throw failure;
        }
    }

    /** Maps the shard files of a graph directory into {@code arena}, in shard order. */
    public static List<MemorySegment> mapShardFiles(Path directory, GraphManifest manifest, Arena arena)
            throws IOException {
        var files = new ArrayList<MemorySegment>();
        for (int shard = 0; shard < manifest.shardCount(); shard++) {
            try (FileChannel channel = FileChannel.open(GraphDirectory.getShardPath(directory, shard))) {
                files.add(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
            }
        }
        return files;
    }

    /** Returns the executor of {@code shard}, for captures and digests between ticks. */
    public ShardExecutor getExecutor(int shard) {
        return executors[shard];
    }

    /**
     * Proves that no tick since the previous call read corrupt state; see {@link ShardExecutor#verifyState}. One call
     * before the results are published covers the whole run.
     */
    public void verifyState() {
        pool.runTasks(executors.length, shard -> executors[shard].verifyState());
        verifyRunState();
    }

    /** Executes the next tick, starting with tick 0, on the shards that do not sleep. */
    public TickTotals executeNextTick() {
        try {
            return computeNextTick();
        } catch (RuntimeException failure) {
            // The batches of a corrupt shard can make an intact one fail.
            verifyState();
            verifyOutboxes();
            throw failure;
        }
    }

    private TickTotals computeNextTick() {
        while (plan.needsSetup(globals)) {
            executeSetupRound();
        }
        int tick = nextTick;
        boolean wakesAllShards = plan.wakesAllShards(tick, globals);
        int[] shards = IntStream.range(0, executors.length)
                .filter(shard -> wakesAllShards || nextWakeTicks[shard] == tick)
                .toArray();
        long[] shardGlobals = plan.selectShardGlobals(globals);
        var results = new TickResult[shards.length];
        var sentOutboxes = new Outbox[shards.length];

        pool.runTasks(shards.length, index -> {
            executors[shards[index]].setCrossChecking(isCrossChecking);
            results[index] =
                    executors[shards[index]].executeTick(tick, shardGlobals, sentBatches.gatherInbox(shards[index]));
            sentOutboxes[index] = new Outbox(shards[index], results[index].outbox());

            executors[shards[index]].prepareNextTick(); // While the shard is still in this core's cache.
        });
        verifyOutboxes();
        verifyRunState();
        sentBatches = new SentBatches(
                Arrays.stream(sentOutboxes)
                        .filter(outbox -> outbox.batches().getBatchCount() > 0)
                        .toList(),
                executors.length);
        TickTotals totals = applyResults(tick, shards, List.of(results));
        Arrays.setAll(nextWakeTicks, shard -> sentBatches.hasBatchFor(shard) ? tick + 1 : nextWakeTicks[shard]);
        nextTick++;
        runStateHash = hashRunState();
        return totals;
    }

    /**
     * Replaces the executor of {@code shard} with one of {@code program} that is restored from a capture on the heap.
     */
    public void reloadShard(int shard, ShardProgram program) {
        var bytes = new ByteArrayOutputStream();
        try (ShardExecutor previous = executors[shard];
                StateCapture capture = previous.captureState(false)) {
            capture.writeTo(bytes);
            executors[shard] = program.createExecutor(shard, shardFiles.get(shard));
            executors[shard].restoreState(new ByteArrayInputStream(bytes.toByteArray()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Continues after the last executed tick as a fork under {@code program}. */
    public void continueAsFork(ShardProgram program) {
        pool.runTasks(executors.length, shard -> reloadShard(shard, program));
        inheritGlobals(program);
    }

    /** Writes everything that the ticks after the last executed one depend on. Only this release can read it. */
    public void writeState(DataOutputStream output) throws IOException {
        output.writeInt(nextTick);
        ArrayStreams.writeBytes(output, plan.encodePlan());
        ArrayStreams.writeLongs(output, globals);
        ArrayStreams.writeLongs(output, digests);
        ArrayStreams.writeInts(output, nextWakeTicks);
        sentBatches.writeOutboxes(output);
        for (ShardExecutor executor : executors) {
            try (StateCapture capture = executor.captureState(false)) {
                capture.writeTo(output);
            }
        }
        verifyOutboxes();
        verifyRunState();
    }

    private void readState(DataInputStream input) throws IOException {
        nextTick = input.readInt();
        plan = DeclaredPlan.decodePlan(ArrayStreams.readBytes(input));
        globals = ArrayStreams.readLongs(input);
        System.arraycopy(ArrayStreams.readLongs(input), 0, digests, 0, digests.length);
        System.arraycopy(ArrayStreams.readInts(input), 0, nextWakeTicks, 0, nextWakeTicks.length);
        runStateHash = hashRunState();
        sentBatches = SentBatches.readOutboxes(input, executors.length);
        for (ShardExecutor executor : executors) {
            executor.restoreState(input);
        }
    }

    private void inheritGlobals(ShardProgram program) {
        replaceGlobals(program.getGlobalPlan().inheritGlobals(plan, globals, nextTick - 1));
        plan = program.getGlobalPlan();
    }

    @Override
    public void close() {
        pool.close();
        Arrays.stream(executors).forEach(ShardExecutor::close);
    }

    private void executeSetupRound() {
        var merged = new SetupTerm();
        pool.runTasks(executors.length, shard -> {
            executors[shard].setCrossChecking(isCrossChecking);
            long[] term = executors[shard].computeSetup(globals);
            // The terms of all shards together could exceed the heap.
            synchronized (merged) {
                merged.addTerm(term);
            }
        });
        replaceGlobals(plan.applySetup(globals, merged.encodeTerm()));
    }

    private void replaceGlobals(long[] newGlobals) {
        verifyRunState();
        globals = newGlobals;
        runStateHash = hashRunState();
    }

    /** Hashes what this class keeps between ticks, except for the batches. The parts have disjoint weights. */
    private long hashRunState() {
        return Checksums.weighInt(0, nextTick)
                + Checksums.weighWords(1, globals, 0, globals.length)
                + Checksums.weighWords(1L + globals.length, digests, 0, digests.length)
                + Checksums.weighInts(
                        2 * (1L + globals.length + digests.length), nextWakeTicks, 0, nextWakeTicks.length);
    }

    private void verifyRunState() {
        if (runStateHash != hashRunState()) {
            throw new CorruptStateException("The globals, wake ticks or digests are corrupt before tick=" + nextTick);
        }
    }

    /** Must follow the last use of the outboxes. */
    private void verifyOutboxes() {
        List<Outbox> outboxes = sentBatches.getOutboxes();
        if (sentBatches.sumBatchBytes() < MIN_PARALLEL_CHECKSUM_BYTES) {
            outboxes.forEach(Outbox::verifyChecksum);
        } else {
            pool.runTasks(outboxes.size(), index -> outboxes.get(index).verifyChecksum());
        }
    }

    private TickTotals applyResults(int tick, int[] shards, List<TickResult> results) {
        for (int index = 0; index < shards.length; index++) {
            TickResult result = results.get(index);
            nextWakeTicks[shards[index]] = result.nextWakeTick();
            digests[shards[index]] = result.digest();
        }
        globals = plan.advanceGlobals(
                tick, globals, results.stream().map(TickResult::contributions).toList());
        return new TickTotals(
                tick,
                Arrays.stream(digests).sum(),
                plan.getCounters(globals),
                results.stream().mapToLong(TickResult::signalsSent).sum(),
                results.stream().mapToLong(TickResult::signalsApplied).sum(),
                shards.length,
                sentBatches.sumBatchBytes(),
                results.stream()
                        .map(TickResult::output)
                        .filter(output -> output.length > 0)
                        .toList());
    }
}
