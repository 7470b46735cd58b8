package io.tickgraph.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.config.ClusterFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    /** A process that has the marker of {@code name}. */
    record Running(String name, ProcessHandle handle, boolean isOfCurrentUser) {}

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

    boolean hasMarker(ProcessHandle handle) {
        return handle.info().commandLine().orElse("").contains(getMarkerPrefix(clusterDirectory) + name);
    }

    /** This prefix and a name form the argument that identifies a process. A pid alone may have been reused. */
    private static String getMarkerPrefix(Path clusterDirectory) {
        return "-Dtickgraph.process="
                + UUID.nameUUIDFromBytes(clusterDirectory.toString().getBytes(UTF_8)) + "/";
    }

    /**
     * Finds the running processes of a cluster by their markers, including any that cluster.json does not list yet. They may
     * belong to any user.
     */
    static List<Running> findRunningProcesses(Path clusterDirectory) {
        Pattern marker = Pattern.compile(" " + Pattern.quote(getMarkerPrefix(clusterDirectory)) + "(\\S+) ");
        Optional<String> user = ProcessHandle.current().info().user();
        var processes = new ArrayList<Running>();
        ProcessHandle.allProcesses().forEach(handle -> {
            ProcessHandle.Info info = handle.info();
            Matcher matcher = marker.matcher(info.commandLine().orElse(""));
            if (matcher.find()) {
                processes.add(new Running(matcher.group(1), handle, info.user().equals(user)));
            }
        });
        return processes;
    }

    List<String> createCommand(boolean isTemporary) {
        var command = new ArrayList<String>();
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
        return command;
    }
}
