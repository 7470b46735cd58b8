package io.tickgraph.engine.testing;

import io.tickgraph.engine.StateCapture;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

public final class Captures {
    private Captures() {}

    /** Returns the bytes of {@code capture}, and closes it. */
    public static byte[] drainCapture(StateCapture capture) throws IOException {
        try (capture) {
            var output = new ByteArrayOutputStream();
            capture.writeTo(output);
            return output.toByteArray();
        }
    }
}
