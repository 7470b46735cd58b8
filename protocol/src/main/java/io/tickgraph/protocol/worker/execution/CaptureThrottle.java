package io.tickgraph.protocol.worker.execution;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;

/**
 * Delays the ticks of a heavy shard while the old values of its open capture would exceed their share of the worker's
 * memory. Writing the capture frees them. A tick that writes far more than estimated aborts a checkpoint. The executor's
 * next checkpoint then assumes the worst, so that the log cannot fill the disk. A snapshot always assumes the worst.
 */
final class CaptureThrottle {
    private static final long RETRY_INTERVAL_NANOS = 20 * MILLISECOND_NANOS;

    /** Keeps a small error of the estimate from aborting a capture. */
    private static final long TOLERANCE_BYTES = 32L << 20;

    private static final int NO_TICK = Integer.MIN_VALUE;

    private final Environment environment;
    private final ShardLoader loader;
    private final ExecutorSlot slot;
    private final ShardFaults faults;
    private final int shard;
    private final Runnable onRetry;
    private boolean isCaptureOpen;
    private boolean isWaiting;

    /** The tick after which the next one was found to fit. */
    private int admittedTick = NO_TICK;

    CaptureThrottle(
            Environment environment,
            ShardLoader loader,
            ExecutorSlot slot,
            ShardFaults faults,
            int shard,
            Runnable onRetry) {
        this.environment = environment;
        this.loader = loader;
        this.slot = slot;
        this.faults = faults;
        this.shard = shard;
        this.onRetry = onRetry;
    }

    void setCaptureOpen(boolean isOpen) {
        if (loader.run.spec().isHeavy(shard)) {
            isCaptureOpen = isOpen;
            admittedTick = NO_TICK;
            loader.memory.addHeavyCaptures(loader.run.getId(), isOpen ? 1 : -1);
        }
    }

    /** Returns whether {@code loaded} must not work on its next tick yet. */
    boolean delaysTick(LoadedShard loaded) {
        return isCaptureOpen
                && admittedTick != loaded.getPosition().tick()
                && loader.run.spec().stateBytes()[shard] > loader.memory.getCaptureLimitBytes();
    }

    /** Asks the idle executor whether its next tick fits, unless it did not a moment ago. */
    void checkMemory(LoadedShard loaded) {
        if (isWaiting) {
            return;
        }
        long limitBytes = loader.memory.getCaptureLimitBytes();
        slot.runTask(
                Environment.Lane.COMPUTE,
                () -> {
                    boolean fits = loaded.executor.estimateCaptureBytes() <= limitBytes;
                    if (fits) {
                        loaded.executor.limitCaptureBytes(limitBytes + TOLERANCE_BYTES);
                    }
                    return fits;
                },
                fits -> {
                    loaded.setAwaitingCapture(!fits);
                    if (fits) {
                        admittedTick = loaded.getPosition().tick();
                    } else {
                        isWaiting = true;
                        environment.schedule(RETRY_INTERVAL_NANOS, () -> {
                            isWaiting = false;
                            onRetry.run();
                        });
                    }
                },
                failure -> faults.handleFailure(loaded.getPosition().tick() + 1, failure));
    }
}
