package io.tickgraph.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Derives the codecs of a type and of the types that it refers to, by reflection. */
final class CodecFactory {
    private final Map<Class<?>, ValueCodec> recordCodecs = new HashMap<>();
    private final boolean requiresStoredTags;

    private record Variant(int tag, ValueCodec codec) {}

    CodecFactory(boolean requiresStoredTags) {
        this.requiresStoredTags = requiresStoredTags;
    }

    ValueCodec createCodec(Type type) {
        return switch (type) {
            case ParameterizedType parameterized -> createContainerCodec(parameterized);
            case Class<?> plain when plain.isRecord() -> createRecordCodec(plain);
            case Class<?> plain when plain.isEnum() -> createEnumCodec(plain);
            case Class<?> plain when plain.isSealed() -> createUnionCodec(plain, List.of(plain));
            case Class<?> plain
            when Object[].class.isAssignableFrom(plain) ->
                CollectionCodecs.createArrayCodec(plain.componentType(), createCodec(plain.componentType()));
            case Class<?> plain -> ScalarCodecs.findCodec(plain).orElseThrow(() -> createUnsupportedError(type));
            default -> throw createUnsupportedError(type);
        };
    }

    ValueCodec createUnionCodec(Class<?> base, List<? extends Class<?>> families) {
        Map<Class<?>, Variant> variantsByClass = new HashMap<>();
        Map<Integer, Variant> variantsByTag = new HashMap<>();
        for (Class<?> type :
                families.stream().flatMap(CodecFactory::findRecords).distinct().toList()) {
            String name = type.getName().substring(type.getName().lastIndexOf('.') + 1);
            var variant = new Variant(resolveTag(type, name), createRecordCodec(type));
            variantsByClass.put(type, variant);
            registerTag(variantsByTag, variant.tag(), variant, base);
        }
        return new ValueCodec(
                (output, value) -> {
                    Variant variant = variantsByClass.get(value.getClass());
                    if (variant == null) {
                        throw new IllegalArgumentException(value.getClass() + " is in none of families=" + families);
                    }
                    output.writeFixedInt(variant.tag());
                    variant.codec().writer().accept(output, value);
                },
                input -> readTagged(input, variantsByTag, base).codec().reader().apply(input),
                () -> {
                    throw new MalformedDataException("A missing component of " + base + " has no default");
                });
    }

    private static Stream<Class<?>> findRecords(Class<?> type) {
        if (type.isRecord()) {
            return Stream.of(type);
        }
        if (!type.isSealed()) {
            throw createUnsupportedError(type);
        }
        return Arrays.stream(type.getPermittedSubclasses()).flatMap(CodecFactory::findRecords);
    }

    private ValueCodec createRecordCodec(Class<?> type) {
        ValueCodec codec = recordCodecs.get(type);
        if (codec == null) {
            // The codec is registered before its components are derived, because they may refer to this type.
            ComponentCodec[] deferredCodec = new ComponentCodec[1];
            codec = new ValueCodec(
                    (output, value) -> deferredCodec[0].writeRecord(output, value),
                    input -> deferredCodec[0].readRecord(input),
                    () -> deferredCodec[0].createDefault());
            recordCodecs.put(type, codec);
            deferredCodec[0] = new ComponentCodec(type, this);
        }
        return codec;
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal indexes a table in memory and is not stored.
    private ValueCodec createEnumCodec(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        int[] tags = new int[constants.length];
        Map<Integer, Object> constantsByTag = new HashMap<>();
        for (int index = 0; index < constants.length; index++) {
            String name = ((Enum<?>) constants[index]).name();
            tags[index] = resolveTag(getConstantField(type, name), name);
            registerTag(constantsByTag, tags[index], constants[index], type);
        }
        return new ValueCodec(
                (output, value) -> output.writeFixedInt(tags[((Enum<?>) value).ordinal()]),
                input -> readTagged(input, constantsByTag, type),
                () -> constants[0]);
    }

    private ValueCodec createContainerCodec(ParameterizedType type) {
        Class<?> container = (Class<?>) type.getRawType();
        Type[] arguments = type.getActualTypeArguments();
        ValueCodec firstArgumentCodec = createCodec(arguments[0]);
        if (container == Optional.class) {
            return CollectionCodecs.createOptionalCodec(firstArgumentCodec);
        }
        if (container == List.class) {
            return CollectionCodecs.createListCodec(firstArgumentCodec);
        }
        Comparator<Object> keyOrder = createKeyOrder(arguments[0], firstArgumentCodec);
        if (Set.class.isAssignableFrom(container) && container.isAssignableFrom(NavigableSet.class)) {
            return CollectionCodecs.createSetCodec(container, firstArgumentCodec, keyOrder);
        }
        if (container.isAssignableFrom(NavigableMap.class)) {
            return CollectionCodecs.createMapCodec(container, firstArgumentCodec, createCodec(arguments[1]), keyOrder);
        }
        throw createUnsupportedError(type);
    }

    @SuppressWarnings("unchecked") // Both operands have keyType, which is Comparable.
    private static Comparator<Object> createKeyOrder(Type keyType, ValueCodec keyCodec) {
        if (keyType instanceof Class<?> plain && Comparable.class.isAssignableFrom(plain)) {
            return (left, right) -> ((Comparable<Object>) left).compareTo(right);
        }
        return Comparator.comparing(keyCodec::encode, Arrays::compareUnsigned);
    }

    private static Field getConstantField(Class<?> enumType, String name) {
        try {
            return enumType.getField(name);
        } catch (NoSuchFieldException exception) {
            throw new IllegalStateException(enumType + " has no field for constant " + name, exception);
        }
    }

    private int resolveTag(AnnotatedElement member, String name) {
        StoredTag storedTag = member.getAnnotation(StoredTag.class);
        if (storedTag != null) {
            return storedTag.value();
        }
        if (requiresStoredTags) {
            throw new IllegalArgumentException(name + " is part of a stored type and needs a @StoredTag");
        }
        var checksum = new CRC32C();
        checksum.update(name.getBytes(UTF_8));
        return (int) checksum.getValue();
    }

    private static <V> void registerTag(Map<Integer, V> valuesByTag, int tag, V value, Class<?> type) {
        if (valuesByTag.put(tag, value) != null) {
            throw new IllegalArgumentException("Two members of " + type + " have tag=" + Integer.toHexString(tag));
        }
    }

    private static <V> V readTagged(BinaryInput input, Map<Integer, V> valuesByTag, Class<?> type) {
        int tag = input.readFixedInt();
        V value = valuesByTag.get(tag);
        if (value == null) {
            throw new MalformedDataException("Unknown tag=" + Integer.toHexString(tag) + " for " + type);
        }
        return value;
    }

    private static IllegalArgumentException createUnsupportedError(Type type) {
        return new IllegalArgumentException("RecordCodec does not support type=" + type.getTypeName());
    }
}
