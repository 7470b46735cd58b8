package io.tickgraph.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodType;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The codecs of the types that have neither components nor type parameters. */
final class ScalarCodecs {
    private static final Map<Class<?>, ValueCodec> CODECS = new HashMap<>();

    static {
        registerCodec(Boolean.class, BinaryOutput::writeBoolean, BinaryInput::readBoolean, false);
        registerCodec(
                Byte.class,
                ScalarCodecs::writeNumber,
                input -> (byte) input.readSigned(Byte.MIN_VALUE, Byte.MAX_VALUE),
                (byte) 0);
        registerCodec(
                Short.class,
                ScalarCodecs::writeNumber,
                input -> (short) input.readSigned(Short.MIN_VALUE, Short.MAX_VALUE),
                (short) 0);
        registerCodec(
                Character.class,
                (output, value) -> output.writeSigned(value),
                input -> (char) input.readSigned(0, Character.MAX_VALUE),
                '\0');
        registerCodec(Integer.class, ScalarCodecs::writeNumber, ScalarCodecs::readInt, 0);
        registerCodec(Long.class, ScalarCodecs::writeNumber, ScalarCodecs::readLong, 0L);
        registerCodec(
                Float.class,
                (output, value) -> output.writeFixedInt(Float.floatToIntBits(value)),
                input -> Float.intBitsToFloat(input.readFixedInt()),
                0f);
        registerCodec(
                Double.class,
                (output, value) -> output.writeFixedLong(Double.doubleToLongBits(value)),
                input -> Double.longBitsToDouble(input.readFixedLong()),
                0d);
        registerCodec(
                String.class,
                (output, value) -> output.writeBytes(value.getBytes(UTF_8)),
                input -> new String(input.readBytes(), UTF_8),
                "");
        registerCodec(byte[].class, BinaryOutput::writeBytes, BinaryInput::readBytes, new byte[0]);
        registerCodec(
                ByteRanges.class,
                (output, value) -> value.writeTo(output),
                input -> ByteRanges.wrapArray(input.readBytes()),
                ByteRanges.wrapArray(new byte[0]));
        registerCodec(
                ShardSet.class,
                (output, value) -> output.writeBytes(value.bytes),
                input -> new ShardSet(input.readBytes()),
                ShardSet.EMPTY);
        registerCodec(int[].class, BinaryOutput::writeInts, BinaryInput::readInts, new int[0]);
        registerCodec(long[].class, BinaryOutput::writeLongs, BinaryInput::readLongs, new long[0]);
        registerCodec(
                OptionalInt.class,
                (output, value) -> {
                    output.writeBoolean(value.isPresent());
                    value.ifPresent(output::writeSigned);
                },
                input -> input.readBoolean() ? OptionalInt.of(readInt(input)) : OptionalInt.empty(),
                OptionalInt.empty());
        registerCodec(
                OptionalLong.class,
                (output, value) -> {
                    output.writeBoolean(value.isPresent());
                    value.ifPresent(output::writeSigned);
                },
                input -> input.readBoolean() ? OptionalLong.of(readLong(input)) : OptionalLong.empty(),
                OptionalLong.empty());
        CODECS.put(
                BitSet.class,
                new ValueCodec(
                        (output, value) -> output.writeBytes(((BitSet) value).toByteArray()),
                        input -> BitSet.valueOf(input.readBytes()),
                        BitSet::new));
    }

    private ScalarCodecs() {}

    static Optional<ValueCodec> findCodec(Class<?> type) {
        return Optional.ofNullable(CODECS.get(MethodType.methodType(type).wrap().returnType()));
    }

    private static <V> void registerCodec(
            Class<V> type, BiConsumer<BinaryOutput, V> writer, Function<BinaryInput, V> reader, V defaultValue) {
        CODECS.put(type, ValueCodec.create(type, writer, reader, defaultValue));
    }

    private static void writeNumber(BinaryOutput output, Number value) {
        output.writeSigned(value.longValue());
    }

    static int readInt(BinaryInput input) {
        return (int) input.readSigned(Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    static long readLong(BinaryInput input) {
        return input.readSigned(Long.MIN_VALUE, Long.MAX_VALUE);
    }
}
