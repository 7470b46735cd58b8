package io.tickgraph.server.jar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChildJvmTest {
    @ParameterizedTest
    @ValueSource(strings = {"delete", "recreate"})
    void startsAfterTheWorkingDirectoryIsDeleted(String action, @TempDir Path directory) throws Exception {
        List<String> command = new ArrayList<>(Parent.createCommand());
        command.add(action);
        Process parent = new ProcessBuilder(command)
                .directory(Files.createDirectory(directory.resolve("scratch")).toFile())
                .redirectErrorStream(true)
                .start();

        String output = new String(parent.getInputStream().readAllBytes(), UTF_8);

        assertEquals(0, parent.waitFor(), output);
    }

    /** With an argument, deletes its working directory and exits with the status of a child. */
    static final class Parent {
        private Parent() {}

        static List<String> createCommand() {
            return ChildJvm.createCommand(List.of(), 32 << 20, Parent.class);
        }

        public static void main(String[] arguments) throws Exception {
            if (arguments.length > 0) {
                Path workingDirectory = Path.of("").toAbsolutePath();
                Files.delete(workingDirectory);
                if (arguments[0].equals("recreate")) {
                    Files.createDirectory(workingDirectory);
                }
                System.exit(ChildJvm.createProcessBuilder(createCommand())
                        .inheritIO()
                        .start()
                        .waitFor());
            }
        }
    }
}
