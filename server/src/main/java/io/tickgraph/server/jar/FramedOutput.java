package io.tickgraph.server.jar;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Length-prefixed messages on the pipe to or from a child JVM. Thread-safe. */
public final class FramedOutput {
    private final DataOutputStream output;

    public FramedOutput(OutputStream output) {
        this.output = new DataOutputStream(output);
    }

    public synchronized void writeFrame(byte[] content) throws IOException {
        output.writeInt(content.length);
        output.write(content);
        output.flush();
    }

    public static byte[] readFrame(DataInputStream input) throws IOException {
        var content = new byte[input.readInt()];
        input.readFully(content);
        return content;
    }
}
