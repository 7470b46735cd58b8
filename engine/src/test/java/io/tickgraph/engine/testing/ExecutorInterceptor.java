package io.tickgraph.engine.testing;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.TickResult;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** Replaces the calls that a run makes to the executors of a program. Calls for different shards may be concurrent. */
public interface ExecutorInterceptor {
    /** The arguments of {@link ShardExecutor#executeTick}, and their recipient. */
    record TickCall(ShardExecutor executor, int shard, int tick, long[] globals, BatchSet inbox) {
        public TickResult executeTick() {
            return executor.executeTick(tick, globals, inbox);
        }
    }

    TickResult executeTick(TickCall call) throws Exception;

    default void prepareNextTick(ShardExecutor executor, int shard) {
        executor.prepareNextTick();
    }

    default void restoreState(ShardExecutor executor, int shard, InputStream capture) throws IOException {
        executor.restoreState(capture);
    }

    static ShardProgram interceptProgram(ShardProgram program, ExecutorInterceptor interceptor) {
        return createProxy(ShardProgram.class, (_, method, arguments) -> {
            Object result = invokeMethod(program, method, arguments);
            return result instanceof ShardExecutor executor
                    ? interceptExecutor(executor, (int) arguments[0], interceptor)
                    : result;
        });
    }

    private static ShardExecutor interceptExecutor(ShardExecutor executor, int shard, ExecutorInterceptor interceptor) {
        return createProxy(ShardExecutor.class, (_, method, arguments) -> switch (method.getName()) {
            case "executeTick" ->
                interceptor.executeTick(new TickCall(
                        executor, shard, (int) arguments[0], (long[]) arguments[1], (BatchSet) arguments[2]));
            case "prepareNextTick" -> {
                interceptor.prepareNextTick(executor, shard);
                yield null;
            }
            case "restoreState" -> {
                interceptor.restoreState(executor, shard, (InputStream) arguments[0]);
                yield null;
            }
            default -> invokeMethod(executor, method, arguments);
        });
    }

    private static @Nullable Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
        }
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
