package io.tickgraph.models.epidemic;

import io.tickgraph.api.VertexBlock;
import java.util.List;

/**
 * The extension of an {@link Exposure} for the scenarios that need more than its three bytes.
 *
 * <p>Above those, the payload has the variant and the infectivity, then the {@link SenderProfile}, which moves to a second
 * word if it does not fit. A second delivered word has the layer, the variant and the profile.
 */
record ExposureFormat(SenderProfile profile, int payloadBytes) {
    static final int VARIANT_BITS = 4;

    // The positive infectivities that a payload can hold.
    static final double MIN_INFECTIVITY = 0x1.004p-32;
    static final double MAX_INFECTIVITY = 0x1.ffcp31;

    private static final int SOURCE_SHIFT = Byte.SIZE * Exposure.PAYLOAD_BYTES;
    private static final int PROFILE_SHIFT = SOURCE_SHIFT + VARIANT_BITS + Short.SIZE;
    private static final int LAYER_BITS = 9;

    /** An infectivity is a float with 10 bits of mantissa, as a 16-bit difference from 1. */
    private static final int DROPPED_MANTISSA_BITS = 13;

    private static final int ONE_BITS = Float.floatToRawIntBits(1);

    static ExposureFormat selectFormat(Configuration configuration) {
        List<InterventionEntry> closures = Restrictions.listRecipientClosures(configuration.stage());
        var profile = SenderProfile.createProfile(configuration, closures);
        boolean isExtended = !closures.isEmpty()
                || hasSource(configuration.stage())
                || Schedules.mayDependOnRecipient(configuration.stage());
        return new ExposureFormat(
                profile,
                isExtended
                        ? Long.BYTES * Math.ceilDiv(PROFILE_SHIFT + profile.bitCount(), Long.SIZE)
                        : Exposure.PAYLOAD_BYTES);
    }

    /** Returns whether senders in one state can differ in variant or infectivity. */
    static boolean hasSource(Stage stage) {
        return stage.model().get("infectivity").isPresent()
                || !Variants.parseNames(stage).isEmpty();
    }

    /** Returns the bits of a payload; they are 0 for the first variant and an infectivity of 1. */
    static long encodeSource(int variant, double infectivity) {
        int difference =
                Float.floatToRawIntBits((float) infectivity + 0f) - ONE_BITS + (1 << (DROPPED_MANTISSA_BITS - 1));
        long code = Math.clamp(difference >> DROPPED_MANTISSA_BITS, Short.MIN_VALUE, Short.MAX_VALUE) & 0xFFFF;
        return ((code << VARIANT_BITS) | variant) << SOURCE_SHIFT;
    }

    static double getInfectivity(long payload) {
        int code = (short) (payload >>> (SOURCE_SHIFT + VARIANT_BITS));
        return code == Short.MIN_VALUE ? 0 : Float.intBitsToFloat(ONE_BITS + (code << DROPPED_MANTISSA_BITS));
    }

    static int getPayloadVariant(long payload) {
        return (int) (payload >>> SOURCE_SHIFT) & ((1 << VARIANT_BITS) - 1);
    }

    static int getVariant(long secondWord) {
        return (int) (secondWord >>> LAYER_BITS) & ((1 << VARIANT_BITS) - 1);
    }

    /** Returns the number of delivered words for a payload of {@code payloadBytes}. */
    static int countWords(int payloadBytes) {
        return payloadBytes > Exposure.PAYLOAD_BYTES ? 2 : 1;
    }

    boolean isExtended() {
        return payloadBytes > Exposure.PAYLOAD_BYTES;
    }

    double readInfectivity(long payload) {
        return isExtended() ? getInfectivity(payload) : 1;
    }

    /** Returns the columns of the payload words: {@code payloads}, which it may modify, with the senders' profiles. */
    long[][] addProfiles(VertexBlock senders, long[] payloads) {
        if (profile.bitCount() == 0) {
            return new long[][] {payloads};
        }
        long[] profiles = profile.encodeProfiles(senders);
        if (payloadBytes > Long.BYTES) {
            return new long[][] {payloads, profiles};
        }
        for (int row = 0; row < senders.getRowCount(); row++) {
            payloads[row] |= profiles[row] << PROFILE_SHIFT;
        }
        return new long[][] {payloads};
    }

    /** Returns the index of the payload word that has the profile. */
    int getProfileWordIndex() {
        return payloadBytes > Long.BYTES ? 1 : 0;
    }

    long encodeSecondWord(long payload, long profileWord, int layer) {
        long senderProfile = payloadBytes > Long.BYTES ? profileWord : profileWord >>> PROFILE_SHIFT;
        return (((senderProfile << VARIANT_BITS) | getPayloadVariant(payload)) << LAYER_BITS) | layer;
    }

    static int getLayer(long secondWord) {
        return (int) secondWord & ((1 << LAYER_BITS) - 1);
    }

    static long getProfile(long secondWord) {
        return secondWord >>> (LAYER_BITS + VARIANT_BITS);
    }
}
