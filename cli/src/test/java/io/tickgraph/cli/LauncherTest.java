package io.tickgraph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests {@code bin/tickgraph} with scripts in place of Java and Maven. */
@Timeout(60)
class LauncherTest {
    @TempDir
    private Path directory;

    private Path checkout;

    @BeforeEach
    void createCheckout() throws IOException {
        checkout = directory.resolve("a checkout");
        for (String script : List.of("bin/tickgraph", "bin/find-jdk.sh", "bin/startup-cache.sh")) {
            writeFile(checkout.resolve(script), Files.readString(Path.of("..", script)));
        }
        for (String source : List.of("pom.xml", "cli/pom.xml", "cli/src/main/Main.java")) {
            writeFile(checkout.resolve(source), "original");
        }
        writeFile(directory.resolve("jdk/release"), "JAVA_VERSION=\"25.0.1\"\n");
        writeFile(directory.resolve("jdk/bin/java"), "#!/bin/sh\nprintf '%s\\n' $$ \"$@\"\n");
        writeFile(
                directory.resolve("tools/mvn"),
                "#!/bin/sh\necho build >>../builds.txt\nsleep 0.2\nmkdir -p cli/target\necho jar >cli/target/tickgraph.jar\n");
        writeFile(directory.resolve("builds.txt"), "");
        Files.createSymbolicLink(directory.resolve("tools/tickgraph"), checkout.resolve("bin/tickgraph"));
    }

    @Test
    void buildsOnceUnderConcurrentUse() throws Exception {
        for (Process process : List.of(startLauncher(), startLauncher(), startLauncher())) {
            assertExecutesJava(process);
        }
        assertEquals(1, countBuilds());
    }

    @Test
    void rebuildsOnlyIfSourceContentChanges() throws Exception {
        assertExecutesJava(startLauncher());
        Files.setLastModifiedTime(checkout.resolve("cli/target/tickgraph.jar"), FileTime.fromMillis(0));
        assertExecutesJava(startLauncher());
        assertEquals(1, countBuilds());

        writeFile(checkout.resolve("cli/src/main/Main.java"), "changed");
        assertExecutesJava(startLauncher());
        assertEquals(2, countBuilds());
    }

    @Test
    void runsReleaseWithoutBuilding() throws Exception {
        writeFile(checkout.resolve("tickgraph.jar"), "jar");
        assertExecutesJava(startLauncher());
        assertEquals(0, countBuilds());
    }

    /** {@code LANGUAGE} takes precedence over the locale for the C library's messages. */
    @Test
    void disablesTranslationOfSystemErrors() throws Exception {
        writeFile(directory.resolve("jdk/bin/java"), "#!/bin/sh\necho \"$LANGUAGE\"\n");
        assertEquals(List.of("C"), listJavaArguments("worker"));
    }

    @Test
    void failsIfBuildFails() throws Exception {
        writeFile(directory.resolve("tools/mvn"), "#!/bin/sh\nexit 1\n");
        Process process = startLauncher();
        assertEquals(0, process.getInputStream().readAllBytes().length);
        assertEquals(1, process.waitFor());
    }

    @ParameterizedTest
    @ValueSource(strings = {"tickgraph.jar", "lib/models.jar", "worker.aot", "worker.aot.cksum", "../jdk/release"})
    void usesStartupCacheOnlyWithUnchangedFiles(String changedName) throws Exception {
        for (String name : List.of("tickgraph.jar", "lib/models.jar", "worker.aot")) {
            writeFile(checkout.resolve(name), "original");
        }
        var creation = new ProcessBuilder(
                        "bash",
                        "-c",
                        "source bin/startup-cache.sh;"
                                + " format_cache_checksums worker.aot \"$(compute_build_checksum .)\" >worker.aot.cksum")
                .directory(checkout.toFile());
        creation.environment().put("JAVA_HOME", directory.resolve("jdk").toString());
        assertEquals(0, creation.start().waitFor());
        String option = "-XX:AOTCache=" + checkout.toRealPath().resolve("worker.aot");
        Files.setLastModifiedTime(checkout.resolve("tickgraph.jar"), FileTime.fromMillis(10_000));
        assertTrue(listJavaArguments("worker").contains(option));
        assertFalse(listJavaArguments("coordinator").contains(option));

        Path changed = checkout.resolve(changedName);
        FileTime modificationTime = Files.getLastModifiedTime(changed);
        Files.writeString(changed, "changed", StandardOpenOption.APPEND);
        Files.setLastModifiedTime(changed, modificationTime);
        assertFalse(listJavaArguments("worker").contains(option));
    }

    private List<String> listJavaArguments(String command) throws IOException {
        return new String(startLauncher(command).getInputStream().readAllBytes(), UTF_8)
                .lines()
                .toList();
    }

    private Process startLauncher() throws IOException {
        return startLauncher("two words");
    }

    private Process startLauncher(String argument) throws IOException {
        var builder = new ProcessBuilder(directory.resolve("tools/tickgraph").toString(), argument);
        builder.environment().keySet().removeIf(name -> name.startsWith("TICKGRAPH_"));
        builder.environment().put("JAVA_HOME", directory.resolve("jdk").toString());
        builder.environment().put("PATH", directory.resolve("tools") + ":" + System.getenv("PATH"));
        return builder.start();
    }

    private static void assertExecutesJava(Process process) throws Exception {
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor());
        assertTrue(output.startsWith(process.pid() + "\n") && output.endsWith("/tickgraph.jar\ntwo words\n"), output);
    }

    private int countBuilds() throws IOException {
        return Files.readAllLines(directory.resolve("builds.txt")).size();
    }

    private static void writeFile(Path file, String content) throws IOException {
        PathUtils.createParentDirectories(file);
        Files.setPosixFilePermissions(Files.writeString(file, content), PosixFilePermissions.fromString("rwx------"));
    }
}
