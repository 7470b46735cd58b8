package io.tickgraph.server.jar;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** The command of a JVM that executes a jar's code. */
public final class ChildJvm {
    /** The heap in which a model is configured at its submission, and the least in which it is executed. */
    public static final long MIN_HEAP_BYTES = 1L << 30;

    /** The options without which the engine does not run. */
    public static final List<String> ENGINE_OPTIONS = List.of(
            "-Djava.library.path=" + System.getProperty("java.library.path"),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED");

    /** 128 plus SIGHUP, SIGINT, SIGKILL or SIGTERM. */
    public static final Set<Integer> EXTERNAL_SIGNAL_STATUSES = Set.of(129, 130, 137, 143);

    private static final int MAX_SKIPPED_HASH_COUNT = 1 << 14;

    private ChildJvm() {}

    /**
     * Skips a random number of the calling thread's identity hash codes. HotSpot seeds them from a constant, so two JVMs
     * with the same start-up could otherwise assign equal ones, and agree on a result that depends on them.
     */
    public static void randomizeIdentityHashes() {
        for (int count = ThreadLocalRandom.current().nextInt(MAX_SKIPPED_HASH_COUNT); count > 0; count--) {
            var _ = System.identityHashCode(new Object());
        }
    }

    /** A JVM cannot start in a deleted directory, so the child uses the root if this process has lost its own. */
    public static ProcessBuilder createProcessBuilder(List<String> command) {
        Path workingDirectory = Path.of("").toAbsolutePath();
        var builder = new ProcessBuilder(command);
        // By its path, the directory is found also if it was deleted and created again.
        return builder.directory(Files.isExecutable(workingDirectory) ? workingDirectory.toFile() : new File("/"));
    }

    /** Returns the command that runs {@code mainClass} on the JDK and the class path of this process. */
    public static List<String> createCommand(List<String> options, long heapBytes, Class<?> mainClass) {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ENGINE_OPTIONS);
        command.addAll(options);
        command.addAll(List.of(
                "-Xmx" + (heapBytes >> 20) + "m",
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=/dev/null",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
        return command;
    }
}
