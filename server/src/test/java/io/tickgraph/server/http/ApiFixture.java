package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.codec.Messages;
import io.tickgraph.protocol.coordinator.Coordinator;
import io.tickgraph.protocol.coordinator.CoordinatorSettings;
import io.tickgraph.protocol.worker.Worker;
import io.tickgraph.protocol.worker.WorkerSettings;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.archive.TransferChannel;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.server.security.Tls;
import io.tickgraph.server.transport.NodeRuntime;
import io.tickgraph.storage.LocalDisk;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The HTTP API over HTTPS, with a coordinator and a worker in this JVM. */
final class ApiFixture implements AutoCloseable {
    static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate(List.of("127.0.0.1"));

    private final NodeRuntime coordinatorRuntime;
    private final NodeRuntime workerRuntime;
    private final MemoryCommitLog commitLog;
    private final HttpApi api;
    private final HttpClient client = HttpClient.newBuilder()
            .sslContext(Tls.createClientContext(CREDENTIALS.caCertificatePem()))
            .build();

    ApiFixture(Path directory) throws IOException {
        this(directory, false);
    }

    /** @param hasStoppedNonVoter whether the coordinator is configured with a second one that never answers */
    ApiFixture(Path directory, boolean hasStoppedNonVoter) throws IOException {
        var options = new NodeRuntime.Options("127.0.0.1", "127.0.0.1", 0, CREDENTIALS, 1);
        coordinatorRuntime = new NodeRuntime(options, Messages.CODEC);
        workerRuntime = new NodeRuntime(options, Messages.CODEC);
        commitLog = new MemoryCommitLog(coordinatorRuntime);
        List<String> addresses = List.of(coordinatorRuntime.getAddress());
        var engine = new ShardedEngine();
        var coordinator = new Coordinator(
                coordinatorRuntime,
                new LocalDisk(Files.createDirectories(directory.resolve("coordinator"))),
                engine,
                commitLog,
                new CoordinatorSettings(
                        new NodeIdentity("coordinator", "machine-0", addresses.getFirst(), 1),
                        // The worker ignores the messages for a coordinator.
                        hasStoppedNonVoter ? List.of(addresses.getFirst(), workerRuntime.getAddress()) : addresses,
                        1,
                        0,
                        0,
                        0));
        coordinatorRuntime.start(coordinator);
        workerRuntime.start(new Worker(
                workerRuntime,
                new LocalDisk(Files.createDirectories(directory.resolve("worker"))),
                engine,
                new WorkerSettings(
                        new NodeIdentity("worker", "machine-1", workerRuntime.getAddress(), 2),
                        CREDENTIALS.clusterId(),
                        addresses,
                        1,
                        1L << 30,
                        1L << 30,
                        1L << 30,
                        WorkerSettings.DEFAULT_CHECKPOINT_BYTES_PER_SECOND,
                        WorkerSettings.DEFAULT_MIN_RELAY_WORKER_COUNT,
                        false)));
        api = HttpApi.start(
                new HttpApi.Options("127.0.0.1", 0, true, CREDENTIALS),
                coordinatorRuntime,
                coordinator,
                engine,
                Map.of(),
                new TransferChannel(coordinatorRuntime, coordinatorRuntime::send));
    }

    MemoryCommitLog getCommitLog() {
        return commitLog;
    }

    HttpResponse<String> sendRequest(String method, String path, BodyPublisher body, @Nullable String authorization)
            throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + api.getPort() + path))
                .method(method, body);
        if (authorization != null) {
            request.header("Authorization", authorization);
        }
        return client.send(request.build(), BodyHandlers.ofString());
    }

    Socket openSocket() throws IOException {
        return client.sslContext().getSocketFactory().createSocket("127.0.0.1", api.getPort());
    }

    HttpResponse<String> sendRequest(String method, String path, BodyPublisher body) throws Exception {
        return sendRequest(method, path, body, "Bearer " + CREDENTIALS.apiToken());
    }

    JsonNode assertStatus(int expectedStatus, String method, String path) throws Exception {
        return assertStatus(expectedStatus, method, path, "");
    }

    JsonNode assertStatus(int expectedStatus, String method, String path, Object body) throws Exception {
        return assertStatus(CREDENTIALS.apiToken(), expectedStatus, method, path, body);
    }

    /** Sends a string or a file as it is, and any other {@code body} as JSON. */
    JsonNode assertStatus(String token, int expectedStatus, String method, String path, Object body) throws Exception {
        HttpResponse<String> response = sendRequest(
                method,
                path,
                switch (body) {
                    case String text -> BodyPublishers.ofString(text);
                    case Path file -> BodyPublishers.ofFile(file);
                    default -> BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(body));
                },
                "Bearer " + token);
        assertEquals(expectedStatus, response.statusCode(), method + " " + path + " returned " + response.body());
        return ApiJson.MAPPER.readTree(response.body());
    }

    /** Repeats a request until its response satisfies {@code condition}. The test's timeout bounds the loop. */
    JsonNode waitUntil(String method, String path, Predicate<JsonNode> condition) throws Exception {
        while (true) {
            JsonNode response = ApiJson.MAPPER.readTree(
                    sendRequest(method, path, BodyPublishers.noBody()).body());
            if (condition.test(response)) {
                return response;
            }
            Thread.sleep(20);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
        api.close();
        workerRuntime.close();
        coordinatorRuntime.close();
    }
}
