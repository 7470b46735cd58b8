package io.tickgraph.cli.client;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.security.Tls;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;

/** Validates a cluster file and configures the HTTP client for its coordinators. */
public final class HttpClients {
    private HttpClients() {}

    /** Creates a client that trusts the cluster's CA. Refuses URLs that would send the token unencrypted. */
    public static HttpClient createHttpClient(ClusterFile cluster) {
        checkClusterFile(cluster);
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        if (cluster.caCertificate() != null) {
            builder.sslContext(Tls.createClientContext(cluster.caCertificate()));
        }
        return builder.build();
    }

    private static void checkClusterFile(ClusterFile cluster) {
        if (cluster.apiUrls().isEmpty()) {
            throw new InvalidInputException("The cluster file has no entry in api_urls");
        }
        if (!cluster.token().matches("[!-~]+")) {
            throw new InvalidInputException("The token in the cluster file must consist of printable ASCII characters");
        }
        for (String url : cluster.apiUrls()) {
            if (!isSecureUrl(url)) {
                throw new InvalidInputException("Invalid entry '" + url
                        + "' in api_urls: expected https://HOST:PORT, or http://HOST:PORT for a loopback address");
            }
        }
    }

    private static boolean isSecureUrl(String url) {
        try {
            var uri = new URI(url);
            return uri.getHost() != null
                    && ("https".equals(uri.getScheme())
                            || ("http".equals(uri.getScheme()) && !Tls.isRequiredFor(uri.getHost())));
        } catch (URISyntaxException exception) {
            return false;
        }
    }
}
