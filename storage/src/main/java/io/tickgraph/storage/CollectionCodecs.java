package io.tickgraph.storage;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The codecs of containers. All but {@code Optional} are stored as a count followed by the elements. */
final class CollectionCodecs {
    private static final int MAX_INITIAL_CAPACITY = 256;

    private CollectionCodecs() {}

    static ValueCodec createOptionalCodec(ValueCodec element) {
        return new ValueCodec(
                (output, value) -> {
                    Optional<?> optional = (Optional<?>) value;
                    output.writeBoolean(optional.isPresent());
                    optional.ifPresent(content -> element.writer().accept(output, content));
                },
                input -> input.readBoolean() ? Optional.of(element.reader().apply(input)) : Optional.empty(),
                Optional::empty);
    }

    static ValueCodec createListCodec(ValueCodec element) {
        return new ValueCodec(
                (output, value) -> {
                    List<?> list = (List<?>) value;
                    output.writeUnsigned(list.size());
                    for (Object item : list) {
                        element.writer().accept(output, item);
                    }
                },
                input -> {
                    int elementCount = input.readCount(1);
                    var list = new ArrayList<Object>(Math.min(elementCount, MAX_INITIAL_CAPACITY));
                    for (int index = 0; index < elementCount; index++) {
                        list.add(element.reader().apply(input));
                    }
                    return List.copyOf(list);
                },
                List::of);
    }

    static ValueCodec createArrayCodec(Class<?> elementType, ValueCodec element) {
        Object[] empty = (Object[]) Array.newInstance(elementType, 0);
        return createListCodec(element)
                .convertType(array -> Arrays.asList((Object[]) array), list -> ((List<?>) list).toArray(empty));
    }

    static ValueCodec createSetCodec(Class<?> setType, ValueCodec element, Comparator<Object> order) {
        return createListCodec(element)
                .convertType(
                        value -> {
                            var elements = new ArrayList<Object>((Collection<?>) value);
                            if (setType != SequencedSet.class) {
                                elements.sort(order);
                            }
                            return elements;
                        },
                        stored -> {
                            var set = new LinkedHashSet<Object>((List<?>) stored);
                            checkDistinct(set.size(), (List<?>) stored);
                            return SortedSet.class.isAssignableFrom(setType)
                                    ? Collections.unmodifiableNavigableSet(new TreeSet<>(set))
                                    : Collections.unmodifiableSequencedSet(set);
                        });
    }

    static ValueCodec createMapCodec(Class<?> mapType, ValueCodec key, ValueCodec value, Comparator<Object> keyOrder) {
        var entryCodec = new ValueCodec(
                (output, entry) -> {
                    key.writer().accept(output, ((Map.Entry<?, ?>) entry).getKey());
                    value.writer().accept(output, ((Map.Entry<?, ?>) entry).getValue());
                },
                input -> Map.entry(key.reader().apply(input), value.reader().apply(input)),
                () -> Map.entry(key.defaultValue().get(), value.defaultValue().get()));
        return createListCodec(entryCodec)
                .convertType(
                        map -> {
                            var entries = new ArrayList<Map.Entry<?, ?>>(((Map<?, ?>) map).entrySet());
                            if (mapType != SequencedMap.class) {
                                entries.sort((left, right) -> keyOrder.compare(left.getKey(), right.getKey()));
                            }
                            return entries;
                        },
                        stored -> {
                            var map = new LinkedHashMap<Object, Object>();
                            for (Object entry : (List<?>) stored) {
                                map.put(((Map.Entry<?, ?>) entry).getKey(), ((Map.Entry<?, ?>) entry).getValue());
                            }
                            checkDistinct(map.size(), (List<?>) stored);
                            return SortedMap.class.isAssignableFrom(mapType)
                                    ? Collections.unmodifiableNavigableMap(new TreeMap<>(map))
                                    : Collections.unmodifiableSequencedMap(map);
                        });
    }

    private static void checkDistinct(int distinctCount, List<?> stored) {
        if (distinctCount != stored.size()) {
            throw new MalformedDataException("Only " + distinctCount + " of " + stored.size() + " keys are distinct");
        }
    }
}
