package io.tickgraph.cli.cluster;

import io.tickgraph.server.security.PrivateFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Launches processes in one new session, so that they outlive the terminal. With autogroup scheduling, Linux divides the CPU
 * equally between sessions and compares thread priorities only within one. See journal/thread-priorities.md.
 */
final class ProcessSession {
    private static final Path SETSID_PATH = Path.of("/usr/bin/setsid");
    private static final int MAX_POLL_COUNT = 5000;

    private ProcessSession() {}

    /** Returns the pids by name. Their parent is a shell that ends with the last of them. */
    static Map<String, Long> launchProcesses(List<LocalProcess> processes, boolean isTemporary)
            throws IOException, InterruptedException {
        if (processes.isEmpty()) {
            return Map.of();
        }
        // The script is not an argument, because a marker in the shell's command line would identify it as a process.
        String script = createScript(processes, isTemporary);
        // With -p, bash executes no start-up file that the environment names.
        List<String> command =
                Files.isExecutable(SETSID_PATH) ? List.of(SETSID_PATH.toString(), "bash", "-p") : List.of("bash", "-p");
        Process shell = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (Writer input = shell.outputWriter()) {
            input.write(script);
        }
        var pidsByName = new HashMap<String, Long>();
        try (BufferedReader output = shell.inputReader()) {
            for (LocalProcess process : processes) {
                String line = output.readLine();
                if (line == null) {
                    throw new IOException("Cannot launch " + process.name() + ": " + command + " has exited");
                }
                long pid = Long.parseLong(line);
                waitForMarker(process, pid);
                pidsByName.put(process.name(), pid);
            }
        }
        return pidsByName;
    }

    private static String createScript(List<LocalProcess> processes, boolean isTemporary) throws IOException {
        var script = new StringBuilder();
        for (LocalProcess process : processes) {
            Path logFile = LocalProcess.getLogFile(process.clusterDirectory(), process.name());
            PrivateFiles.createDirectory(logFile.resolveSibling(""));
            String command = process.createCommand(isTemporary).stream()
                    .map(ProcessSession::quoteWord)
                    .collect(Collectors.joining(" "));
            // A background command would otherwise ignore SIGINT and SIGQUIT.
            script.append("(trap - INT QUIT; exec " + command + ") </dev/null >>" + quoteWord(logFile.toString())
                    + " 2>&1 & echo $!\n");
        }
        return script + "exec >&-; wait\n";
    }

    /** Until the forked shell has executed the JVM, another command would not find the process. */
    private static void waitForMarker(LocalProcess process, long pid) throws InterruptedException {
        ProcessHandle handle = ProcessHandle.of(pid).orElse(null);
        for (int count = 0;
                count < MAX_POLL_COUNT && handle != null && handle.isAlive() && !process.hasMarker(handle);
                count++) {
            Thread.sleep(1);
        }
    }

    private static String quoteWord(String word) {
        return "'" + word.replace("'", "'\\''") + "'";
    }
}
