package io.tickgraph.server.process;

import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.config.ProcessNames;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The settings that coordinators and workers have in common.
 *
 * @param rack empty for a process without that label
 * @param host the host under which other processes reach this one
 * @param port the transport port, or 0 for any free one
 */
public record ProcessOptions(
        ClusterConfig config,
        Path dataDirectory,
        String name,
        String machine,
        String rack,
        String host,
        Optional<String> bindHost,
        int port) {
    public ProcessOptions {
        ProcessNames.checkName("machine label", machine);
        ProcessNames.checkName("process name", name);
        if (!rack.isEmpty()) {
            ProcessNames.checkName("rack label", rack);
        }
    }
}
