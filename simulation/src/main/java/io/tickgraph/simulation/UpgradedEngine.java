package io.tickgraph.simulation;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.TickResult;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * The engine of a later release, with the same results in other bytes. Each batch gets a trailer, which changes all log records,
 * checkpoints and position hashes. Like every release, it also decodes the batches that earlier ones have stored in snapshots.
 */
final class UpgradedEngine implements Engine {
    private static final long TRAILER_MAGIC = 0x7f3a_91c5_d2e8_4b06L;
    private static final int TRAILER_BYTES = Long.BYTES + Integer.BYTES;

    /** Applies to the programs that are loaded afterwards. With 0, they are those of {@link #engine}. */
    int upgradeCount;

    private final Engine engine;

    UpgradedEngine(Engine engine) {
        this.engine = engine;
    }

    @Override
    public ShardProgram loadProgram(String scenarioJson, String graphManifestJson, byte[] modelJar) {
        ShardProgram program = engine.loadProgram(scenarioJson, graphManifestJson, modelJar);
        return upgradeCount == 0 ? program : wrapCalls(ShardProgram.class, program, upgradeCount);
    }

    @Override
    public GlobalPlan decodeGlobalPlan(byte[] encoded) {
        return engine.decodeGlobalPlan(encoded);
    }

    private static <T> T wrapCalls(Class<T> type, T target, int version) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    if (method.getName().equals("executeTick")) {
                        arguments[2] = mapBatches((BatchSet) arguments[2], UpgradedEngine::removeTrailer);
                    }
                    try {
                        Object result = method.invoke(target, arguments);
                        if (result instanceof ShardExecutor executor) {
                            return wrapCalls(ShardExecutor.class, executor, version);
                        }
                        return result instanceof TickResult tick ? changeEncoding(tick, version) : result;
                    } catch (InvocationTargetException exception) {
                        throw exception.getCause();
                    }
                }));
    }

    private static TickResult changeEncoding(TickResult tick, int version) {
        BatchSet outbox = mapBatches(
                tick.outbox(),
                batch -> ByteBuffer.allocate(batch.length + TRAILER_BYTES)
                        .put(batch)
                        .putInt(version)
                        .putLong(TRAILER_MAGIC)
                        .array());
        return new TickResult(
                outbox,
                tick.digest(),
                tick.auxiliaryHash() + version,
                tick.contributions(),
                tick.nextWakeTick(),
                tick.signalsSent(),
                tick.signalsApplied(),
                tick.output());
    }

    private static byte[] removeTrailer(byte[] batch) {
        boolean hasTrailer = batch.length > TRAILER_BYTES
                && ByteBuffer.wrap(batch).getLong(batch.length - Long.BYTES) == TRAILER_MAGIC;
        return hasTrailer ? Arrays.copyOf(batch, batch.length - TRAILER_BYTES) : batch;
    }

    private static BatchSet mapBatches(BatchSet batches, UnaryOperator<byte[]> mapBatch) {
        var data = new ByteArrayOutputStream();
        var builder = new BatchSet.Builder();
        for (int index = 0; index < batches.getBatchCount(); index++) {
            data.writeBytes(mapBatch.apply(
                    Arrays.copyOfRange(batches.data(), batches.offsets()[index], batches.offsets()[index + 1])));
            builder.endBatch(batches.peers()[index], data.size());
        }
        return builder.build(data.toByteArray());
    }
}
