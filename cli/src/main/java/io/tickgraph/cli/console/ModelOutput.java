package io.tickgraph.cli.console;

import java.io.IOException;
import java.io.PrintStream;
import org.apache.commons.io.function.IOSupplier;

/** Keeps what a model jar prints apart from a command's data on stdout. */
public final class ModelOutput {
    private ModelOutput() {}

    /** Returns the result of {@code modelCode}, during which {@link System#out} is stderr. */
    public static synchronized <T> T redirectToStderr(IOSupplier<T> modelCode) throws IOException {
        PrintStream output = System.out;
        System.setOut(System.err);
        try {
            return modelCode.get();
        } finally {
            System.setOut(output);
        }
    }
}
