package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.ShardExecutor;
import java.io.IOException;
import java.io.InputStream;

/** An executor rejects a state that was read without an error, so it would reject every other copy too. */
final class StateDecodingException extends IOException {
    private static final long serialVersionUID = 1;

    private StateDecodingException(IOException cause) {
        super(
                "Cannot restore a checkpoint with valid checksums; check that all workers run one release: "
                        + cause.getMessage(),
                cause);
    }

    /** Restores {@code state}, and throws this class for an {@link IOException} that no read of it has caused. */
    static void restoreState(ShardExecutor executor, InputStream state) throws IOException {
        var input = new MonitoredInput(state);
        try {
            executor.restoreState(input);
        } catch (IOException exception) {
            throw input.hasFailed ? exception : new StateDecodingException(exception);
        }
    }

    private static final class MonitoredInput extends InputStream {
        private final InputStream source;
        private boolean hasFailed;

        MonitoredInput(InputStream source) {
            this.source = source;
        }

        @Override
        public int read() throws IOException {
            var value = new byte[1];
            return readNBytes(value, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(value[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            try {
                return source.read(target, offset, length);
            } catch (IOException exception) {
                hasFailed = true;
                throw exception;
            }
        }
    }
}
