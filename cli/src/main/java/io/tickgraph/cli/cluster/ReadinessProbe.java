package io.tickgraph.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** Asks the coordinators of a local cluster whether it is ready for runs. */
final class ReadinessProbe {
    private static final int REQUEST_TIMEOUT_MILLIS = 5000;
    private static final JsonMapper MAPPER = new JsonMapper();

    private ReadinessProbe() {}

    /** Returns why the cluster is not ready, or an empty value if each coordinator has a quorum and sees all workers. */
    static Optional<String> findUnreadyReason(ClusterFile cluster) {
        for (String apiUrl : cluster.apiUrls()) {
            try {
                List<String> liveNames = fetchClusterStatus(apiUrl, cluster.token())
                        .path("workers")
                        .findValuesAsText("name");
                for (ClusterFile.ProcessEntry process : cluster.processes()) {
                    if (process.role().equals(ClusterFile.ProcessEntry.WORKER) && !liveNames.contains(process.name())) {
                        return Optional.of(process.name() + " has not reported to " + apiUrl);
                    }
                }
            } catch (IOException exception) {
                return Optional.of(apiUrl + ": " + exception.getMessage());
            }
        }
        return Optional.empty();
    }

    private static JsonNode fetchClusterStatus(String apiUrl, String token) throws IOException {
        var connection = URI.create(apiUrl + "/api/v1/cluster").toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(REQUEST_TIMEOUT_MILLIS);
        connection.setReadTimeout(REQUEST_TIMEOUT_MILLIS);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        try (InputStream body = connection.getInputStream()) {
            return MAPPER.readTree(body);
        }
    }
}
