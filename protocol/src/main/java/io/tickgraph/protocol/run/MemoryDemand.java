package io.tickgraph.protocol.run;

import io.tickgraph.protocol.admission.StandbyMemory;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Stall;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells one run on which machines its optional executors must leave their memory to other runs. */
final class MemoryDemand {
    private final NodeDirectory directory;
    private List<RunRecord> waitingRuns = List.of();
    private long observedSequence;

    MemoryDemand(NodeDirectory directory) {
        this.directory = directory;
    }

    /** A run that lacks memory polls every worker, so its pool does not limit the result. */
    Set<String> findAwaitedMachines(ClusterState state, RunRecord ownRun) {
        if (state.sequence() != observedSequence) {
            observedSequence = state.sequence();
            Set<Long> previousIds = waitingRuns.stream().map(RunRecord::id).collect(Collectors.toSet());
            waitingRuns = state.runs().stream()
                    .filter(run -> run.id() != ownRun.id() && run.lifecycle().isActive())
                    .filter(run -> lacksMemory(run)
                            || (previousIds.contains(run.id())
                                    && run.lifecycle().stall().isEmpty()))
                    .toList();
        }
        // A stall ends with the plan. The worker reserves the memory only once it has fetched the shard's files.
        waitingRuns = waitingRuns.stream()
                .filter(run -> lacksMemory(run) || !hasReservedPrimaries(run))
                .toList();
        var machines = new HashSet<String>();
        for (RunRecord run : waitingRuns) {
            machines.addAll(StandbyMemory.findUsableMachines(state, run, listCandidateWorkers(run)));
        }
        if (ownRun.lifecycle().isPausedByUser()) {
            machines.addAll(StandbyMemory.findContendedMachines(state, directory.getUsableWorkers()));
        }
        return machines;
    }

    /** A drained worker is the last resort of a stalled run, but no target of an evacuation. */
    private List<WorkerView> listCandidateWorkers(RunRecord run) {
        return run.activity().awaitsMemory() && !isStalledForMemory(run)
                ? directory.getUsableWorkers()
                : directory.getWorkerViews().stream().filter(WorkerView::isLive).toList();
    }

    /** Returns whether every shard has a primary, whose worker has reported the memory for it. */
    private boolean hasReservedPrimaries(RunRecord run) {
        List<Activity.ShardLayout> shards = run.activity().shards();
        Map<String, Long> bytesByWorker = new HashMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            bytesByWorker.merge(shards.get(shard).worker(), run.getSpec().memoryBytes()[shard], Long::sum);
        }
        return bytesByWorker.entrySet().stream()
                .allMatch(entry -> directory.findWorker(entry.getKey()).stream()
                        .filter(WorkerView::isLive)
                        .flatMap(worker -> worker.capacity().runs().stream())
                        .anyMatch(usage -> usage.runId() == run.id() && usage.memoryBytes() >= entry.getValue()));
    }

    private static boolean lacksMemory(RunRecord run) {
        return isStalledForMemory(run) || run.activity().awaitsMemory();
    }

    private static boolean isStalledForMemory(RunRecord run) {
        return run.lifecycle()
                .stall()
                .filter(stall -> stall.resource() == Stall.Resource.MEMORY)
                .isPresent();
    }
}
