package io.tickgraph.scenario.jar;

import java.util.Arrays;
import java.util.Map;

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
        for (Map.Entry<Thread, StackTraceElement[]> stack :
                Thread.getAllStackTraces().entrySet()) {
            String frames = JarStackTraces.formatFrames(Arrays.stream(stack.getValue())
                    .dropWhile(frame -> !(frame.getClassName().equals(Runtime.class.getName())
                            && frame.getMethodName().equals("exit")))
                    .toArray(StackTraceElement[]::new));
            if (!frames.isEmpty()) {
                System.err.println("The model ended the process in " + stack.getKey() + frames);
                if (!keepsExitStatus) {
                    Runtime.getRuntime().halt(1);
                }
                return;
            }
        }
    }
}
