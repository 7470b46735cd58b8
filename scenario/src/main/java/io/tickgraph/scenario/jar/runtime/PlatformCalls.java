package io.tickgraph.scenario.jar.runtime;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntBinaryOperator;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces the JDK methods whose result depends on the machine, the JVM or the calling thread. */
public final class PlatformCalls {
    /** The Java release that a jar observes on every JVM. */
    public static final int JAVA_RELEASE = 25;

    public static final String THREAD_ADVICE = "Compute in the calling thread; the engine executes shards in parallel.";

    private static final StackWalker STACK_WALKER = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** The properties by which libraries select an implementation. */
    private static final Map<String, String> FIXED_PROPERTIES = Map.ofEntries(
            Map.entry("java.version", String.valueOf(JAVA_RELEASE)),
            Map.entry("java.specification.version", String.valueOf(JAVA_RELEASE)),
            Map.entry("java.runtime.name", "OpenJDK Runtime Environment"),
            Map.entry("java.vm.name", "OpenJDK 64-Bit Server VM"),
            Map.entry("os.name", "Linux"),
            Map.entry("os.arch", "unknown"),
            Map.entry("sun.arch.data.model", "64"),
            Map.entry("file.encoding", "UTF-8"),
            Map.entry("file.separator", "/"),
            Map.entry("path.separator", ":"),
            Map.entry("line.separator", "\n"));

    private PlatformCalls() {}

    public static <S> ServiceLoader<S> loadService(Class<S> service) {
        return ServiceLoader.load(service, STACK_WALKER.getCallerClass().getClassLoader());
    }

    public static ClassLoader getContextClassLoader(Thread thread) {
        return STACK_WALKER.getCallerClass().getClassLoader();
    }

    public static int getProcessorCount(Runtime runtime) {
        return 1;
    }

    public static int getParallelism() {
        return 1;
    }

    public static int getParallelism(Object pool) {
        return getParallelism();
    }

    /** Refuses the common pool, which a jar can obtain without creating a thread. */
    public static void checkExecutor(Object executor) {
        if (executor instanceof ForkJoinPool) {
            throw new NondeterminismError("java.util.concurrent.ForkJoinPool.execute", THREAD_ADVICE);
        }
    }

    public static @Nullable String getProperty(String key) {
        return getProperty(key, null);
    }

    public static @Nullable String getProperty(String key, @Nullable String defaultValue) {
        if (!FIXED_PROPERTIES.containsKey(key)) {
            checkPropertyUnset(key);
        }
        return FIXED_PROPERTIES.getOrDefault(key, defaultValue);
    }

    /** Libraries query optional settings. Hiding one that is set would silently ignore what its user intended. */
    public static void checkPropertyUnset(String key) {
        checkUnset("system property " + key, System.getProperty(key));
    }

    public static void checkVariableUnset(String name) {
        checkUnset("environment variable " + name, System.getenv(name));
    }

    public static void sortMembers(Object[] members) {
        Arrays.sort(members, Comparator.comparing(Object::toString));
    }

    public static double canonicalizeNan(double value) {
        return Double.isNaN(value) ? Double.NaN : value;
    }

    public static float canonicalizeNan(float value) {
        return Float.isNaN(value) ? Float.NaN : value;
    }

    public static void computePrefix(double[] values, DoubleBinaryOperator operator) {
        computePrefix(values, 0, values.length, operator);
    }

    public static void computePrefix(double[] values, int fromIndex, int toIndex, DoubleBinaryOperator operator) {
        for (int index = fromIndex + 1; index < toIndex; index++) {
            values[index] = operator.applyAsDouble(values[index - 1], values[index]);
        }
    }

    public static void computePrefix(int[] values, IntBinaryOperator operator) {
        computePrefix(values, 0, values.length, operator);
    }

    public static void computePrefix(int[] values, int fromIndex, int toIndex, IntBinaryOperator operator) {
        for (int index = fromIndex + 1; index < toIndex; index++) {
            values[index] = operator.applyAsInt(values[index - 1], values[index]);
        }
    }

    public static void computePrefix(long[] values, LongBinaryOperator operator) {
        computePrefix(values, 0, values.length, operator);
    }

    public static void computePrefix(long[] values, int fromIndex, int toIndex, LongBinaryOperator operator) {
        for (int index = fromIndex + 1; index < toIndex; index++) {
            values[index] = operator.applyAsLong(values[index - 1], values[index]);
        }
    }

    public static <T> void computePrefix(T[] values, BinaryOperator<T> operator) {
        computePrefix(values, 0, values.length, operator);
    }

    public static <T> void computePrefix(T[] values, int fromIndex, int toIndex, BinaryOperator<T> operator) {
        for (int index = fromIndex + 1; index < toIndex; index++) {
            values[index] = operator.apply(values[index - 1], values[index]);
        }
    }

    private static void checkUnset(String setting, @Nullable String value) {
        if (value != null) {
            throw new NondeterminismError("Reading the " + setting, "Pass the value as a parameter in the scenario.");
        }
    }
}
