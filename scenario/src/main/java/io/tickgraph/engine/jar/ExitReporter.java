package io.tickgraph.engine.jar;

import java.util.Arrays;

/** A shutdown hook that prints where a jar called {@link System#exit}, and keeps a command from reporting success. */
public final class ExitReporter {
    private static volatile boolean keepsExitStatus;

    private ExitReporter() {}

    /** For a child process, whose parent treats every exit as a failure and reports the status. */
    public static void keepExitStatus() {
        keepsExitStatus = true;
    }

    static void installHook() {
        Runtime.getRuntime().addShutdownHook(new Thread(ExitReporter::reportExit, "jar-exit-reporter"));
    }

    private static void reportExit() {
        for (StackTraceElement[] stack : Thread.getAllStackTraces().values()) {
            String frames = JarStackTraces.formatFrames(Arrays.stream(stack)
                    .dropWhile(frame -> !(frame.getClassName().equals(Runtime.class.getName())
                            && frame.getMethodName().equals("exit")))
                    .toArray(StackTraceElement[]::new));
            if (!frames.isEmpty()) {
                System.err.println("The model ended the process" + frames);
                if (!keepsExitStatus) {
                    Runtime.getRuntime().halt(1);
                }
                return;
            }
        }
    }
}
