package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** Builds model jars against the packaged API. */
final class ModelJars {
    private ModelJars() {}

    /** Compiles {@code source} into the directory {@code classDirectory}, and returns a jar beside that directory. */
    static Path buildJar(Path source, Path classDirectory) throws IOException {
        Path apiJar = Directories.listFiles(Cli.REPOSITORY.resolve("cli/target/lib"), "tickgraph-api")
                .getFirst();
        Path jar = Path.of(classDirectory + ".jar");
        runTool("javac", "-cp", apiJar.toString(), "-d", classDirectory.toString(), source.toString());
        runTool("jar", "--create", "--file", jar.toString(), "-C", classDirectory.toString(), ".");
        return jar;
    }

    private static void runTool(String name, String... arguments) {
        assertEquals(0, ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments));
    }
}
