package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.run.placement.ClusterView;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.Planner;
import io.tickgraph.protocol.run.placement.ReplicaRole;
import io.tickgraph.protocol.run.placement.ShardAssignment;
import io.tickgraph.protocol.run.placement.WorkerState;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.WorkerRegistry;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Records for clients what the planner has done: takeovers, replays and migrations, and the current layout. */
final class ActivityRecorder {
    private static final long WAIT_STEP_SECONDS = 10;

    private final RunUpdateProposer proposer;
    private final List<Activity.ShardLayout> inheritedLayout;

    /** The last primary of each shard in this epoch. */
    private final Map<Integer, String> lastPrimaryNames = new HashMap<>();

    /** Whether this epoch began with a failover, and has had no plan. */
    private boolean followsFailover;

    /** Whether the shards are being rebuilt after a restart of all processes. Any holder may then get one. */
    private boolean isRestarting;

    ActivityRecorder(RunUpdateProposer proposer) {
        this.proposer = proposer;
        List<RunEvent> events = proposer.getRun().activity().events();
        followsFailover = !events.isEmpty() && events.getLast().type() == RunEvent.Type.FAILOVER;
        inheritedLayout = proposer.getRun().activity().shards();
    }

    /** Returns the shard's primary under the previous coordinator, or an empty string. */
    String getInheritedPrimaryName(int shard) {
        return inheritedLayout.isEmpty() ? "" : inheritedLayout.get(shard).worker();
    }

    /** Returns whether there were any. */
    boolean recordPromotions(ClusterView view, Placement previous, Planner.Plan plan, int completedTick) {
        if (followsFailover && haveWorkersRestarted(view)) {
            isRestarting = true;
            proposer.addEvent(RunEvent.Type.RESTART, -1, completedTick, completedTick, "", "");
        }
        followsFailover = false;
        boolean hasPromotion = false;
        for (ShardAssignment assignment : plan.placement().shards()) {
            int shard = assignment.shard();
            WorkerState primary = assignment.findPrimary().map(view::getWorker).orElse(null);
            if (primary == null || primary.name().equals(previous.getPrimaryName(shard))) {
                continue;
            }
            hasPromotion = true;
            String lastName = lastPrimaryNames.put(shard, primary.name());
            String previousName = lastName == null ? getInheritedPrimaryName(shard) : lastName;
            if (plan.migratedShards().get(shard)) {
                proposer.addEvent(
                        RunEvent.Type.MIGRATION,
                        shard,
                        completedTick,
                        completedTick,
                        primary.name(),
                        "from " + previousName);
            } else if (!previousName.isEmpty()) {
                WorkerState.ReplicaState replica = primary.getReplica(shard);
                int toTick = Math.max(view.shards().get(shard).completedTick(), replica.lastTick());
                int fromTick = Math.min(toTick, Math.max(replica.executorTick(), replica.checkpointTick()) + 1);
                boolean hasFailed = lastName == null
                        ? !isRestarting && !previousName.equals(primary.name())
                        : !isRestarting || !isAvailable(view, lastName);
                if (hasFailed) {
                    proposer.addEvent(
                            RunEvent.Type.TAKEOVER, shard, fromTick, toTick, primary.name(), "from " + previousName);
                }
                if (toTick >= 0 && (lastName != null || !replica.hasExecutor())) {
                    boolean wasCandidate = previous.shards()
                            .get(shard)
                            .findMemberOn(primary.name())
                            .filter(member -> member.role() == ReplicaRole.CANDIDATE)
                            .isPresent();
                    boolean isStandby = replica.hasExecutor() && !wasCandidate;
                    proposer.addEvent(
                            RunEvent.Type.REPLAY,
                            shard,
                            isStandby ? fromTick : Math.min(toTick, replica.checkpointTick() + 1),
                            toTick,
                            primary.name(),
                            isStandby ? "by a standby" : "from a checkpoint");
                }
            }
        }
        isRestarting &= !plan.placement().shards().stream()
                .allMatch(assignment -> assignment
                        .findPrimary()
                        .filter(primary -> !view.isRebuilding(view.getWorker(primary), assignment.shard()))
                        .isPresent());
        return hasPromotion;
    }

    /** Returns whether former primaries answer, and no worker has an executor. */
    private boolean haveWorkersRestarted(ClusterView view) {
        return inheritedLayout.stream().anyMatch(shard -> isAvailable(view, shard.worker()))
                && view.getWorkers().stream()
                        .flatMap(worker -> worker.replicas().values().stream())
                        .noneMatch(WorkerState.ReplicaState::hasExecutor);
    }

    private static boolean isAvailable(ClusterView view, String workerName) {
        WorkerState worker = view.workersByName().get(workerName);
        return worker != null && worker.health().isAvailable();
    }

