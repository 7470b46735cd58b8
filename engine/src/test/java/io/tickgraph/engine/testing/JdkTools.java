package io.tickgraph.engine.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.spi.ToolProvider;

public final class JdkTools {
    private JdkTools() {}

    /** Runs a tool such as {@code javac} in this process and asserts that its exit status is 0. */
    public static void runTool(String name, String... arguments) {
        assertEquals(0, ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments), name);
    }
}
