package io.tickgraph.engine.kernel;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.RandomStream;
import io.tickgraph.engine.jit.VectorApi;

/** {@link RandomStream} by column. Each loop mixes once, because the JIT compiler does not vectorize a larger body. */
public final class Draws {
    private Draws() {}

    /** Stores {@code stream.draw(ids[i], episodes[i], states[i] + indexOffset)} in {@code output}. */
    public static void drawForStays(
            RandomStream stream,
            long[] ids,
            long[] episodes,
            long[] states,
            int indexOffset,
            int count,
            long[] output) {
        long key = computeStayKey(stream, indexOffset);
        int vectorCount = VectorApi.countVectorized(count);
        if (vectorCount > 0) {
            DrawsSimd.drawForStays(key, ids, episodes, states, vectorCount, output);
        }
        for (int row = vectorCount; row < count; row++) {
            output[row] = RandomStream.drawWithKey(key, (states[row] << Integer.SIZE) | episodes[row]);
        }
        for (int row = vectorCount; row < count; row++) {
            output[row] = RandomStream.drawWithKey(output[row], ids[row]);
        }
    }

    /** Returns the key whose draw at {@code state << 32 | episode} is the tick key of {@link #drawForStays}. */
    static long computeStayKey(RandomStream stream, int indexOffset) {
        return stream.key() + ((long) indexOffset << Integer.SIZE) * Hashing.GAMMA;
    }

    /** Replaces each of {@code keys} with its draw at the element of {@code positions}. */
    static void drawWithKeys(long[] keys, long[] positions, int count) {
        for (int row = 0; row < count; row++) {
            keys[row] = RandomStream.drawWithKey(keys[row], positions[row]);
        }
    }

    /** Stores the draw of each of {@code keys} at one {@code position}. */
    static void drawWithKeys(long[] keys, long position, int count, long[] output) {
        long offset = position * Hashing.GAMMA;
        for (int row = 0; row < count; row++) {
            output[row] = Hashing.mix64(keys[row] + offset);
        }
    }

    /** Stores the hashes of {@code words[start..end)} in {@code output} from index 0, and returns their sum. */
    static long hashWords(long[] words, int start, int end, long[] output) {
        int vectorCount = VectorApi.countVectorized(end - start);
        long sum = vectorCount == 0 ? 0 : DrawsSimd.hashWords(words, start, vectorCount, output);
        for (int index = vectorCount; index < end - start; index++) {
            output[index] = Hashing.mix64(words[start + index]);
            sum += output[index];
        }
        return sum;
    }
}
