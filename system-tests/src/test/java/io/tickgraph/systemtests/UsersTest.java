package io.tickgraph.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.config.ClusterFile;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two users with their own tokens on one cluster. */
class UsersTest extends ArchiveTestBase {
    @Test
    void separatesUsersAlsoAfterRestart() throws Exception {
        cluster.createCluster(1, 1);
        Path archives = createPath("archives");
        Path alice = createPath("alice.json");
        Path bob = createPath("bob.json");
        cluster.runCommand("token", "create", "alice", "--output", alice, "--grant=jars", "--archive-prefix", archives);
        String bobTokenId = cluster.runCommand("token", "create", "bob", "--output", bob, "--archive-prefix", archives)
                .strip();
        assertHasNoProcessSecret(alice);
        assertRefused("already exists", alice, "token", "create", "alice", "--output", bob);

        Path archive = archives.resolve("jar");
        long runId = parseRunId(cli.runCommand(
                "run", createJarWorkload(buildExampleJar()).listArguments(), "--archive", archive, "--cluster", alice));
        String bobToken = ClusterFile.readFile(bob).token();
        assertEquals(
                403,
                cluster.sendRequest("coordinator-1", "DELETE", "/api/v1/runs/" + runId, bobToken)
                        .join());
        assertRefused("belongs to 'alice'", bob, "delete", runId);
        assertRefused("needs the grant 'jars'", bob, "fork", runId, "--tick=3");
        assertRefused("needs the grant 'jars'", bob, "restore", archive);
        cli.runCommand("results", runId, "--output", createPath("results"), "--cluster", bob);

        cluster.runCommand("token", "revoke", bobTokenId);
        cluster.killProcesses(cluster.listCoordinators());
        cluster.startProcesses(cluster.listCoordinators());
        assertMatches("alice +user .* jars", cluster.runCommand("token", "list"));
        assertRefused("revoked", bob, "status");
        long restoredId = parseRunId(cli.runCommand("restore", archive, "--cluster", alice));
        assertEquals("alice", cluster.getClient().getRun(restoredId).owner());

        cluster.killProcesses(cluster.listProcesses());
        assertClusterStoresNone(List.of(ClusterFile.readFile(alice).token(), bobToken));
    }

    private void assertRefused(String expectedError, Path clusterFile, Object... arguments) throws Exception {
        assertMatches(
                expectedError,
                cli.startCommand(List.of(arguments), "--cluster", clusterFile)
                        .waitForExit(2)
                        .stderr());
    }

    private void assertHasNoProcessSecret(Path clusterFile) throws IOException {
        ClusterCredentials credentials = ClusterConfig.readFile(
                        directory.resolve("cluster").resolve(ClusterConfig.FILE_NAME))
                .credentials();
        String content = Files.readString(clusterFile);
        for (String secret : List.of(credentials.apiToken(), credentials.peerSecret(), "PRIVATE KEY")) {
            assertFalse(content.contains(secret));
        }
        assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(clusterFile)));
    }

    /** Searches the logs and the data directories. */
    private void assertClusterStoresNone(List<String> tokens) throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("cluster"))) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                String content = Files.readString(file, ISO_8859_1);
                assertFalse(tokens.stream().anyMatch(content::contains), file + " contains a token");
            }
        }
    }
}
