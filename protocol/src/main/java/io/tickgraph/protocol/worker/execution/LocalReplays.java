package io.tickgraph.protocol.worker.execution;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.LogPosition;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Reproduces the ticks of the primaries that have no standby, with this worker's second program, which for a jar is another JVM.
 * Where memory and heap are spare, a second executor follows the shard's log. Otherwise the primary is periodically
 * <em>swapped</em>: it is discarded and rebuilt from its checkpoint and log with the other program, which takes no further memory.
 * If the policy allows deferral, a heavy primary is swapped only for the coordinator's {@link CoordinatorView#getDueTick due tick}.
 *
 * <p>Static state is equal in both JVMs if they have no other order of shards. For a {@link CoordinatorView#needsRepetition
 * repeated} shard, one of them therefore executes each tick twice, after a rebuild of the second executor or a further swap.
 * See journal/jar-replay.md.
 */
public final class LocalReplays {
    /** Between these bounds, the interval between two rounds of rebuilds is the duration of the last one. */
    private static final long MIN_ROUND_INTERVAL_NANOS = 500 * MILLISECOND_NANOS;

    private static final long MAX_ROUND_INTERVAL_NANOS = 10 * SECOND_NANOS;

    private final Environment environment;
    private final RunSpec spec;
    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final MemoryBudget memory;
    private final BooleanSupplier hasHeapForReplays;
    private final ProcessAssignment processes;
    private final IntFunction<ShardRunner> primaryRunners;
    private final IntFunction<ShardRunner> createReplayRunner;
    private final Map<Integer, ShardReplay> replaysByShard = new TreeMap<>();

    /** The tick that each shard of the current round must reproduce. The barrier waits once for all of them. */
    private final Map<Integer, Integer> roundTicksByShard = new TreeMap<>();

    private long roundStartNanos;
    private long nextRoundNanos;

    /** The two executions of one shard. */
    private final class ShardReplay {
        private final int shard;
        private final ShardRunner primary;
        private final ShardRunner runner;

        /** The last logged position that each JVM has reached, which outlasts its executor. */
        private final LogPosition[] positions = {LogPosition.INITIAL, LogPosition.INITIAL};

        /** The last tick that a discarded executor has reached in each JVM. */
        private final int[] discardedTicks = {-1, -1};

        /** The last tick that two executors have reached in one JVM. */
        private int repeatedTick = -1;

        private boolean isSwapRequested;

        ShardReplay(int shard) {
            this.shard = shard;
            primary = primaryRunners.apply(shard);
            runner = createReplayRunner.apply(shard);
        }

        int findReproducedTick() {
            recordPositions();
            Replica replica = store.getReplica(shard);
            int tick = Arrays.stream(positions)
                    .mapToInt(position -> replica.contains(position) ? position.tick() : -1)
                    .min()
                    .orElseThrow();
            return coordinator.needsRepetition(shard) ? Math.min(tick, repeatedTick) : tick;
        }

        boolean isDeferred() {
            return spec.getPolicy().allowsDeferral() && spec.isHeavy(shard) && runner.lacksMemory();
        }

        /** Returns the tick that a rebuild which starts now must reproduce. */
        int selectRebuildTick() {
            int lastTick = store.getReplica(shard).getLastPosition().tick();
            return isDeferred() ? Math.min(lastTick, coordinator.getDueTick()) : lastTick;
        }

        boolean needsRebuild(int tick) {
            return coordinator.needsLocalReplay(shard)
                    && (runner.lacksMemory() || coordinator.needsRepetition(shard))
                    && tick > Math.max(coordinator.getVerifiedTick(shard), LocalReplays.this.findReproducedTick(shard))
                    && tick <= store.getReplica(shard).getLastPosition().tick();
        }

        void requestRebuild(int tick) {
            LoadedShard second = runner.findLoaded();
            if (runner.lacksMemory()) {
                requestSwap(tick);
            } else if (second != null && second.getPosition().tick() >= tick && repeatedTick < tick) {
                discardExecutor(runner, 1 - processes.getProcessIndex(shard));
                runner.startNextTask();
            }
        }

        /** Waits for a checkpoint in progress, which a swap would cancel. */
        private void requestSwap(int tick) {
            LoadedShard loaded = primary.findLoaded();
            if (!isSwapRequested
                    && loaded != null
                    && loaded.getVerifiedPosition().tick() >= tick
                    && primary.canCapture()) {
                isSwapRequested = true;
                primary.runExclusively(_ -> () -> tick, _ -> swapPrimary(), () -> isSwapRequested = false);
            }
        }

        private void swapPrimary() {
            isSwapRequested = false;
            if (runner.lacksMemory()) {
                discardExecutor(primary, processes.getProcessIndex(shard));
                processes.swapProcesses(shard);
            }
        }

