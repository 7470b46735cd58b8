package io.tickgraph.storage;

/**
 * Identifies an immutable file by content: a graph shard, a model jar, a shard snapshot or a part of an output.
 *
 * @param sha256 64 lowercase hexadecimal digits
 */
public record BlobRef(String sha256, long sizeBytes) {
    public BlobRef {
        if (sha256.length() != 64 || !sha256.chars().allMatch(BlobRef::isHexDigit) || sizeBytes < 0) {
            throw new IllegalArgumentException("Invalid blob reference: sha256 must have 64 lowercase hexadecimal "
                    + "digits and sizeBytes=" + sizeBytes + " must not be negative");
        }
    }

    private static boolean isHexDigit(int character) {
        return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'f');
    }
}
