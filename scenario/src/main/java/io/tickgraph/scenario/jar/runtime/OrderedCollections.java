package io.tickgraph.scenario.jar.runtime;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * Replaces the JDK's unmodifiable sets and maps, whose iteration order is random in each process, with ones that iterate
 * in insertion order. Like the originals, the factories refuse nulls and duplicates.
 */
public final class OrderedCollections {
    private OrderedCollections() {}

    public static <E> Set<E> createSet(E[] elements) {
        Set<E> set = copySet(Arrays.asList(elements));
        if (set.size() < elements.length) {
            throw new IllegalArgumentException("duplicate element in " + Arrays.toString(elements));
        }
        return set;
    }

    public static <E> Set<E> copySet(Collection<E> elements) {
        return Collections.unmodifiableSequencedSet(new LinkedHashSet<>(List.copyOf(elements)));
    }

    public static Map<Object, Object> createMap(Object[] keysAndValues) {
        var map = new LinkedHashMap<Object, Object>();
        for (int index = 0; index < keysAndValues.length; index += 2) {
            putUnique(map, keysAndValues[index], keysAndValues[index + 1]);
        }
        return Collections.unmodifiableSequencedMap(map);
    }

    public static <K, V> Map<K, V> createMapOfEntries(Map.Entry<K, V>[] entries) {
        return copyEntries(Arrays.asList(entries));
    }

    public static <K, V> Map<K, V> copyMap(Map<K, V> map) {
        return copyEntries(map.entrySet());
    }

    public static <E> Collector<E, ?, Set<E>> collectToSet() {
        return Collectors.collectingAndThen(
                Collectors.toCollection(LinkedHashSet<E>::new), OrderedCollections::copySet);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> collectToMap(
            Function<T, K> keyMapper, Function<T, V> valueMapper) {
        Function<T, Map.Entry<K, V>> entryMapper =
                element -> Map.entry(keyMapper.apply(element), valueMapper.apply(element));
        return Collectors.collectingAndThen(
                Collectors.mapping(entryMapper, Collectors.toList()), OrderedCollections::copyEntries);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> collectToMap(
            Function<T, K> keyMapper, Function<T, V> valueMapper, BinaryOperator<V> mergeFunction) {
        return Collectors.collectingAndThen(
                Collectors.toMap(keyMapper, valueMapper, mergeFunction, LinkedHashMap<K, V>::new),
                OrderedCollections::copyMap);
    }

    private static <K, V> Map<K, V> copyEntries(Collection<Map.Entry<K, V>> entries) {
        var map = new LinkedHashMap<K, V>();
        entries.forEach(entry -> putUnique(map, entry.getKey(), entry.getValue()));
        return Collections.unmodifiableSequencedMap(map);
    }

    private static <K, V> void putUnique(Map<K, V> map, K key, V value) {
        if (map.put(Objects.requireNonNull(key), Objects.requireNonNull(value)) != null) {
            throw new IllegalArgumentException("duplicate key: " + key);
        }
    }
}
