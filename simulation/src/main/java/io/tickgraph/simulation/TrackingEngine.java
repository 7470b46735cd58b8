package io.tickgraph.simulation;

import io.tickgraph.engine.Engine;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Registers each open executor in {@code closers}, because a simulated kill does not free a process's memory. */
record TrackingEngine(Engine engine, Set<Runnable> closers) implements Engine {
    @Override
    public ShardProgram loadProgram(String scenarioJson, String graphManifestJson, byte[] modelJar) {
        return interceptMethod(
                ShardProgram.class,
                engine.loadProgram(scenarioJson, graphManifestJson, modelJar),
                "createExecutor",
                result -> trackExecutor((ShardExecutor) result));
    }

    @Override
    public GlobalPlan decodeGlobalPlan(byte[] encoded) {
        return engine.decodeGlobalPlan(encoded);
    }

    private ShardExecutor trackExecutor(ShardExecutor executor) {
        Runnable closer = executor::close;
        closers.add(closer);
        return interceptMethod(ShardExecutor.class, executor, "close", _ -> closers.remove(closer));
    }

    private static <T> T interceptMethod(Class<T> type, T target, String methodName, UnaryOperator<Object> afterCall) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        Object result = method.invoke(target, arguments);
                        return method.getName().equals(methodName) ? afterCall.apply(result) : result;
                    } catch (InvocationTargetException exception) {
                        throw exception.getCause();
                    }
                }));
    }
}
