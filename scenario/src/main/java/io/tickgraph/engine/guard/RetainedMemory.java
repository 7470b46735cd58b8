package io.tickgraph.engine.guard;

import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that is reachable from a model's definition and static fields, and how much it has grown. */
final class RetainedMemory {
    /** Bounds the traversal's own memory to a quarter of the {@link HeapGuard}'s reserve. */
    private static final int MAX_OBJECT_COUNT = HeapGuard.RESERVE_BYTES / 128;

    private static final int MIN_OBJECT_BYTES = 16;

    private final Object definition;
    private final Collection<Class<?>> classes;
    private final long initialSizeBytes;
    private final int initialObjectCount;
    private int lastInspection = -1;
    private boolean hasGrown;

    /** @param classes a live view of the jar's loaded classes */
    RetainedMemory(Object definition, Collection<Class<?>> classes) {
        this.definition = definition;
        this.classes = classes;
        Traversal initial = traverseObjects();
        initialSizeBytes = initial.sizeBytes;
        initialObjectCount = initial.visited.size();
    }

    /** Growth by too many objects to count also exceeds the limit. Measures once per value of {@code inspection}. */
    boolean hasGrown(long limitBytes, int inspection) {
        if (!hasGrown && inspection != lastInspection) {
            lastInspection = inspection;
            Traversal current = traverseObjects();
            hasGrown = current.sizeBytes - initialSizeBytes > limitBytes
                    || (current.visited.size() == MAX_OBJECT_COUNT && initialObjectCount < MAX_OBJECT_COUNT / 2);
        }
        return hasGrown;
    }

    private Traversal traverseObjects() {
        var traversal = new Traversal();
        traversal.addObject(definition);
        classes.forEach(traversal::addStaticFields);
        while (!traversal.queue.isEmpty()) {
            traversal.addReferents(traversal.queue.remove());
        }
        return traversal;
    }

    /**
     * Breadth-first, so that a collection's array is counted before its elements. Reflection cannot read the JDK's
     * fields.
     */
    private static final class Traversal {
        final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        final ArrayDeque<Object> queue = new ArrayDeque<>();
        long sizeBytes;
        private final Map<Class<?>, List<Field>> fieldsByClass = new HashMap<>();

        void addObject(@Nullable Object object) {
            if (object == null
                    || isSharedWithProcess(object)
                    || visited.size() == MAX_OBJECT_COUNT
                    || !visited.add(object)) {
                return;
            }
            queue.add(object);
            sizeBytes += MIN_OBJECT_BYTES;
            if (object.getClass().isArray()) {
                sizeBytes += (long) Array.getLength(object) * UnsafeApi.arrayIndexScale(object.getClass());
            }
        }

        void addStaticFields(Class<?> type) {
            for (Field field : listReferenceFields(type)) {
                if (Modifier.isStatic(field.getModifiers())) {
                    addObject(UnsafeApi.getReference(
                            UnsafeApi.staticFieldBase(field), UnsafeApi.staticFieldOffset(field)));
                }
            }
        }

        void addReferents(Object object) {
            if (object instanceof Object[] elements) {
                Arrays.asList(elements).forEach(this::addObject);
            }
            for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
                for (Field field : fieldsByClass.computeIfAbsent(type, Traversal::listReferenceFields)) {
                    if (!Modifier.isStatic(field.getModifiers())) {
                        addObject(UnsafeApi.getReference(object, UnsafeApi.objectFieldOffset(field)));
                    }
                }
            }
        }

        private static boolean isSharedWithProcess(Object object) {
            return object instanceof Class
                    || object instanceof ClassLoader
                    || object instanceof Thread
                    || object instanceof Reference;
        }

        private static List<Field> listReferenceFields(Class<?> type) {
            try {
                return Arrays.stream(type.getDeclaredFields())
                        .filter(field -> !field.getType().isPrimitive())
                        .toList();
            } catch (NoClassDefFoundError _) {
                return List.of(); // A bundled library may declare a field of an optional dependency's type.
            }
        }
    }
}
