package io.tickgraph.server.access;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.javalin.Javalin;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.server.security.ClusterCredentials;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ApiRoutesTest {
    private static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate(List.of());

    @Test
    void refusesRouteWithoutAccess() throws Exception {
        List<String> servedPaths = new CopyOnWriteArrayList<>();
        Javalin server = Javalin.create(config -> {
                    new ApiRoutes(config.routes, createAuthenticator(CREDENTIALS), (_, _) -> {})
                            .get("/declared", Access.READ, context -> servedPaths.add(context.path()));
                    config.routes.get("/undeclared", context -> servedPaths.add(context.path()));
                })
                .start("127.0.0.1", 0);
        List<Integer> statuses = new ArrayList<>();
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (String path : List.of("/declared", "/undeclared")) {
                HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
                        .header("Authorization", "Bearer " + CREDENTIALS.apiToken())
                        .build();
                statuses.add(client.send(request, BodyHandlers.discarding()).statusCode());
            }
        } finally {
            server.stop();
        }
        assertEquals(List.of(200, 500), statuses);
        assertEquals(List.of("/declared"), servedPaths);
    }

    @Test
    void copyOfClusterHasOtherTokenHashes() {
        String token = Authenticator.generateToken();
        assertNotEquals(
                createAuthenticator(CREDENTIALS).hashToken(token),
                createAuthenticator(CREDENTIALS.regenerateSecrets(List.of())).hashToken(token));
    }

    private static Authenticator createAuthenticator(ClusterCredentials credentials) {
        return new Authenticator(credentials, () -> ClusterState.INITIAL, () -> ClusterState.INITIAL);
    }
}
