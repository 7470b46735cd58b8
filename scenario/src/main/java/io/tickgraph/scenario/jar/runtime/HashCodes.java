package io.tickgraph.scenario.jar.runtime;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Hash codes of arbitrary objects, including those that {@link IdentityHashes} cannot number: arrays, lambdas, classes. */
public final class HashCodes {
    private static final ClassValue<Predicate<Object>> REPRODUCIBILITY_TESTS = new ClassValue<>() {
        @Override
        protected Predicate<Object> computeValue(Class<?> type) {
            return createReproducibilityTest(type);
        }
    };

    private HashCodes() {}

    /** Replaces a virtual call of {@link Object#hashCode}. */
    public static int hashObject(Object object) {
        return hashNullable(Objects.requireNonNull(object));
    }

    /** Replaces {@link Objects#hashCode(Object)}. */
    public static int hashNullable(@Nullable Object object) {
        return hasReproducibleHash(object) ? Objects.hashCode(object) : IdentityHashes.getIdentityHash(object);
    }

    /** Replaces {@link Objects#hash} and {@link Arrays#hashCode(Object[])}. */
    public static int hashElements(Object @Nullable [] elements) {
        if (elements == null) {
            return 0;
        }
        int hash = 1;
        for (Object element : elements) {
            hash = 31 * hash + hashNullable(element);
        }
        return hash;
    }

    /** Returns whether {@code object.hashCode()} is the same in every process. */
    static boolean hasReproducibleHash(@Nullable Object object) {
        return object == null
                || object instanceof String
                || object instanceof Integer
                || REPRODUCIBILITY_TESTS.get(object.getClass()).test(object);
    }

    private static Predicate<Object> createReproducibilityTest(Class<?> type) {
        if (Enum.class.isAssignableFrom(type)) {
            return constant -> {
                IdentityHashes.setEnumHash((Enum<?>) constant);
                return constant.hashCode() == IdentityHashes.getIdentityHash(constant);
            };
        }
        Members.Declaration method = Members.findPublicMethod(type, "hashCode", int.class);
        if (method.owner() == Object.class) {
            return _ -> false;
        }
        if (type.isRecord() && method.isFinal()) { // The compiler's implementation is final.
            return createComponentTest(type);
        }
        if (!method.owner().getModule().isNamed()) {
            return _ -> true; // The method belongs to the model API, or has been rewritten.
        }
        return object -> switch (object) {
            case Collection<?> elements -> elements.stream().allMatch(HashCodes::hasReproducibleHash);
            case Map<?, ?> map -> hasReproducibleHash(map.entrySet());
            case Map.Entry<?, ?> entry -> hasReproducibleHash(entry.getKey()) && hasReproducibleHash(entry.getValue());
            case Optional<?> optional -> hasReproducibleHash(optional.orElse(null));
            default -> true;
        };
    }

    private static Predicate<Object> createComponentTest(Class<?> recordType) {
        List<Field> fields = Arrays.stream(recordType.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers())
                        && !field.getType().isPrimitive()
                        && field.trySetAccessible())
                .toList();
        return record -> {
            try {
                for (Field field : fields) {
                    if (!hasReproducibleHash(field.get(record))) {
                        return false;
                    }
                }
                return true;
            } catch (IllegalAccessException exception) {
                throw new LinkageError("Cannot read the components of " + recordType, exception);
            }
        };
    }
}
