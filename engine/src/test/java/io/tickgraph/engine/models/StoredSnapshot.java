package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.testing.ExecutorInterceptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * What a snapshot of the {@link PinnedScenario} with {@code id} holds after {@code tick}, in the encodings of release 0.2.0. As an
 * interceptor, it replaces the batches of that tick.
 *
 * @param nextGlobals those that the shards have received in the next tick
 */
record StoredSnapshot(int id, int tick, long[] nextGlobals, List<byte[]> captures, List<Outbox> outboxes)
        implements ExecutorInterceptor {
    static final StoredSnapshot NONE = new StoredSnapshot(-1, -2, new long[0], List.of(), List.of());

    record Outbox(byte[] data, int[] offsets) {}

    @Override
    public TickResult executeTick(TickCall call) {
        if (call.tick() == tick + 1) {
            assertArrayEquals(nextGlobals, call.globals(), "The layout of a stored run's globals has changed");
        }
        TickResult result = call.executeTick();
        if (call.tick() != tick) {
            return result;
        }
        Outbox stored = outboxes.get(call.shard());
        return new TickResult(
                BatchSet.createFromDenseOffsets(stored.data(), stored.offsets()),
                result.digest(),
                result.auxiliaryHash(),
                result.contributions(),
                result.nextWakeTick(),
                result.signalsSent(),
                result.signalsApplied(),
                result.output());
    }

    /** Returns a program whose executors restore the stored captures instead of those that they are given. */
    ShardProgram replaceCaptures(ShardProgram program) {
        return ExecutorInterceptor.interceptProgram(program, new ExecutorInterceptor() {
            @Override
            public TickResult executeTick(TickCall call) {
                return call.executeTick();
            }

            @Override
            public void restoreState(ShardExecutor executor, int shard, InputStream capture) throws IOException {
                executor.restoreState(new ByteArrayInputStream(captures.get(shard)));
            }
        });
    }
}
