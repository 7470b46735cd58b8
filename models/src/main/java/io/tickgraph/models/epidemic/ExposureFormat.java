package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexView;
import java.util.List;

/**
 * The extension of an {@link Exposure} for the scenarios that need more than its three bytes.
 *
 * <p>Above those, the payload has 20 bits of source properties, then the {@link SenderProfile}, which moves to a second
 * word if it does not fit. A second delivered word has the layer, the variant and the profile.
 */
record ExposureFormat(SenderProfile profile, int payloadBytes) {
    static final int VARIANT_BITS = 4;

    private static final int SOURCE_SHIFT = Byte.SIZE * Exposure.PAYLOAD_BYTES;
    private static final int PROFILE_SHIFT = SOURCE_SHIFT + VARIANT_BITS + Short.SIZE;
    private static final int LAYER_BITS = 9;

    static ExposureFormat selectFormat(Configuration configuration) {
        List<InterventionEntry> closures = Restrictions.listRecipientClosures(configuration.stage());
        var profile = SenderProfile.createProfile(configuration, closures);
        boolean isExtended = !closures.isEmpty();
        return new ExposureFormat(
                profile,
                isExtended
                        ? Long.BYTES * Math.ceilDiv(PROFILE_SHIFT + profile.bitCount(), Long.SIZE)
                        : Exposure.PAYLOAD_BYTES);
    }

    boolean isExtended() {
        return payloadBytes > Exposure.PAYLOAD_BYTES;
    }

    /** Broadcasts {@code payload} with the sender's profile. */
    void sendPayload(Vertex person, SignalType type, long payload, boolean repeats) {
        if (payloadBytes > Long.BYTES) {
            long[] words = {payload, profile.encodeProfile(person)};
            if (repeats) {
                person.startBroadcast(type, words);
            } else {
                person.broadcast(type, words);
            }
            return;
        }
        long word = profile.bitCount() == 0 ? payload : payload | (profile.encodeProfile(person) << PROFILE_SHIFT);
        if (repeats) {
            person.startBroadcast(type, word);
        } else {
            person.broadcast(type, word);
        }
    }

    long encodeSecondWord(EdgeSignal signal, int layer) {
        long payload = signal.getPayload(0);
        long senderProfile = payloadBytes > Long.BYTES ? signal.getPayload(1) : payload >>> PROFILE_SHIFT;
        long variant = (payload >>> SOURCE_SHIFT) & ((1 << VARIANT_BITS) - 1);
        return (((senderProfile << VARIANT_BITS) | variant) << LAYER_BITS) | layer;
    }

    static int getLayer(long secondWord) {
        return (int) secondWord & ((1 << LAYER_BITS) - 1);
    }

    VertexView decodeSender(long senderId, long secondWord) {
        return new SenderProfile.Sender(profile, senderId, secondWord >>> (LAYER_BITS + VARIANT_BITS));
    }
}
