package io.tickgraph.cli.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs the command line as a subprocess in one working directory. Arguments are separated by single spaces. */
public final class CommandRunner {
    private final Path directory;
    private final Map<String, String> environment;

    /** A started command, with the files that receive its stdout and stderr. */
    public record Execution(Process process, Path outputFile, Path errorFile) {
        /** Returns stdout. */
        public String assertExitStatus(int expectedStatus) throws Exception {
            try {
                int status = process.waitFor();
                assertEquals(expectedStatus, status, readErrors());
                assertFalse(readErrors().contains("\tat "), readErrors());
                return Files.readString(outputFile).strip();
            } finally {
                process.destroy();
            }
        }

        public String readErrors() throws IOException {
            return Files.readString(errorFile);
        }
    }

    public CommandRunner(Path directory) {
        this(directory, Map.of());
    }

    /** Each command gets the variables of {@code environment} in addition to those of this process. */
    public CommandRunner(Path directory, Map<String, String> environment) {
        this.directory = directory;
        this.environment = environment;
    }

    public Execution startCommand(String arguments) throws IOException {
        return startCommand(List.of(), arguments);
    }

    /** Starts the command from a shell that has executed {@code setup}, such as a redirection or a {@code ulimit}. */
    public Execution startInShell(String setup, String arguments) throws IOException {
        return startCommand(List.of("bash", "-c", setup + "; exec \"$@\"", "bash"), arguments);
    }

    private Execution startCommand(List<String> prefix, String arguments) throws IOException {
        List<String> command = new ArrayList<>(prefix);
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments.split(" ")));
        Path outputFile = Files.createTempFile(directory, "stdout-", ".txt");
        Path errorFile = Files.createTempFile(directory, "stderr-", ".txt");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.environment().remove("TICKGRAPH_CLUSTER");
        builder.environment().putAll(environment);
        return new Execution(builder.start(), outputFile, errorFile);
    }

    /** Returns stdout. */
    public String assertSuccess(String arguments) throws Exception {
        return startCommand(arguments).assertExitStatus(0);
    }

    public void assertFailure(int expectedStatus, String expectedText, String arguments) throws Exception {
        Execution execution = startCommand(arguments);
        assertEquals("", execution.assertExitStatus(expectedStatus));
        assertTrue(execution.readErrors().contains(expectedText), execution.readErrors());
    }

    public void assertSameFiles(String expectedDirectory, String actualDirectory, String... fileNames)
            throws IOException {
        for (String name : fileNames) {
            assertEquals(
                    -1,
                    Files.mismatch(
                            directory.resolve(expectedDirectory, name), directory.resolve(actualDirectory, name)),
                    "first differing byte of " + name);
        }
    }
}