        private void discardExecutor(ShardRunner source, int processIndex) {
            recordPositions();
            discardedTicks[processIndex] = positions[processIndex].tick();
            source.discardExecutor();
        }

        private void recordPositions() {
            recordPosition(primary, processes.getProcessIndex(shard));
            recordPosition(runner, 1 - processes.getProcessIndex(shard));
        }

        private void recordPosition(ShardRunner source, int processIndex) {
            LoadedShard loaded = source.findLoaded();
            if (loaded != null) {
                // The records of a blocked primary enter the log without its own verification.
                boolean isLogged = store.getReplica(shard).contains(loaded.getPosition());
                positions[processIndex] = isLogged ? loaded.getPosition() : loaded.getVerifiedPosition();
                repeatedTick =
                        Math.max(repeatedTick, Math.min(discardedTicks[processIndex], positions[processIndex].tick()));
            }
        }
    }

    public LocalReplays(
            Environment environment,
            RunSpec spec,
            CoordinatorView coordinator,
            ReplicaStore store,
            MemoryBudget memory,
            BooleanSupplier hasHeapForReplays,
            ProcessAssignment processes,
            IntFunction<ShardRunner> primaryRunners,
            IntFunction<ShardRunner> createReplayRunner) {
        this.environment = environment;
        this.spec = spec;
        this.coordinator = coordinator;
        this.store = store;
        this.memory = memory;
        this.hasHeapForReplays = hasHeapForReplays;
        this.processes = processes;
        this.primaryRunners = primaryRunners;
        this.createReplayRunner = createReplayRunner;
        nextRoundNanos = environment.getNanos();
    }

    /**
     * Returns the last tick of {@code shard} that both programs have executed, or -1. A deferred tick is also verified by the
     * replay of a takeover or a restart, since another process has recorded it.
     */
    public int findReproducedTick(int shard) {
        ShardReplay replay = replaysByShard.get(shard);
        int foreignTick = coordinator.hasDeferredTicks(shard)
                ? Math.min(primaryRunners.apply(shard).findForeignReplayTick(), coordinator.getCommittedTick())
                : -1;
        return Math.max(foreignTick, replay == null ? -1 : replay.findReproducedTick());
    }

    /** Returns whether the ticks of {@code shard} are verified only by the swaps for due ticks. */
    public boolean defersReplay(int shard) {
        ShardReplay replay = replaysByShard.get(shard);
        return replay != null && replay.isDeferred();
    }

    /** Returns the runners of the second executors. */
    public Stream<ShardRunner> streamRunners() {
        return replaysByShard.values().stream().map(replay -> replay.runner);
    }

    public void handleAppend(int shard) {
        ShardReplay replay = replaysByShard.get(shard);
        if (replay != null) {
            replay.runner.startNextTask();
        }
    }

    /** Starts and stops second executors, and swaps the primaries that have none. Called after each poll. */
    public void advanceReplays() {
        coordinator.getPlacement().memberShards.stream()
                .filter(coordinator::needsLocalReplay)
                .forEach(shard -> replaysByShard.computeIfAbsent(shard, ShardReplay::new));
        boolean lacksHeap = !replaysByShard.isEmpty() && !hasHeapForReplays.getAsBoolean();
        for (ShardReplay replay : replaysByShard.values()) {
            if ((lacksHeap || memory.getFreeBytes(MemoryBudget.Use.LOCAL_REPLAY) < 0)
                    && replay.runner.findLoaded() != null) {
                replay.runner.discardExecutor(); // A primary needs this memory or heap.
            }
            replay.runner.startNextTask();
        }
        advanceRebuilds();
    }

    private void advanceRebuilds() {
        long nowNanos = environment.getNanos();
        if (roundTicksByShard.isEmpty() && (nowNanos - nextRoundNanos >= 0 || coordinator.isBarrierAwaitingCommit())) {
            roundStartNanos = nowNanos;
            replaysByShard.forEach((shard, replay) -> {
                int tick = replay.selectRebuildTick();
                if (replay.needsRebuild(tick)) {
                    roundTicksByShard.put(shard, tick);
                }
            });
        }
        if (roundTicksByShard.isEmpty()) {
            return;
        }
        replaysByShard.forEach((shard, replay) -> {
            Integer tick = roundTicksByShard.get(shard);
            if (tick != null && replay.needsRebuild(tick)) {
                replay.requestRebuild(tick);
            } else {
                roundTicksByShard.remove(shard);
            }
        });
        nextRoundNanos =
                nowNanos + Math.clamp(nowNanos - roundStartNanos, MIN_ROUND_INTERVAL_NANOS, MAX_ROUND_INTERVAL_NANOS);
    }
}
