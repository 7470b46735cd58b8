package io.tickgraph.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LargeManifestTest {
    /** The server answers "100 Continue" when it starts to read a body. */
    @ParameterizedTest
    @ValueSource(strings = {"/api/v1/graphs", "/api/v1/runs"})
    void readsOneLargeManifestAtATime(String path, @TempDir Path directory) throws Exception {
        try (var api = new ApiFixture(directory);
                Socket first = api.openSocket();
                Socket second = api.openSocket()) {
            sendRegistrationHeaders(first, path);
            assertEquals("HTTP/1.1 100", readStatus(first));
            sendRegistrationHeaders(second, path);
            api.assertStatus(400, "POST", path, "{}");
            second.setSoTimeout(1000);
            assertThrows(SocketTimeoutException.class, () -> readStatus(second));

            first.shutdownOutput();
            second.setSoTimeout(0);
            assertEquals("HTTP/1.1 100", readStatus(second));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/api/v1/graphs", "/api/v1/runs"})
    void refusesMalformedChunkedBody(String path, @TempDir Path directory) throws Exception {
        try (var api = new ApiFixture(directory)) {
            for (String body : List.of("zz\r\n{}\r\n0\r\n\r\n", "1\r\n{\r\nzz\r\n}\r\n0\r\n\r\n")) {
                try (Socket socket = api.openSocket()) {
                    String headers = "POST " + path + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                            + ApiFixture.CREDENTIALS.apiToken() + "\r\nTransfer-Encoding: chunked\r\n\r\n";
                    socket.getOutputStream().write((headers + body).getBytes(US_ASCII));
                    assertEquals("HTTP/1.1 400", readStatus(socket));
                }
            }
        }
    }

    private static void sendRegistrationHeaders(Socket socket, String path) throws IOException {
        String headers = "POST " + path + " HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"
                + "Authorization: Bearer " + ApiFixture.CREDENTIALS.apiToken()
                + "\r\nContent-Length: " + HttpApi.MAX_JSON_BODY_BYTES + "\r\n\r\n";
        socket.getOutputStream().write(headers.getBytes(US_ASCII));
    }

    private static String readStatus(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes("HTTP/1.1 100".length()), US_ASCII);
    }

    /** A registration parses no shard file. */
    @Test
    void registersGraphWithManyLabels(@TempDir Path directory) throws Exception {
        Path graphDirectory = directory.resolve("graph");
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 100, 1, 1)).writeGraph(graphDirectory);
        GraphManifest graph = GraphDirectory.readManifest(graphDirectory);
        List<String> labels =
                IntStream.range(0, 250_000).mapToObj("%064d"::formatted).toList();
        var attributes = new ArrayList<>(graph.schema().vertexAttributes());
        attributes.add(Attribute.ofCategories("pseudonym", labels));
        var schema = new GraphSchema(
                graph.schema().directed(), attributes, graph.schema().edgeAttributes());
        String manifest =
                GraphManifest.assembleFromShards(schema, graph.shards()).toJson();
        try (var api = new ApiFixture(directory)) {
            api.waitUntil(
                    "GET", "/api/v1/cluster", cluster -> cluster.path("workers").size() == 1);
            api.assertStatus(
                    204,
                    "PUT",
                    "/api/v1/blobs/" + graph.shards().getFirst().sha256(),
                    GraphDirectory.getShardPath(graphDirectory, 0));

            String graphId = api.assertStatus(200, "POST", "/api/v1/graphs", manifest)
                    .path("graph_id")
                    .asText();

            assertEquals(
                    graphId,
                    GraphManifest.parseJson(api.assertStatus(200, "GET", "/api/v1/graphs/" + graphId)
                                    .toString())
                            .graphId());
        }
    }
}
