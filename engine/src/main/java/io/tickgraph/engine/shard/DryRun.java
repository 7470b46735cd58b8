package io.tickgraph.engine.shard;

import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Vertex;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A call of the model whose effects on its vertex are discarded, so only state outside the fields remembers it. If a later
 * call depends on such state, its result differs from that of an execution without the dry run.
 */
final class DryRun implements InvocationHandler {
    private final Vertex vertex;
    private final List<CounterTable> tables;

    /** The values that the call has written, by field or timer. */
    private final Map<Object, Object> writtenValues = new HashMap<>();

    private DryRun(Vertex vertex, List<CounterTable> tables) {
        this.vertex = vertex;
        this.tables = tables;
    }

    static void callMethod(Consumer<Vertex> method, Vertex vertex, List<CounterTable> tables) {
        method.accept((Vertex) Proxy.newProxyInstance(
                Vertex.class.getClassLoader(), new Class<?>[] {Vertex.class}, new DryRun(vertex, tables)));
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        if (method.isDefault()) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
        }
        switch (method.getName()) {
            case "setLong", "setDouble", "setTimer" -> writtenValues.put(arguments[0], arguments[1]);
            case "getLong", "getDouble", "getTimer" -> {
                if (writtenValues.containsKey(arguments[0])) {
                    return writtenValues.get(arguments[0]);
                }
            }
            case "addToCounter" -> callGroupFunctions((Vertex) proxy, (Counter) arguments[0]);
            default -> {}
        }
        try {
            // Every method with an effect has no result.
            return method.getReturnType() == void.class ? null : method.invoke(vertex, arguments);
        } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
        }
    }

    private void callGroupFunctions(Vertex proxy, Counter counter) {
        for (CounterTable table : tables) {
            if (!table.groupFunctions().isEmpty() && table.counters().contains(counter)) {
                table.groupFunctions().forEach(function -> {
                    var _ = function.applyAsLong(proxy);
                });
            }
        }
    }
}
