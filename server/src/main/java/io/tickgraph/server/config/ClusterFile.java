package io.tickgraph.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: what a client needs to reach a cluster.
 *
 * @param caCertificate the PEM text of the CA that signs the certificates of {@code https} URLs
 * @param processes the processes of a local cluster; empty for a cluster of real machines
 */
public record ClusterFile(
        List<String> apiUrls, String token, @Nullable String caCertificate, List<ProcessEntry> processes) {
    public static final String FILE_NAME = "cluster.json";

    public ClusterFile {
        apiUrls = List.copyOf(apiUrls);
        processes = processes == null ? List.of() : List.copyOf(processes);
    }

    /** Throws {@link io.tickgraph.api.InvalidInputException} if {@code file} is missing or invalid. */
    public static ClusterFile readFile(Path file) {
        return JsonFiles.readRecord(file, ClusterFile.class, "api_urls", "token");
    }

    /** Replaces {@code file} atomically, with mode 600. */
    public void writeFile(Path file) throws IOException {
        JsonFiles.writeRecord(file, this);
    }

    @Override
    public String toString() {
        return "ClusterFile[apiUrls=" + apiUrls + ", processes=" + processes + "]";
    }

    /**
     * One process of a local cluster.
     *
     * @param role {@link #COORDINATOR} or {@link #WORKER}
     * @param pid the process id of its latest start
     */
    public record ProcessEntry(String name, String role, String machine, long pid, String dataDirectory) {
        public static final String COORDINATOR = "coordinator";
        public static final String WORKER = "worker";
    }
}
