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
 * Decides which of a run's programs, each of which is one JVM for a jar, holds a shard's executor. Its {@link LocalReplays local
 * replay} uses the other one. A jar's primaries without a standby alternate between the two, so that each JVM executes the shards
 * of a tick in another order: first its primaries, and later those of the other JVM.
 */
public final class ProcessAssignment {
    private final CoordinatorView coordinator;
    private final Supplier<List<ShardProgram>> programs;
    private final boolean alternates;
    private final Map<Integer, Integer> processIndexesByShard = new HashMap<>();

    /** {@code programs} yields none until the model is loaded, and then one, or two once a second one is needed. */
    public ProcessAssignment(CoordinatorView coordinator, Supplier<List<ShardProgram>> programs, boolean alternates) {
        this.alternates = alternates;
        this.coordinator = coordinator;
        this.programs = programs;
    }

    /** Returns null until the model is loaded. */
    @Nullable
    ShardProgram findProgram(int shard, MemoryBudget.Use use) {
        List<ShardProgram> loaded = programs.get();
        if (loaded.isEmpty()) {
            return null;
        }
        int index = use == MemoryBudget.Use.MEMBER ? getProcessIndex(shard) : 1 - getProcessIndex(shard);
        return index < loaded.size() ? loaded.get(index) : null;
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
        return coordinator.getPlacement().isOptionalStandby(shard);
    }

    long countLocalReplays() {
        return Arrays.stream(getPrimaryShards())
                .filter(coordinator::needsLocalReplay)
                .count();
    }

    long countExecutors() {
        LocalPlacement placement = coordinator.getPlacement();
        return placement.memberShards.stream().filter(placement::needsExecutor).count();
    }

    private int selectProcessIndex(int shard) {
        LocalPlacement placement = coordinator.getPlacement();
        boolean hasStandby =
                placement.getShard(shard).members().stream().anyMatch(member -> member.role() == Role.STANDBY);
        return hasStandby || !alternates ? 0 : Math.max(0, Arrays.binarySearch(getPrimaryShards(), shard)) % 2;
    }
}
