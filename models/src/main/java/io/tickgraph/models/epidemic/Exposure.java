package io.tickgraph.models.epidemic;

/**
 * The encoding of an exposure signal.
 *
 * <p>The sender's payload has its state and its {@link Restrictions} membership mask. The delivered word has the
 * strength of the contact, its contact class, and the mask of restrictions that apply if the recipient is a member. The
 * mask is in the lowest bits, so that it has the least influence on the order of signals along parallel edges.
 */
final class Exposure {
    static final int PAYLOAD_BYTES = 3;
    static final int MASK_BITS = 12;

    private static final int INDEX_BITS = 12;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

    private Exposure() {}

    static long encodePayload(int state, int membershipMask) {
        return ((long) state << MASK_BITS) | membershipMask;
    }

    static long encodeWord(double strength, int contactClass, int pendingMask) {
        return encodeWord(strength, 0, contactClass, pendingMask);
    }

    /** Limits {@code strength} to {@code minStrength} and the largest float. Positive floats have the order of their bits. */
    static long encodeWord(double strength, float minStrength, int contactClass, int pendingMask) {
        long strengthBits = Math.min(
                Math.max(Float.floatToRawIntBits((float) strength), Float.floatToRawIntBits(minStrength)),
                Float.floatToRawIntBits(Float.MAX_VALUE));
        return (strengthBits << Integer.SIZE) | encodePayload(contactClass, pendingMask);
    }

    /** Returns the state of a payload or the contact class of a word. */
    static int getIndex(long encoded) {
        return ((int) encoded >>> MASK_BITS) & INDEX_MASK;
    }

    static int getMask(long encoded) {
        return (int) encoded & ((1 << MASK_BITS) - 1);
    }

    static double getStrength(long word) {
        return Float.intBitsToFloat((int) (word >>> Integer.SIZE));
    }
}
