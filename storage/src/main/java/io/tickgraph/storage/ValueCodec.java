package io.tickgraph.storage;

import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The encoding of one type. Every value occupies at least one byte, which bounds element counts by the input size.
 *
 * @param defaultValue supplies the value of a record component that is absent from an older encoding
 */
record ValueCodec(BiConsumer<BinaryOutput, Object> writer, Function<BinaryInput, ?> reader, Supplier<?> defaultValue) {

    static <V> ValueCodec create(
            Class<V> type, BiConsumer<BinaryOutput, V> writer, Function<BinaryInput, V> reader, V defaultValue) {
        return new ValueCodec((output, value) -> writer.accept(output, type.cast(value)), reader, () -> defaultValue);
    }

    /** Returns the codec of a type that is stored as a value of this codec's type. */
    ValueCodec convertType(Function<Object, Object> toStored, Function<Object, Object> fromStored) {
        return new ValueCodec(
                (output, value) -> writer.accept(output, toStored.apply(value)),
                input -> fromStored.apply(reader.apply(input)),
                () -> fromStored.apply(defaultValue.get()));
    }

    byte[] encode(Object value) {
        var output = new BinaryOutput();
        writer.accept(output, value);
        return output.finishArray();
    }
}
