package io.tickgraph.scenario.jar.runtime;

import io.tickgraph.api.Hashing;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Reproducible identity hash codes. An object's code is its sequence number in a scope, which is a piece of code that one
 * thread executes in the same way in every process.
 *
 * <p>An initializer scope ({@code configure} or a static initializer) numbers objects when they are constructed, since
 * any vertex may be the first to hash them. A vertex scope numbers its short-lived objects when they are first hashed,
 * so that a model that hashes none accesses no thread-local variable.
 */
public final class IdentityHashes {
    /** The {@code int} field that is added to a jar's classes. It is 0 until the object has a hash code. */
    public static final String FIELD_NAME = "$identityHash";

    private static final String VERTEX_SCOPE_NAME = "<vertex>";
    private static final long ENUM_HASH_OFFSET = UnsafeApi.objectFieldOffset(Enum.class, "hash");
    private static final ThreadLocal<@Nullable Scope> CURRENT_SCOPE = new ThreadLocal<>();
    private static final AtomicInteger OPEN_INITIALIZER_COUNT = new AtomicInteger();
    private static final ClassValue<Optional<Long>> FIELD_OFFSETS = new ClassValue<>() {
        @Override
        protected Optional<Long> computeValue(Class<?> type) {
            return Members.declaresPrivateInt(type, FIELD_NAME)
                    ? Optional.of(UnsafeApi.objectFieldOffset(type, FIELD_NAME))
                    : Optional.ofNullable(type.getSuperclass()).flatMap(this::get);
        }
    };

    /** Not volatile: a thread that reads a stale false opens its scope in {@link #assignHash}. */
    private static boolean usesVertexScopes;

    private IdentityHashes() {}

    public static void enterInitializer(String name) {
        OPEN_INITIALIZER_COUNT.incrementAndGet();
        openScope(name);
    }

    /** Also closes the scopes of nested initializers that ended with an exception. */
    public static void exitInitializer(String name) {
        closeScope(name);
    }

    /** Returns the value of {@link #FIELD_NAME} for a new object. */
    public static int createInitialHash() {
        if (OPEN_INITIALIZER_COUNT.getPlain() == 0) {
            return 0;
        }
        Scope scope = CURRENT_SCOPE.get();
        return scope != null && scope.isInitializer() ? scope.createHash() : 0;
    }

    /** Gives the result of {@link Object#clone} a hash code of its own. */
    @SuppressWarnings("ReferenceEquality")
    public static void resetHash(Object original, @Nullable Object clone) {
        if (clone != null && clone != original && clone.getClass() == original.getClass()) {
            FIELD_OFFSETS
                    .get(clone.getClass())
                    .filter(offset -> UnsafeApi.getInt(clone, offset) == UnsafeApi.getInt(original, offset))
                    .ifPresent(offset -> UnsafeApi.putInt(clone, offset, createInitialHash()));
        }
    }

    /** Replaces {@link System#identityHashCode} and {@link Object#hashCode}. */
    public static int getIdentityHash(@Nullable Object object) {
        return switch (object) {
            case null -> 0;
            case Enum<?> constant -> computeEnumHash(constant);
            case Class<?> type -> type.isHidden() ? 1 : type.getName().hashCode();
            case String text -> text.hashCode();
            default -> {
                Optional<Long> offset = FIELD_OFFSETS.get(object.getClass());
                if (offset.isEmpty()) {
                    yield 1;
                }
                int hash = UnsafeApi.getInt(object, offset.get());
                yield hash != 0 ? hash : assignHash(object, offset.get());
            }
        };
    }

    /**
     * {@link Enum#hashCode} is final, but caches its result in a field. A constant of the JDK that this process has already
     * hashed keeps its code, because a hash table may hold it.
     */
    public static void setEnumHash(Enum<?> constant) {
        UnsafeApi.compareAndSetInt(constant, ENUM_HASH_OFFSET, 0, computeEnumHash(constant));
    }

    private static int computeEnumHash(Enum<?> constant) {
        return mixHash(constant.getDeclaringClass().getName(), constant.name().hashCode());
    }

    private static int mixHash(String name, int number) {
        return Math.max(1, (int) (Hashing.mix64(((long) name.hashCode() << 32) + number) >>> 33));
    }

    private static int assignHash(Object object, long fieldOffset) {
        Scope scope = CURRENT_SCOPE.get();
        if (scope == null) {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.noneMatch(frame -> frame.getClassName().equals(ScopedProgram.class.getName())))) {
                throw new NondeterminismError(
                        "The identity hash code of a new " + object.getClass().getName(),
                        "Override hashCode in a class that an edge function, a predicate or a BlockProgram instantiates and hashes.");
            }
            usesVertexScopes = true;
            scope = openScope(VERTEX_SCOPE_NAME);
        }
        int hash = scope.createHash();
        UnsafeApi.putInt(object, fieldOffset, hash);
        return hash;
    }

    private static Scope openScope(String name) {
        var scope = new Scope(name, CURRENT_SCOPE.get());
        CURRENT_SCOPE.set(scope);
        return scope;
    }

    private static void closeScope(String name) {
        for (Scope scope = CURRENT_SCOPE.get(); scope != null; scope = scope.parent) {
            CURRENT_SCOPE.set(scope.parent);
            if (scope.isInitializer()) {
                OPEN_INITIALIZER_COUNT.decrementAndGet();
            }
            if (scope.name.equals(name)) {
                return;
            }
        }
    }

    static void enterVertex() {
        if (usesVertexScopes) {
            openScope(VERTEX_SCOPE_NAME);
        }
    }

    static void exitVertex() {
        if (usesVertexScopes) {
            closeScope(VERTEX_SCOPE_NAME);
        }
    }

    private static final class Scope {
        final String name;
        final @Nullable Scope parent;
        private int hashCount;

        Scope(String name, @Nullable Scope parent) {
            this.name = name;
            this.parent = parent;
        }

        boolean isInitializer() {
            return !name.equals(VERTEX_SCOPE_NAME);
        }

        int createHash() {
            return mixHash(name, ++hashCount);
        }
    }
}
