package io.tickgraph.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * An incremental checkpoint at {@code offset} of {@code file}. It has the blocks of a {@link CheckpointFile}, with the
 * output of a {@link DeltaEncoder} as the state. Once its tick is committed, a trailer names the tick and the base.
 */
public record DeltaFile(DiskFile file, long offset, int tick, CheckpointLayout layout) {
    private static final int MAGIC = 0x54474344;
    private static final byte COMMIT_MARKER = 'D';
    private static final int TRAILER_BYTES = Integer.BYTES + 2 * Long.BYTES + 1;

    /** The state needs a whole checkpoint: too much of it has changed or, if there is a cause, the base is damaged. */
    public static final class UnusableBaseException extends IOException {
        private static final long serialVersionUID = 1L;

        UnusableBaseException(long deltaBytes, long stateBytes) {
            super("deltaBytes=" + deltaBytes + " is too large for stateBytes=" + stateBytes);
        }

        UnusableBaseException(IOException cause) {
            super(cause);
        }
    }

    /** Receives the size of each range that was compared with the base, and may block. */
    @FunctionalInterface
    public interface Pacer {
        void paceComparison(int sizeBytes) throws IOException;
    }

    /** Writes how {@code state} differs from the base of the checkpoint at {@code path}, and returns that base. */
    public static CheckpointLayout.Base writeDelta(
            OutputStream target,
            CheckpointFile.Header header,
            CheckpointFile.StateWriter state,
            Disk disk,
            String path,
            Pacer pacer)
            throws IOException {
        boolean isBaseOpen = false;
        try (StoredCheckpoint current = StoredCheckpoint.open(disk, path)) {
            InputStream baseState =
                    current.openBase(header.runKey(), header.shard()).state();
            isBaseOpen = true;
            CheckpointLayout.Base base = current.getLayout().base();
            CheckpointFile.writeCheckpoint(target, MAGIC, header, blocks -> {
                var encoder = new DeltaEncoder(baseState, base.sizeBytes(), blocks, pacer);
                state.writeTo(encoder);
                encoder.checkComplete();
            });
            return base;
        } catch (IOException exception) {
            throw isBaseOpen ? exception : new UnusableBaseException(exception);
        }
    }

    /** Appends the trailer without which a file is no delta, once {@code tick} is committed, and syncs the file. */
    public static CheckpointLayout sealFile(DiskFile file, int tick, CheckpointLayout.Base base) throws IOException {
        file.appendBytes(ByteBuffer.allocate(TRAILER_BYTES)
                .putInt(tick)
                .putLong(base.sizeBytes())
                .putLong(base.checksums())
                .put(COMMIT_MARKER)
                .flip());
        file.syncContent();
        return new CheckpointLayout(base, base.sizeBytes() + file.getSizeBytes());
    }

    /** Reads the trailer of a file that holds only a delta. */
    public static DeltaFile openSeparate(DiskFile file) throws IOException {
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
    public LogPosition verifyBlocks(long runKey, int shard) throws IOException {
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
