package io.tickgraph.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The blobs of a {@link Disk}. Methods block and are thread-safe.
 *
 * <p>A blob is the file {@code blobs/SHA256-SIZE.v1}, which holds exactly its content; the suffix is the format version.
 * A file gets that name only after its content is durable.
 */
public final class BlobFiles {
    private static final String DIRECTORY = "blobs";
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{64})-(0|[1-9][0-9]{0,17})\\.v1");
    private static final int READ_BUFFER_BYTES = 256 << 10;

    private final Disk disk;
    private final String temporaryPrefix;
    private final AtomicLong writerCount = new AtomicLong();

    /** Opens the blobs of {@code disk}; {@code incarnation} distinguishes the temporary files of this process. */
    public BlobFiles(Disk disk, long incarnation) {
        this.disk = disk;
        temporaryPrefix = Long.toHexString(incarnation) + "-";
    }

    /** Deletes the temporary files of earlier processes and returns the stored blobs, without verifying them. */
    public List<BlobRef> recoverBlobs() throws IOException {
        List<BlobRef> blobs = new ArrayList<>();
        for (String name : disk.listDirectory(DIRECTORY)) {
            Matcher matcher = FILE_NAME.matcher(name);
            if (matcher.matches()) {
                blobs.add(new BlobRef(matcher.group(1), Long.parseLong(matcher.group(2))));
            } else if (name.endsWith(TEMPORARY_SUFFIX) && !name.startsWith(temporaryPrefix)) {
                disk.deletePath(DIRECTORY + "/" + name);
            }
        }
        if (!blobs.isEmpty()) {
            // The previous process may have been killed between a rename and the directory's fsync.
            disk.syncDirectory(DIRECTORY);
        }
        return blobs;
    }

    public BlobWriter createWriter() throws IOException {
        return new BlobWriter(
                disk, DIRECTORY + "/" + temporaryPrefix + writerCount.incrementAndGet() + TEMPORARY_SUFFIX);
    }

    /** Durably renames the file of {@code writer}, whose {@link BlobWriter#finishFile} returned {@code blob}. */
    public void publishBlob(BlobWriter writer, BlobRef blob) throws IOException {
        disk.renamePath(writer.getPath(), getPath(blob));
        disk.syncDirectory(DIRECTORY);
    }

    /** Reads the whole file and returns whether its size and hash match {@code blob}. */
    public boolean verifyContent(BlobRef blob) throws IOException {
        try (DiskFile file = disk.openFile(getPath(blob))) {
            if (file.getSizeBytes() != blob.sizeBytes()) {
                return false;
            }
            MessageDigest digest = createDigest();
            byte[] buffer = new byte[(int) Math.min(READ_BUFFER_BYTES, blob.sizeBytes())];
            for (long offset = 0; offset < blob.sizeBytes(); offset += buffer.length) {
                int length = (int) Math.min(buffer.length, blob.sizeBytes() - offset);
                file.readBytes(offset, ByteBuffer.wrap(buffer, 0, length));
                digest.update(buffer, 0, length);
            }
            return HexFormat.of().formatHex(digest.digest()).equals(blob.sha256());
        }
    }

    public byte[] readChunk(BlobRef blob, long offset, int sizeBytes) throws IOException {
        try (DiskFile file = disk.openFile(getPath(blob))) {
            byte[] chunk = new byte[sizeBytes];
            file.readBytes(offset, ByteBuffer.wrap(chunk));
            return chunk;
        }
    }

    /** Returns the path of {@code blob} within its {@link Disk}. */
    public static String getPath(BlobRef blob) {
        return DIRECTORY + "/" + blob.sha256() + "-" + blob.sizeBytes() + ".v1";
    }

    public static BlobRef computeReference(byte[] content) {
        return new BlobRef(HexFormat.of().formatHex(createDigest().digest(content)), content.length);
    }

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("The JDK provides no SHA-256 implementation", exception);
        }
    }
}
