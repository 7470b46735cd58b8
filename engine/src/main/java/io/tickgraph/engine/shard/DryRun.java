package io.tickgraph.engine.shard;

import io.tickgraph.api.Vertex;
import io.tickgraph.engine.ModelException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A call of the model whose effects on its vertex are discarded, so only state outside the fields remembers it. If a later
 * call depends on such state, its result differs from that of an execution without the dry run.
 */
final class DryRun implements InvocationHandler {
    private final Vertex vertex;

    /** The values that the call has written, by field or timer. */
    private final Map<Object, Object> writtenValues = new HashMap<>();

    private DryRun(Vertex vertex) {
        this.vertex = vertex;
    }

    /** Ignores a failure of the model, which recurs in the real call for {@code vertex}. */
    static void callMethod(Consumer<Vertex> method, Vertex vertex) {
        try {
            method.accept((Vertex) Proxy.newProxyInstance(
                    Vertex.class.getClassLoader(), new Class<?>[] {Vertex.class}, new DryRun(vertex)));
        } catch (Throwable failure) {
            ModelException.rethrowProcessError(failure);
        }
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
            default -> {}
        }
        try {
            // Every method with an effect has no result.
            return method.getReturnType() == void.class ? null : method.invoke(vertex, arguments);
        } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
        }
    }
}
