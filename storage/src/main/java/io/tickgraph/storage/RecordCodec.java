package io.tickgraph.storage;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A binary codec derived from the components of records. Thread-safe. Equal values have equal encodings.
 *
 * <p>Components may be primitives and their boxes, {@code String}, enums, {@code byte[]}, {@code int[]}, {@code
 * long[]}, {@link ByteRanges}, arrays of other supported reference types, {@code BitSet}, {@code Optional}, {@code
 * OptionalInt}, {@code OptionalLong}, {@code List}, sets, maps, records and sealed interfaces. No value may be null.
 * Decoded collections are unmodifiable. A component declared as {@code SequencedSet} or {@code SequencedMap} keeps its
 * order; other sets and maps decode in the natural order of their keys or, without one, in that of the keys' encodings.
 *
 * <p>Stored values stay readable after these changes: appending a record component, which then decodes as zero, false,
 * empty, the first enum constant or a record of such defaults; adding or reordering enum constants and permitted
 * subtypes; moving or renaming a type or a constant, whose {@link StoredTag} identifies it.
 * A value with unknown components is malformed, so that an older version never silently drops them.
 */
public final class RecordCodec<T> {
    private final Class<T> type;
    private final ValueCodec codec;

    private RecordCodec(Class<T> type, ValueCodec codec) {
        this.type = type;
        this.codec = codec;
    }

    /** Like {@link #create}, for values that outlive a release: each subtype and constant needs a {@link StoredTag}. */
    public static <T> RecordCodec<T> createForStorage(Class<T> type) {
        return new RecordCodec<>(type, new CodecFactory(true).createCodec(type));
    }

    /**
     * Creates the codec of a record or sealed interface for messages between processes of one release. A missing {@link
     * StoredTag} is derived from the name. Throws {@link IllegalArgumentException} if {@code type} is unsupported.
     */
    public static <T> RecordCodec<T> create(Class<T> type) {
        return new RecordCodec<>(type, new CodecFactory(false).createCodec(type));
    }

    /** Creates the codec of all records that implement one of {@code sealedFamilies}. */
    public static <T> RecordCodec<T> createForFamilies(Class<T> base, List<Class<? extends T>> sealedFamilies) {
        return new RecordCodec<>(base, new CodecFactory(false).createUnionCodec(base, sealedFamilies));
    }

    public byte[] encode(T value) {
        return codec.encode(value);
    }

    /** Returns the bytes of {@link #encode} as heap buffers that share the large byte arrays of {@code value}. */
    public List<ByteBuffer> encodeSegments(T value) {
        var output = new BinaryOutput();
        codec.writer().accept(output, value);
        return output.finishSegments();
    }

    /** Writes the size of the encoded {@code value} in 4 bytes, and then its bytes. */
    void writeWithLength(DataOutputStream output, T value) throws IOException {
        List<ByteBuffer> segments = encodeSegments(value);
        output.writeInt(BinaryOutput.countBytes(segments));
        for (ByteBuffer segment : segments) {
            output.write(segment.array(), segment.arrayOffset() + segment.position(), segment.remaining());
        }
    }

    T readWithLength(DataInputStream input) throws IOException {
        return decode(input.readNBytes(input.readInt()));
    }

    /** Decodes all of {@code encoded}, or throws {@link MalformedDataException}. */
    public T decode(byte[] encoded) {
        return decodeSegments(ByteBuffer.wrap(encoded));
    }

    /** Decodes and consumes the concatenation of {@code segments}. The result shares no memory with them. */
    public T decodeSegments(ByteBuffer... segments) {
        var input = new BinaryInput(segments);
        Object value = codec.reader().apply(input);
        if (input.getRemainingBytes() != 0) {
            throw new MalformedDataException(
                    input.getRemainingBytes() + " bytes follow the encoded " + type.getSimpleName());
        }
        return type.cast(value);
    }
}
