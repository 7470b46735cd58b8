package io.tickgraph.reference;

/** Per-vertex flags are bytes, not booleans, so that loops over them need no unpredictable branch. */
final class Flags {
    private Flags() {}

    /** Returns {@code start + index} for each positive {@code flags[index]}, ascending. No flag may be negative. */
    static int[] listSetFlags(byte[] flags, int start) {
        int count = 0;
        for (byte flag : flags) {
            count += Integer.signum(flag);
        }
        int[] vertices = new int[count];
        for (int index = 0, position = 0; position < count; index++) {
            vertices[position] = start + index;
            position += Integer.signum(flags[index]);
        }
        return vertices;
    }
}
