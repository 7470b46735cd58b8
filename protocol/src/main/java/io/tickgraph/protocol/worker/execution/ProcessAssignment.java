package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.heap.PinnedHeap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a run's programs, each of which is one JVM, holds a shard's executor. Its {@link LocalReplays local
 * replay} uses the other one. Primaries without a standby alternate between the two, so that each JVM executes the shards
 * of a tick in another order: first its primaries, and later those of the other JVM.
 */
public final class ProcessAssignment {
    private final CoordinatorView coordinator;
    private final Supplier<List<ShardProgram>> programs;
    private final Map<Integer, Integer> processIndexesByShard = new HashMap<>();

    /** {@code programs} yields none until the model is loaded, and then two if the run replays all ticks, or else one. */
    public ProcessAssignment(CoordinatorView coordinator, Supplier<List<ShardProgram>> programs) {
        this.coordinator = coordinator;
        this.programs = programs;
    }

    /** Returns null until the model is loaded. */
    @Nullable
    ShardProgram findProgram(int shard, MemoryBudget.Use use) {
        List<ShardProgram> loaded = programs.get();
        if (loaded.size() < 2) {
            return loaded.isEmpty() ? null : loaded.getFirst();
        }
        return loaded.get(use == MemoryBudget.Use.MEMBER ? getProcessIndex(shard) : 1 - getProcessIndex(shard));
    }

    /** Returns 0 bytes until the model is loaded. */
    PinnedHeap.ExecutorSize estimateExecutorSize() {
        List<ShardProgram> loaded = programs.get();
        return loaded.isEmpty()
                ? new PinnedHeap.ExecutorSize(0, 0)
                : new PinnedHeap.ExecutorSize(
                        loaded.getFirst().estimateExecutorHeapBytes(),
                        loaded.getFirst().estimateShardArrayBytes());
    }

    /** Returns 0 or 1. Only {@link #swapProcesses} changes it. */
    int getProcessIndex(int shard) {
        return processIndexesByShard.computeIfAbsent(shard, this::selectProcessIndex);
    }

    /** Neither of the shard's executors may be loading or loaded. */
    void swapProcesses(int shard) {
        processIndexesByShard.put(shard, 1 - getProcessIndex(shard));
    }

    int[] getPrimaryShards() {
        LocalPlacement placement = coordinator.getPlacement();
        return placement.shardsByPrimary.getOrDefault(placement.ownAddress, new int[0]);
    }

    boolean isStandby(int shard) {
        return coordinator.getPlacement().hasRole(shard, Role.STANDBY);
    }

    long countExecutors() {
        LocalPlacement placement = coordinator.getPlacement();
        return placement.memberShards.stream().filter(placement::needsExecutor).count();
    }

    private int selectProcessIndex(int shard) {
        LocalPlacement placement = coordinator.getPlacement();
        boolean hasStandby =
                placement.getShard(shard).members().stream().anyMatch(member -> member.role() == Role.STANDBY);
        return hasStandby ? 0 : Math.max(0, Arrays.binarySearch(getPrimaryShards(), shard)) % 2;
    }
}
