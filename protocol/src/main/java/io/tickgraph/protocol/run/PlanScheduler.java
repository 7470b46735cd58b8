package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.PlacementTiming;
import io.tickgraph.protocol.TaskScope;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when and where plans are computed. While ticks are running, that is a compute thread, because a plan of the
 * main job takes as long as a tick. Otherwise the run may be waiting for the plan, and the event loop computes it,
 * except for the first plan of a large run: in code that is not yet compiled, that outlasts the coordinator's heartbeats.
 */
final class PlanScheduler {
    /** A periodic plan leaves the event loop to other runs for this many times its own duration there. */
    private static final int IDLE_NANOS_PER_PLAN_NANO = 4;

    private static final int MIN_LARGE_RUN_SHARD_COUNT = 128;

    private final Environment environment;
    private final PlacementTiming timing;
    private final Supplier<Optional<PlacementDriver.Request>> createRequest;
    private final BooleanSupplier isTickRunning;
    private final ObjLongConsumer<PlacementDriver.Round> applyPlan;
    private @Nullable TaskScope computation;
    private boolean isScheduled;
    private boolean isUrgentPlanDue;
    private long lastPlanNanos;
    private long requestCount;

    /** The duration of the last plan that the event loop computed. Limited, since it may include a pause of the process. */
    private long loopPlanNanos;

    /** {@code applyPlan} also takes the time that the plan has taken of the event loop. */
    PlanScheduler(
            Environment environment,
            Supplier<Optional<PlacementDriver.Request>> createRequest,
            BooleanSupplier isTickRunning,
            ObjLongConsumer<PlacementDriver.Round> applyPlan) {
        this.environment = environment;
        this.createRequest = createRequest;
        this.isTickRunning = isTickRunning;
        this.applyPlan = applyPlan;
        timing = environment.getSettings().placement();
        lastPlanNanos = environment.getNanos();
    }

    /** No commit may be proposed meanwhile: the plan might remove a replica on which that commit relies. */
    boolean isComputing() {
        return computation != null;
    }

    /**
     * Abandons a plan that is being computed, and starts another once the pending events are handled.
     *
     * @param isUrgent whether the event loop should compute it even while a tick is open
     */
    void requestPlan(boolean isUrgent) {
        isUrgentPlanDue |= isUrgent;
        endComputation();
        schedulePlan(0);
    }

    /** Once the releases have left, the event loop is idle until the first report. */
    void handleRelease() {
        if (environment.getNanos() - lastPlanNanos >= timing.planIntervalNanos()) {
            schedulePlan(MILLISECOND_NANOS);
        }
    }

    void planIfOverdue() {
        long intervalNanos = isTickRunning.getAsBoolean()
                ? timing.planIntervalNanos() * 5 / 4
                : Math.max(timing.idlePlanIntervalNanos(), (1 + IDLE_NANOS_PER_PLAN_NANO) * loopPlanNanos);
        boolean isComputingFirstPlan = requestCount == 1 && isComputing();
        if (environment.getNanos() - lastPlanNanos >= intervalNanos && !isComputingFirstPlan) {
            startPlan();
        }
    }

    private void schedulePlan(long delayNanos) {
        if (!isScheduled) {
            isScheduled = true;
            environment.schedule(delayNanos, () -> {
                isScheduled = false;
                startPlan();
            });
        }
    }

    private void startPlan() {
        boolean usesEventLoop = isUrgentPlanDue || isComputing() || !isTickRunning.getAsBoolean();
        isUrgentPlanDue = false;
        endComputation();
        lastPlanNanos = environment.getNanos();
        PlacementDriver.Request request = createRequest.get().orElse(null);
        if (request == null) {
            return;
        }
        boolean isFirstOfLargeRun =
                ++requestCount == 1 && request.previous().shards().size() >= MIN_LARGE_RUN_SHARD_COUNT;
        if (usesEventLoop && !isFirstOfLargeRun) {
            applyPlan.accept(request.computeRound(), environment.getNanos() - lastPlanNanos);
            loopPlanNanos = Math.min(environment.getNanos() - lastPlanNanos, SECOND_NANOS);
            return;
        }
        long loopNanos = environment.getNanos() - lastPlanNanos;
        computation = new TaskScope(environment);
        computation.submit(
                Environment.Lane.COMPUTE,
                request::computeRound,
                round -> {
                    endComputation();
                    applyPlan.accept(round, loopNanos);
                },
                failure -> {
                    throw new IllegalStateException("Cannot compute a placement", failure);
                });
    }

    private void endComputation() {
        if (computation != null) {
            computation.close(() -> {});
            computation = null;
        }
    }
}
