package io.tickgraph.api;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.text.Normalizer;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Maps the text ids of a graph to the numbers that models, random values and digests use. A number is the first 63 bits
 * of the SHA-256 of the text, in Unicode normal form C and UTF-8.
 *
 * @param reassignedNumbers the numbers of the ids whose hash belongs to another id of the graph
 */
public record TextIdNumbering(Map<String, Long> reassignedNumbers) {
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(TextIdNumbering::createSha256);

    /**
     * A text id and its number.
     *
     * @param text in normal form C
     * @param fingerprint 64 further bits of the SHA-256, which distinguish texts with the same hash
     */
    public record NumberedId(String text, long number, long fingerprint) {}

    public TextIdNumbering {
        reassignedNumbers = Collections.unmodifiableMap(new TreeMap<>(reassignedNumbers));
    }

    public NumberedId numberId(String id) {
        String text = Normalizer.normalize(id, Normalizer.Form.NFC);
        ByteBuffer digest = ByteBuffer.wrap(SHA_256.get().digest(text.getBytes(StandardCharsets.UTF_8)));
        long hash = digest.getLong() >>> 1;
        return new NumberedId(text, reassignedNumbers.getOrDefault(text, hash), digest.getLong());
    }

    private static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("The Java runtime has no SHA-256 provider", exception);
        }
    }
}
