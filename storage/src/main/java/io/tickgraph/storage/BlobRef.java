package io.tickgraph.storage;

/**
 * Identifies an immutable file by content: a graph shard, a model jar, a shard snapshot or a part of an output.
 *
 * @param sha256 64 lowercase hexadecimal digits
 */
public record BlobRef(String sha256, long sizeBytes) {
    private static final int SHA256_DIGIT_COUNT = 64;

    public BlobRef {
        if (sha256 == null || sha256.length() != SHA256_DIGIT_COUNT) {
            throw new IllegalArgumentException("A blob's sha256 has " + (sha256 == null ? 0 : sha256.length())
                    + " characters, expected " + SHA256_DIGIT_COUNT);
        }
        if (!sha256.chars().allMatch(BlobRef::isHexDigit)) {
            throw new IllegalArgumentException("A blob's sha256=" + sha256 + " is not lowercase hexadecimal");
        }
        if (sizeBytes < 0) {
            throw new IllegalArgumentException("A blob's sizeBytes=" + sizeBytes + " is negative");
        }
    }

    private static boolean isHexDigit(int character) {
        return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'f');
    }
}
