package io.tickgraph.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * An incremental checkpoint at {@code offset} of {@code file}, which releases up to 0.2.0 wrote. It has the blocks of a
 * {@link CheckpointFile}, with the input of a {@link DeltaDecoder} as the state, and a trailer with the tick and the base.
 */
record DeltaFile(DiskFile file, long offset, int tick, CheckpointLayout layout) {
    private static final int MAGIC = 0x54474344;
    private static final byte COMMIT_MARKER = 'D';
    private static final int TRAILER_BYTES = Integer.BYTES + 2 * Long.BYTES + 1;

    /** Reads the trailer of a file that holds only a delta. */
    static DeltaFile openSeparate(DiskFile file) throws IOException {
        long sizeBytes = file.getSizeBytes();
        ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES);
        file.readBytes(Math.max(0, sizeBytes - TRAILER_BYTES), trailer);
        int tick = trailer.rewind().getInt();
        var base = new CheckpointLayout.Base(trailer.getLong(), trailer.getLong());
        if (trailer.get() != COMMIT_MARKER) {
            throw new IOException("A checkpoint file of sizeBytes=" + sizeBytes + " has no commit marker");
        }
        return new DeltaFile(file, 0, tick, new CheckpointLayout(base, base.sizeBytes() + sizeBytes));
    }

    /** Reads the trailer of a file that holds a base and then its delta. */
    static DeltaFile openAppended(DiskFile file) throws IOException {
        DeltaFile delta = openSeparate(file);
        if (!delta.appliesTo(file)) {
            throw new IOException("The delta of tick=" + delta.tick + " does not follow its base");
        }
        CheckpointLayout.Base base = delta.layout.base();
        return new DeltaFile(file, base.sizeBytes(), delta.tick, new CheckpointLayout(base, file.getSizeBytes()));
    }

    /** Verifies every block, and returns the position. */
    LogPosition verifyBlocks(long runKey, int shard) throws IOException {
        CheckpointFile.Reader reader = openBlocks(runKey, shard);
        reader.state().transferTo(OutputStream.nullOutputStream());
        return reader.header().position();
    }

    boolean appliesTo(DiskFile mainFile) throws IOException {
        long baseBytes = layout.base().sizeBytes();
        return baseBytes <= mainFile.getSizeBytes()
                && CheckpointFile.readLayout(mainFile, baseBytes).base().equals(layout.base());
    }

    CheckpointFile.Reader applyTo(CheckpointFile.Reader base) throws IOException {
        CheckpointFile.Reader reader =
                openBlocks(base.header().runKey(), base.header().shard());
        return new CheckpointFile.Reader(reader.header(), new DeltaDecoder(base.state(), reader.state()));
    }

    private CheckpointFile.Reader openBlocks(long runKey, int shard) throws IOException {
        CheckpointFile.Reader reader =
                CheckpointFile.openReader(DiskStreams.openInput(file, offset), MAGIC, runKey, shard);
        if (reader.header().position().tick() != tick) {
            throw new IOException("The delta for shard=" + shard + " does not match tick=" + tick + " of its trailer");
        }
        return reader;
    }
}
