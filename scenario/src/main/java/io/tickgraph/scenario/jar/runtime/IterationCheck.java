package io.tickgraph.scenario.jar.runtime;

import java.lang.reflect.Modifier;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Refuses to iterate over a hash table of the JDK whose order differs between processes. Lookups remain possible. */
public final class IterationCheck {
    /** Bounds the cost of a call such as {@code map.keySet().contains(key)}. A table's keys are usually of one class. */
    private static final int MAX_INSPECTED_KEYS = 8;

    private static final Class<?> IMMUTABLE_COLLECTIONS = Set.of().getClass().getNestHost();
    private static final ClassValue<Boolean> IS_UNORDERED_JDK_TYPE = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            Class<?> implementation = Map.class.isAssignableFrom(type)
                    ? Members.findPublicMethod(type, "keySet", Set.class).owner()
                    : Members.findPublicMethod(type, "iterator", Iterator.class).owner();
            return type.getNestHost() == IMMUTABLE_COLLECTIONS
                    || (implementation.getModule().isNamed()
                            && !Modifier.isAbstract(implementation.getModifiers())
                            && !SequencedMap.class.isAssignableFrom(type)
                            && !SequencedCollection.class.isAssignableFrom(type));
        }
    };

    private IterationCheck() {}

    public static void checkOrder(@Nullable Object container) {
        if ((container instanceof Set || container instanceof Map) && IS_UNORDERED_JDK_TYPE.get(container.getClass())) {
            Set<?> keys = container instanceof Map<?, ?> map ? map.keySet() : (Set<?>) container;
            if (keys.size() > 1) {
                checkTable(container, keys);
            }
        }
    }

    /** Precedes {@code target.putAll(source)}. A wrapper or a class of the jar may keep the order of its source. */
    public static void checkCopy(@Nullable Object target, @Nullable Object source) {
        boolean hasOwnOrder = (target instanceof HashMap && !(target instanceof LinkedHashMap))
                || target instanceof SortedMap
                || target instanceof EnumMap
                || target instanceof IdentityHashMap
                || target instanceof WeakHashMap
                || target instanceof ConcurrentHashMap
                || target instanceof Hashtable;
        if (!hasOwnOrder) {
            checkOrder(source);
        }
    }

    private static void checkTable(Object container, Set<?> keys) {
        // An unmodifiable or synchronized view returns the spliterator of the table behind it.
        Class<?> spliteratorType = keys.spliterator().getClass();
        if (spliteratorType.getSimpleName().equals("EntrySpliterator")) {
            return; // The call of entrySet has checked the keys.
        }
        Class<?> table = spliteratorType.getNestHost();
        if (container.getClass().getNestHost() == IMMUTABLE_COLLECTIONS) {
            throw createError("a Set.of or Map.of that the JDK created");
        } else if (table == IdentityHashMap.class) {
            throw createError("an IdentityHashMap");
        } else if (table == HashMap.class
                || table == ConcurrentHashMap.class
                || table == WeakHashMap.class
                || container instanceof Hashtable) {
            checkKeys(keys);
        }
    }

    private static void checkKeys(Set<?> keys) {
        // HashMap orders a large bucket of incomparable keys by the JVM's own identity hash codes.
        boolean isOneBucket = keys.size() > MAX_INSPECTED_KEYS;
        int previousHash = 0;
        Iterator<?> iterator = keys.iterator();
        for (int index = 0; index < MAX_INSPECTED_KEYS && iterator.hasNext(); index++) {
            Object key = iterator.next();
            if (key != null && !HashCodes.hasReproducibleHash(key)) {
                throw createError("a hash table with a key of " + key.getClass().getTypeName()
                        + ", whose hash code differs between processes,");
            }
            isOneBucket &= key != null && !(key instanceof Comparable);
            if (isOneBucket) {
                int hash = HashCodes.hashNullable(key);
                isOneBucket = index == 0 || hash == previousHash;
                previousHash = hash;
            }
        }
        if (isOneBucket) {
            throw createError("a hash table whose keys have equal hash codes");
        }
    }

    private static NondeterminismError createError(String container) {
        return new NondeterminismError(
                "Iterating over " + container, "Use a LinkedHashMap, a LinkedHashSet or a List.");
    }
}
