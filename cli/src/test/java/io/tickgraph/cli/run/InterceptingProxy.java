package io.tickgraph.cli.run;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import org.apache.commons.io.function.IOPredicate;

/** Forwards requests to a local cluster's first coordinator, or answers them with status 503. */
public final class InterceptingProxy implements AutoCloseable {
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ClusterFile cluster;
    private final HttpServer server;

    /** Writes the cluster file {@code proxy.json}. {@code isForwarded} receives a request's method and path. */
    public InterceptingProxy(Path directory, IOPredicate<String> isForwarded) throws IOException {
        cluster = ClusterFile.readFile(directory.resolve("cluster/cluster.json"));
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
            try (exchange) {
                byte[] body = exchange.getRequestBody().readAllBytes();
                if (isForwarded.test(exchange.getRequestMethod() + " "
                        + exchange.getRequestURI().getPath())) {
                    forwardRequest(exchange, body);
                } else {
                    exchange.sendResponseHeaders(503, -1);
                }
            }
        });
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        new ClusterFile(List.of("http://127.0.0.1:" + server.getAddress().getPort()), cluster.token(), null, List.of())
                .writeFile(directory.resolve("proxy.json"));
    }

    private void forwardRequest(HttpExchange exchange, byte[] body) throws IOException {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.apiUrls().getFirst()).resolve(exchange.getRequestURI()))
                .header("Authorization", "Bearer " + cluster.token())
                .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        HttpResponse<byte[]> response = httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .join();
        exchange.sendResponseHeaders(response.statusCode(), response.body().length == 0 ? -1 : response.body().length);
        exchange.getResponseBody().write(response.body());
    }

    @Override
    public void close() {
        server.stop(0);
        httpClient.shutdownNow();
    }
}
