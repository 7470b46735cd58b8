package io.tickgraph.engine.local;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Writes and reads arrays, each after its length. The input is trusted, so its checksum must have been verified. */
public final class ArrayStreams {
    private ArrayStreams() {}

    public static void writeBytes(DataOutput output, byte[] values) throws IOException {
        output.writeInt(values.length);
        output.write(values);
    }

    public static byte[] readBytes(DataInput input) throws IOException {
        var values = new byte[input.readInt()];
        input.readFully(values);
        return values;
    }

    public static void writeInts(DataOutput output, int[] values) throws IOException {
        output.writeInt(values.length);
        for (int value : values) {
            output.writeInt(value);
        }
    }

    public static int[] readInts(DataInput input) throws IOException {
        var values = new int[input.readInt()];
        for (int index = 0; index < values.length; index++) {
            values[index] = input.readInt();
        }
        return values;
    }

    public static void writeLongs(DataOutput output, long[] values) throws IOException {
        output.writeInt(values.length);
        for (long value : values) {
            output.writeLong(value);
        }
    }

    public static long[] readLongs(DataInput input) throws IOException {
        var values = new long[input.readInt()];
        for (int index = 0; index < values.length; index++) {
            values[index] = input.readLong();
        }
        return values;
    }
}
