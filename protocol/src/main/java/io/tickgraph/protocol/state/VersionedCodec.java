package io.tickgraph.protocol.state;

import io.tickgraph.storage.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The stored form of states, commands and histories: one byte with the format version, then the record. */
final class VersionedCodec<T> {
    static final byte FORMAT_VERSION = 5;

    private final String typeName;
    private final byte writtenVersion;
    private final RecordCodec<T> codec;

    VersionedCodec(Class<T> type) {
        this(type, FORMAT_VERSION);
    }

    VersionedCodec(Class<T> type, int writtenVersion) {
        this.writtenVersion = (byte) writtenVersion;
        typeName = type.getSimpleName();
        codec = RecordCodec.createForStorage(type);
    }

    byte[] encodeValue(T value) {
        byte[] body = codec.encode(value);
        return ByteBuffer.allocate(body.length + 1)
                .put(writtenVersion)
                .put(body)
                .array();
    }

    T decodeValue(byte[] encoded) {
        if (encoded.length == 0 || encoded[0] < 1 || encoded[0] > FORMAT_VERSION) {
            throw new IllegalStateException("A stored " + typeName + " has formatVersion="
                    + (encoded.length == 0 ? "none" : encoded[0]) + ", expected 1.." + FORMAT_VERSION
                    + ". Start this coordinator with the release that wrote it, or a later one.");
        }
        return codec.decodeSegments(ByteBuffer.wrap(encoded).position(1));
    }

    static int getVersion(byte[] encoded) {
        return encoded[0];
    }

    /** Returns the form for blobs. Its first byte, that of a zlib stream, is no format version. */
    byte[] encodeCompressed(T value) {
        var output = new ByteArrayOutputStream();
        try (var deflater = new Deflater(Deflater.BEST_SPEED);
                var compressor = new DeflaterOutputStream(output, deflater)) {
            compressor.write(encodeValue(value));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }

    /** Also decodes the blobs of format version 1, which are not compressed. */
    T decodeCompressed(byte[] encoded) {
        if (getVersion(encoded) == 1) {
            return decodeValue(encoded);
        }
        try (var decompressor = new InflaterInputStream(new ByteArrayInputStream(encoded))) {
            return decodeValue(decompressor.readAllBytes());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
