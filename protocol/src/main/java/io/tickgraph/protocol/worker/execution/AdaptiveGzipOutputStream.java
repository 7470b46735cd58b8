package io.tickgraph.protocol.worker.execution;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes gzip, but stores the rest of the input uncompressed if its beginning compresses poorly. */
final class AdaptiveGzipOutputStream extends GZIPOutputStream {
    private static final int SAMPLE_BYTES = 64 << 10;

    /** Above this ratio, compression costs more CPU time than the traffic that it saves; see journal/realistic-on-a-cluster.md. */
    private static final double MAX_COMPRESSED_FRACTION = 0.5;

    private boolean isSampled;

    AdaptiveGzipOutputStream(OutputStream target) throws IOException {
        super(target, SAMPLE_BYTES, /* syncFlush= */ true);
        def.setLevel(Deflater.BEST_SPEED);
    }

    @Override
    public synchronized void write(byte[] source, int offset, int length) throws IOException {
        super.write(source, offset, length);
        if (!isSampled && def.getBytesRead() >= SAMPLE_BYTES) {
            isSampled = true;
            flush();
            if (def.getBytesWritten() > MAX_COMPRESSED_FRACTION * (double) def.getBytesRead()) {
                def.setLevel(Deflater.NO_COMPRESSION);
            }
        }
    }

    /** Leaves the target open. */
    @Override
    public void close() throws IOException {
        finish();
        def.end();
    }
}
