package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.Captures.drainCapture;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.testing.ExecutorInterceptor;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** Precedes each tick of a shard with a random sequence of the calls that must change no result. */
final class PerturbingInterceptor implements ExecutorInterceptor {
    private static final int CROSS_CHECK_INTERVAL_TICKS = 11;

    private final IntFunction<ShardExecutor> baselines;
    private final List<SplittableRandom> randoms;

    /** The mean number of perturbations per capture or digest, which roll back the early work. */
    private final int captureInterval;

    /** {@code baselines} returns an unperturbed executor of a shard, which executes each tick later. */
    PerturbingInterceptor(IntFunction<ShardExecutor> baselines, int shardCount, SplittableRandom random) {
        this.baselines = baselines;
        randoms = random.splits(shardCount).map(SplittableRandom.class::cast).toList();
        captureInterval = random.nextInt(4) == 0 ? 4 : 40;
    }

    @Override
    public void prepareNextTick(ShardExecutor executor, int shard) {
        if (randoms.get(shard).nextInt(4) > 0) {
            ApiCoverage.runEarlyWork(executor::prepareNextTick);
        }
    }

    @Override
    public TickResult executeTick(TickCall call) throws IOException {
        SplittableRandom random = randoms.get(call.shard());
        while (random.nextInt(4) > 0) {
            if (random.nextInt(captureInterval) == 0) {
                compareState(call, random);
            } else {
                executeEarlyWork(call, random);
            }
        }
        call.executor().setCrossChecking((call.tick() + call.shard()) % CROSS_CHECK_INTERVAL_TICKS == 0);
        TickResult result =
                random.nextInt(captureInterval) == 0 ? executeDuringCapture(call, random) : call.executeTick();
        call.executor().setCrossChecking(false);
        return result;
    }

    private void executeEarlyWork(TickCall call, SplittableRandom random) {
        switch (random.nextInt(4)) {
            case 0 -> prepareNextTick(call.executor(), call.shard());
            case 1 -> call.executor().verifyState();
            default -> {} // More than half of the ticks must follow unverified work.
        }
    }

    private void compareState(TickCall call, SplittableRandom random) throws IOException {
        if (random.nextBoolean()) {
            assertCaptureMatches(call, call.executor().captureState(false));
        } else {
            assertEquals(
                    baselines.apply(call.shard()).computeFullDigest(),
                    call.executor().computeFullDigest(),
                    "full digest " + describeCall(call));
        }
    }

    private TickResult executeDuringCapture(TickCall call, SplittableRandom random) throws IOException {
        StateCapture capture = call.executor().captureState(false);
        while (random.nextBoolean()) {
            executeEarlyWork(call, random);
        }
        TickResult result = call.executeTick();
        prepareNextTick(call.executor(), call.shard());
        assertCaptureMatches(call, capture);
        return result;
    }

    private void assertCaptureMatches(TickCall call, StateCapture capture) throws IOException {
        byte[] actual = drainCapture(capture);
        assertArrayEquals(
                drainCapture(baselines.apply(call.shard()).captureState(false)),
                actual,
                "capture " + describeCall(call));
    }

    private static String describeCall(TickCall call) {
        return "of shard=" + call.shard() + " before tick=" + call.tick();
    }
}
