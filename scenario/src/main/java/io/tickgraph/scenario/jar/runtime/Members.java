package io.tickgraph.scenario.jar.runtime;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;

/**
 * Resolves single members of a class. {@link Class#getMethod} and {@link Class#getDeclaredFields} load the types in all
 * of its signatures, which a jar may lack if they belong to an optional dependency.
 */
final class Members {
    record Declaration(Class<?> owner, boolean isFinal) {}

    private Members() {}

    /** Finds the public instance method without parameters that {@code type} declares or inherits. */
    static Declaration findPublicMethod(Class<?> type, String name, Class<?> returnType) {
        try {
            if (!permitsPrivateLookup(type)) {
                var method = type.getMethod(name);
                return new Declaration(method.getDeclaringClass(), Modifier.isFinal(method.getModifiers()));
            }
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            MethodHandle handle = lookup.findVirtual(type, name, MethodType.methodType(returnType));
            try {
                MethodHandleInfo method = lookup.revealDirect(handle);
                return new Declaration(method.getDeclaringClass(), Modifier.isFinal(method.getModifiers()));
            } catch (IllegalArgumentException _) {
                // The method is inherited from a class that is not accessible to type.
                return findPublicMethod(type.getSuperclass(), name, returnType);
            }
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError(type + " has no method " + name, exception);
        }
    }

    /** Returns whether {@code type} itself declares the private {@code int} field {@code name}. False for the JDK. */
    static boolean declaresPrivateInt(Class<?> type, String name) {
        if (!permitsPrivateLookup(type)) {
            return false;
        }
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            return lookup.revealDirect(lookup.findGetter(type, name, int.class)).getDeclaringClass() == type;
        } catch (NoSuchFieldException | IllegalAccessException _) {
            return false;
        }
    }

    private static boolean permitsPrivateLookup(Class<?> type) {
        return !type.isArray() && !type.getModule().isNamed();
    }
}
