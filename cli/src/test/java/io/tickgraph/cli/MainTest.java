package io.tickgraph.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.server.jar.ChildJvm;
import java.io.File;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
    /** The damaged class is loaded after the worker's event loop has started, and before it connects to anything. */
    @Test
    void exitsAfterErrorDuringStartOfServer(@TempDir Path directory) throws Exception {
        String config = directory.resolve("config").toString();
        try (var coordinator = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + coordinator.getLocalPort();
            String[] initArguments = {"cluster", "init", "--directory", config, "--coordinators", address};
            assertEquals(0, Main.createCommandLine(initArguments).execute(initArguments));
            assertWorkerExits(directory, config);
        }
    }

    @Test
    void failsIfStdoutCannotBeWritten(@TempDir Path directory) throws Exception {
        new CommandRunner(directory)
                .startInShell("exec >/dev/full", "--version")
                .assertExitStatus(1);
    }

    private static void assertWorkerExits(Path directory, String config) throws Exception {
        Path classes = directory.resolve("classes");
        Path damagedClass = classes.resolve("io/tickgraph/server/jar/IsolatingEngine.class");
        Files.createDirectories(damagedClass.getParent());
        Files.writeString(damagedClass, "not a class file");

        var command = new ArrayList<>(ChildJvm.createCommand(List.of(), 256 << 20, Main.class));
        command.set(command.indexOf("-cp") + 1, classes + File.pathSeparator + System.getProperty("java.class.path"));
        command.addAll(List.of("worker", "--config", config, "--host", "127.0.0.1", "--data-directory"));
        command.add(directory.resolve("data").toString());
        Path log = directory.resolve("worker.log");
        Process worker = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertTrue(worker.waitFor(30, TimeUnit.SECONDS), "The worker is still running");
            String output = Files.readString(log);
            assertEquals(1, worker.exitValue(), output);
            assertTrue(output.contains("compute threads") && output.contains("ClassFormatError"), output);
        } finally {
            worker.destroyForcibly();
        }
    }
}
