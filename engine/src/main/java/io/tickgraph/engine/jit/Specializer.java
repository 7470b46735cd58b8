package io.tickgraph.engine.jit;

import java.io.IOException;
import java.io.InputStream;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Clones a class as a hidden class in which one object is a static constant. The JIT compiler then inlines that
 * object's methods and folds the components of records that are reachable from it. A clone is unloaded with its last
 * instance.
 */
public final class Specializer {
    private Specializer() {}

    /** Returns the constant of the clone that {@code lookup} belongs to, or null in the original class. */
    public static <C> @Nullable C getConstant(MethodHandles.Lookup lookup, Class<C> type) {
        try {
            return MethodHandles.classData(lookup, ConstantDescs.DEFAULT_NAME, type);
        } catch (IllegalAccessException exception) {
            throw new LinkageError("Cannot read the class data of " + lookup, exception);
        }
    }

    /**
     * Instantiates a clone of {@code template}, a class in the package of {@code lookup} whose only constructor takes
     * {@code constant}.
     */
    public static Object createClone(MethodHandles.Lookup lookup, Class<?> template, Object constant) {
        try (InputStream classFile = template.getResourceAsStream(template.getSimpleName() + ".class")) {
            Class<?> clone = lookup.defineHiddenClassWithClassData(
                            Objects.requireNonNull(classFile).readAllBytes(), constant, true)
                    .lookupClass();
            Constructor<?> constructor = clone.getDeclaredConstructors()[0];
            constructor.setAccessible(true);
            return constructor.newInstance(constant);
        } catch (IOException | ReflectiveOperationException exception) {
            throw new LinkageError("Cannot clone " + template.getName(), exception);
        }
    }
}
