package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.storage.LogPosition;
import java.util.Optional;

/** Has one primary's graph copy verified after its ticks, while the coordinator asks for that, and records which ticks are covered. */
final class GraphCheck {
    private final CoordinatorView coordinator;
    private final GraphVerifier verifier;
    private final Replica replica;
    private final ExecutorSlot slot;
    private final ShardFaults faults;
    private final int shard;
    private final long sizeBytes;
    private State state = State.IDLE;

    /** What the executor had reached at the start of the running check, and of the last one that passed. */
    private Coverage runningCoverage = Coverage.NONE;

    private Coverage passedCoverage = Coverage.NONE;

    private enum State {
        IDLE,
        WAITING,
        RUNNING
    }

    /** The executor's position, and its last one in the log. Another executor's records may continue the log instead. */
    private record Coverage(LogPosition executed, LogPosition logged) {
        static final Coverage NONE = new Coverage(LogPosition.INITIAL, LogPosition.INITIAL);
    }

    GraphCheck(
            CoordinatorView coordinator,
            GraphVerifier verifier,
            Replica replica,
            ExecutorSlot slot,
            ShardFaults faults,
            int shard,
            long sizeBytes) {
        this.coordinator = coordinator;
        this.verifier = verifier;
        this.replica = replica;
        this.slot = slot;
        this.faults = faults;
        this.shard = shard;
        this.sizeBytes = sizeBytes;
    }

    /** Returns the last tick of the replica's log that an executor had reached before its copy was found intact, or -1. */
    int findVerifiedTick() {
        if (replica.contains(passedCoverage.executed())) {
            return passedCoverage.executed().tick();
        }
        return replica.contains(passedCoverage.logged())
                ? passedCoverage.logged().tick()
                : -1;
    }

    /** Requests a check if the commit of a logged tick waits for one. The executor may be busy. */
    void requestIfDue(int urgentTick) {
        LoadedShard loaded = slot.findLoaded();
        if (state == State.IDLE && loaded != null && coordinator.needsGraphCheck(shard) && hasUncoveredTick(loaded)) {
            state = State.WAITING;
            slot.addUser();
            verifier.addRequest(new GraphVerifier.Request(
                    sizeBytes,
                    () -> startCheck(loaded),
                    loaded::verifyTopology,
                    failure -> finishCheck(loaded, failure)));
        }
        // The request keeps a discarded executor in memory, so that the next one cannot be loaded.
        if (state == State.WAITING
                && (loaded == null || coordinator.isBarrierAwaitingCommit() || urgentTick > getCoveredTick())) {
            verifier.expediteRequests();
        }
    }

    private boolean hasUncoveredTick(LoadedShard loaded) {
        return Math.min(loaded.getPosition().tick(), replica.getLastPosition().tick()) > getCoveredTick();
    }

    private int getCoveredTick() {
        return Math.max(coordinator.getCommittedTick(), findVerifiedTick());
    }

    private void startCheck(LoadedShard loaded) {
        state = State.RUNNING;
        runningCoverage = new Coverage(loaded.getPosition(), loaded.getVerifiedPosition());
    }

    private void finishCheck(LoadedShard loaded, Optional<Throwable> failure) {
        if (failure.isPresent()) {
            slot.discardExecutor();
            faults.handleFailure(loaded.getPosition().tick(), failure.get());
        } else {
            passedCoverage = runningCoverage;
        }
        state = State.IDLE;
        slot.removeUser();
    }
}