    /** Names the shard for which {@code tick} waits, or returns an empty string if {@code waitNanos} is short. */
    static String describeWait(ClusterView view, Placement placement, int tick, BitSet pendingShards, long waitNanos) {
        long seconds = waitNanos / SECOND_NANOS / WAIT_STEP_SECONDS * WAIT_STEP_SECONDS;
        // A worker reports its shards together, so some that are pending have finished.
        int[] shards = pendingShards.stream()
                .filter(shard -> seconds > 0
                        && placement
                                .shards()
                                .get(shard)
                                .findPrimary()
                                .filter(primary -> view.getWorker(primary)
                                                .getReplica(shard)
                                                .executorTick()
                                        < tick)
                                .isPresent())
                .toArray();
        if (shards.length == 0) {
            return "";
        }
        // The other shards may only lack the batches of one that has no executor.
        int namedShard = Arrays.stream(shards)
                .filter(shard -> !view.getWorker(
                                placement.shards().get(shard).findPrimary().orElseThrow())
                        .getReplica(shard)
                        .hasExecutor())
                .findFirst()
                .orElse(shards[0]);
        return "Tick " + tick + " has waited " + seconds + " s for shard " + namedShard + " on "
                + placement.getPrimaryName(namedShard)
                + (shards.length > 1 ? " and " + (shards.length - 1) + " more." : ".");
    }

    /** Returns whether the change raises the replica count, which a commit in the same update would not meet. */
    boolean recordLayout(
            ClusterView view, Placement placement, WorkerPool pool, String waitReason, boolean awaitsMemory) {
        RunRecord run = proposer.getRun();
        List<Activity.ShardLayout> shards = placement.shards().stream()
                .map(assignment -> describeShard(view, assignment))
                .toList();
        var layout = new RunChange.SetLayout(
                List.copyOf(pool.getNames()),
                shards,
                waitReason,
                computeReplicaCount(pool.countLiveMachines()),
                awaitsMemory,
                listExaminedDrains(view, shards));
        if (layout.equals(new RunChange.SetLayout(
                run.activity().workerNames(),
                run.activity().shards(),
                run.activity().waitReason(),
                run.submission().replicaCount(),
                run.activity().awaitsMemory(),
                run.activity().examinedWorkerNames()))) {
            return false;
        }
        proposer.addChange(layout);
        return layout.replicaCount() > run.submission().replicaCount();
    }

    /** Returns the drained workers whose own reports show that they lack every shard that has no replica in {@code shards}. */
    private List<String> listExaminedDrains(ClusterView view, List<Activity.ShardLayout> shards) {
        int[] missingShards = IntStream.range(0, shards.size())
                .filter(shard -> shards.get(shard).replicas().isEmpty())
                .toArray();
        return view.getWorkers().stream()
                .filter(worker -> missingShards.length > 0
                        && isDrained(worker)
                        && worker.health().isAvailable()
                        && worker.resources().isWritable()
                        && Arrays.stream(missingShards).noneMatch(shard -> hasCommittedTicks(view, worker, shard)))
                .map(WorkerState::name)
                .toList();
    }

    private boolean isDrained(WorkerState worker) {
        return proposer.getCluster().drainedWorkerNames().contains(worker.name());
    }

    private static boolean hasCommittedTicks(ClusterView view, WorkerState worker, int shard) {
        return worker.getReplica(shard).lastTick() >= view.shards().get(shard).committedTick();
    }

    private int computeReplicaCount(int machineCount) {
        int currentCount = proposer.getRun().submission().replicaCount();
        return machineCount > currentCount
                ? Math.max(currentCount, WorkerRegistry.limitReplicaCount(proposer.getCluster(), machineCount))
                : currentCount;
    }

    private Activity.ShardLayout describeShard(ClusterView view, ShardAssignment assignment) {
        int shard = assignment.shard();
        Optional<WorkerState> primary = assignment.findPrimary().map(view::getWorker);
        return new Activity.ShardLayout(
                primary.map(WorkerState::name).orElse(""),
                listReplicas(view, assignment),
                primary.map(worker -> worker.getReplica(shard).checkpointTick()).orElse(-1));
    }

    /**
     * A drain counts the listed workers that are not drained. So one whose disk lacks committed ticks is omitted unless enough
     * others have them. Otherwise it stays, so that a third replica that lags behind a commit does not change the layout.
     */
    private List<String> listReplicas(ClusterView view, ShardAssignment assignment) {
        int shard = assignment.shard();
        int committedTick = view.shards().get(shard).committedTick();
        List<WorkerState> holders = assignment.members().stream()
                .map(view::getWorker)
                .filter(worker -> worker.health().isAvailable()
                        && (worker.getReplica(shard).lastTick() >= 0 || committedTick < 0))
                .toList();
        if (holders.stream().noneMatch(worker -> hasCommittedTicks(view, worker, shard))) {
            return List.of();
        }
        Predicate<WorkerState> isCurrent =
                worker -> committedTick < 0 || worker.getReplica(shard).durableTick() >= committedTick;
        boolean hasEnoughCopies = holders.stream()
                        .filter(isCurrent.and(worker -> !isDrained(worker)))
                        .count()
                >= proposer.getRun().submission().getRequiredCopyCount();
        return holders.stream()
                .filter(worker -> hasEnoughCopies || isCurrent.test(worker) || isDrained(worker))
                .map(WorkerState::name)
                .toList();
    }
}
