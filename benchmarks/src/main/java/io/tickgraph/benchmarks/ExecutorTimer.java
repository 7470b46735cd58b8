package io.tickgraph.benchmarks;

import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Sums the time that a program and its executors spend in each of their methods. */
final class ExecutorTimer {
    private final Map<String, LongAdder> nanosByMethod = new ConcurrentHashMap<>();

    ShardProgram wrapProgram(ShardProgram program) {
        return wrapObject(ShardProgram.class, program);
    }

    double getMillis(String methodName) {
        return getNanos(methodName).doubleValue() / 1e6;
    }

    void resetTimes() {
        nanosByMethod.clear();
    }

    private LongAdder getNanos(String methodName) {
        return nanosByMethod.computeIfAbsent(methodName, _ -> new LongAdder());
    }

    private <T> T wrapObject(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    long startNanos = System.nanoTime();
                    Object result = method.invoke(target, arguments);
                    getNanos(method.getName()).add(System.nanoTime() - startNanos);
                    return result instanceof ShardExecutor executor
                            ? wrapObject(ShardExecutor.class, executor)
                            : result;
                }));
    }
}
