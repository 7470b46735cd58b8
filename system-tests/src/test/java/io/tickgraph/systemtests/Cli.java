package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Starts {@code bin/tickgraph} in a working directory. */
final class Cli implements AutoCloseable {
    static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();

    /** {@code system-tests/create-fixture} sets the property to the launcher of a release. */
    private static final Path LAUNCHER = REPOSITORY.resolve(System.getProperty("launcher", "bin/tickgraph"));

    private final Path directory;
    private final List<Process> processes = new CopyOnWriteArrayList<>();
    private final Map<String, String> environment = new HashMap<>();

    /** Except for {@code reference}, the processes of a test are too short-lived to benefit from the C2 compiler. */
    private String javaOptions = "-XX:TieredStopAtLevel=1";

    record Result(int exitStatus, String stdout, String stderr) {}

    record Invocation(List<String> command, Process process, Path stdoutFile, Path stderrFile) {
        Result waitForExit(int expectedStatus) throws Exception {
            Polling.waitUntil("the exit of " + command, () -> !process.isAlive());
            var result = new Result(process.exitValue(), Files.readString(stdoutFile), Files.readString(stderrFile));
            assertEquals(expectedStatus, result.exitStatus(), () -> command + "\n" + result.stdout() + result.stderr());
            return result;
        }
    }

    Cli(Path directory) {
        this.directory = directory;
    }

    void useDefaultJavaOptions() {
        javaOptions = "";
    }

    /** Applies to the commands and processes that start later. */
    void addJavaOption(String option) {
        javaOptions += " " + option;
    }

    /** Applies to the commands and processes that start later. */
    void addEnvironment(Map<String, String> variables) {
        environment.putAll(variables);
    }

    /** Runs a command that must succeed, and returns its stdout. */
    String runCommand(Object... arguments) throws Exception {
        return startCommand(arguments).waitForExit(0).stdout();
    }

    /** An argument that is a list stands for its elements. */
    Invocation startCommand(Object... arguments) throws IOException {
        List<String> command = Stream.concat(Stream.of(LAUNCHER), Arrays.stream(arguments))
                .flatMap(argument -> argument instanceof List<?> list ? list.stream() : Stream.of(argument))
                .map(String::valueOf)
                .toList();
        String name = "command-" + processes.size() + "-" + command.get(1);
        Path stdoutFile = directory.resolve(name + ".stdout");
        Path stderrFile = directory.resolve(name + ".stderr");
        var builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(stdoutFile.toFile())
                .redirectError(stderrFile.toFile());
        builder.environment().keySet().removeIf(key -> key.equals("TICKGRAPH_CLUSTER") || key.startsWith("AWS_"));
        builder.environment().putAll(environment);
        builder.environment().put("TICKGRAPH_NO_BUILD", "1");
        String compilerOptions = command.get(1).equals("reference") ? "" : javaOptions;
        builder.environment().put("TICKGRAPH_JAVA_OPTIONS", compilerOptions + " -Djava.io.tmpdir=" + directory);
        Process process = builder.start();
        processes.add(process);
        process.getOutputStream().close();
        return new Invocation(command, process, stdoutFile, stderrFile);
    }

    @Override
    public void close() {
        for (Process process : processes) {
            if (process.isAlive()) {
                List<ProcessHandle> descendants = process.descendants().toList();
                process.destroyForcibly();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
        }
    }
}
