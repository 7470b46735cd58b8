package io.tickgraph.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One process of a local cluster: how it is launched and recognized. {@code role} is also its command name. */
record LocalProcess(
        Path clusterDirectory,
        String name,
        String role,
        String machine,
        List<String> jvmOptions,
        List<String> arguments) {
    private static final String MAIN_CLASS_NAME = "io.tickgraph.cli.Main";
    private static final Path SETSID_PATH = Path.of("/usr/bin/setsid");

    Path getDataDirectory() {
        return clusterDirectory.resolve("data").resolve(name);
    }

    /** The log is outside the data directory, so that it outlasts the loss of that directory. */
    static Path getLogFile(Path clusterDirectory, String name) {
        return clusterDirectory.resolve("logs").resolve(name + ".log");
    }

    ClusterFile.ProcessEntry toEntry(long pid) {
        return new ClusterFile.ProcessEntry(
                name, role, machine, pid, getDataDirectory().toString());
    }

    /** This prefix and a name form the argument that identifies a process. A pid alone may have been reused. */
    private static String getMarkerPrefix(Path clusterDirectory) {
        return "-Dtickgraph.process="
                + UUID.nameUUIDFromBytes(clusterDirectory.toString().getBytes(UTF_8)) + "/";
    }

    /** Finds the running processes of a cluster by their markers, including any that cluster.json does not list yet. */
    static Map<String, ProcessHandle> findRunningProcesses(Path clusterDirectory) {
        Pattern marker = Pattern.compile(" " + Pattern.quote(getMarkerPrefix(clusterDirectory)) + "(\\S+) ");
        Optional<String> user = ProcessHandle.current().info().user();
        var handlesByName = new HashMap<String, ProcessHandle>();
        ProcessHandle.allProcesses().forEach(handle -> {
            ProcessHandle.Info info = handle.info();
            Matcher matcher = marker.matcher(info.commandLine().orElse(""));
            if (matcher.find() && info.user().equals(user)) {
                handlesByName.put(matcher.group(1), handle);
            }
        });
        return handlesByName;
    }

    ProcessHandle launchProcess(boolean isTemporary) throws IOException {
        var command = new ArrayList<String>();
        if (Files.isExecutable(SETSID_PATH)) {
            command.add(SETSID_PATH.toString()); // In its own session, the process outlives the terminal.
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(getMarkerPrefix(clusterDirectory) + name);
        command.addAll(jvmOptions);
        Pattern.compile("\\S+")
                .matcher(System.getenv().getOrDefault("TICKGRAPH_JAVA_OPTIONS", ""))
                .results()
                .forEach(option -> command.add(option.group()));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS_NAME, role));
        command.addAll(List.of("--name=" + name, "--machine=" + machine, "--data-directory=" + getDataDirectory()));
        command.add("--config=" + clusterDirectory.resolve(ClusterConfig.FILE_NAME));
        command.addAll(arguments);
        if (isTemporary) {
            command.add(ProcessCommand.TEMPORARY_OPTION);
        }
        Path logFile = getLogFile(clusterDirectory, name);
        PrivateFiles.createDirectory(logFile.resolveSibling(""));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
        process.getOutputStream().close();
        return process.toHandle();
    }
}
