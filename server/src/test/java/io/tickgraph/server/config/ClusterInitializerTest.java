package io.tickgraph.server.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterInitializerTest {
    @TempDir
    Path directory;

    @Test
    void writesPrivateFilesAndKeepsProcessSecretsFromClients() throws IOException {
        assertTrue(initializeCluster("a.example b.example:8000 192.0.2.1 [2001:db8::1]"));
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                assertEquals(
                        file.endsWith(ClusterInitializer.CA_CERTIFICATE_FILE_NAME) ? "rw-r--r--" : "rw-------",
                        PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
            }
        }
        Path clusterFile = directory.resolve(ClusterFile.FILE_NAME);
        assertEquals(
                List.of(
                        "https://a.example:7400",
                        "https://b.example:8000",
                        "https://192.0.2.1:7400",
                        "https://[2001:db8::1]:7400"),
                ClusterFile.readFile(clusterFile).apiUrls());
        assertFalse(Files.readString(clusterFile).contains(readCredentials().peerSecret()));
        assertFalse(Files.readString(clusterFile).contains("PRIVATE KEY"));
    }

    @Test
    void changingAHostKeepsTheSecretsAndExtendsTheCertificate() throws Exception {
        initializeCluster("a.example b.example");
        ClusterCredentials before = readCredentials();
        assertFalse(initializeCluster("a.example c.example"));
        ClusterCredentials after = readCredentials();
        assertEquals(before.clusterId(), after.clusterId());
        assertEquals(before.apiToken(), after.apiToken());
        assertEquals(before.peerSecret(), after.peerSecret());
        after.getProcessCertificate().verify(before.getCaCertificate().getPublicKey());
        assertTrue(after.getProcessCertificate().getSubjectAlternativeNames().contains(List.of(2, "c.example")));
    }

    @Test
    void nonVotersKeepTheirNamesAndEachChangeHasANewRevision() throws IOException {
        assertEquals(List.of("coordinator-3", "coordinator-4"), initializeNonVoters("x", "y"));
        assertEquals(List.of("coordinator-4", "coordinator-5"), initializeNonVoters("y", "z"));
        assertEquals(List.of("coordinator-3", "coordinator-5", "named"), initializeNonVoters("w", "z", "named=y"));
        assertEquals(
                2,
                ClusterConfig.readFile(directory.resolve(ClusterConfig.FILE_NAME))
                        .revision());
    }

    private List<String> initializeNonVoters(String... nonVoters) throws IOException {
        List<CoordinatorEndpoint> coordinators =
                ClusterInitializer.parseCoordinators(directory, List.of("a", "b"), List.of(nonVoters));
        ClusterInitializer.writeDirectory(directory, coordinators);
        return coordinators.stream().skip(2).map(CoordinatorEndpoint::name).toList();
    }

    @ParameterizedTest
    @CsvSource({
        "a b c,odd number",
        "a a,overlap",
        "a localhost,loopback",
        "x=a x=b,are named x",
        "a b:70000,outside",
        "a http://b,HOST[:PORT]",
        "a node_1,HTTPS clients refuse",
        "a b-,HTTPS clients refuse",
        "a b.,HTTPS clients refuse",
        "a [1:2],HTTPS clients refuse",
        "../x=a b,coordinator name",
        "b a,already runs another voter",
        "a b c d,names and number"
    })
    void rejectsAnInvalidChangeAndKeepsTheFiles(String coordinators, String expectedMessage) throws IOException {
        initializeCluster("a b");
        ClusterCredentials before = readCredentials();
        String message = String.valueOf(assertThrows(InvalidInputException.class, () -> initializeCluster(coordinators))
                .getMessage());
        assertTrue(message.contains(expectedMessage), message);
        assertEquals(before, readCredentials());
    }

    private boolean initializeCluster(String coordinators) throws IOException {
        String[] texts = coordinators.split(" ", -1);
        return ClusterInitializer.writeDirectory(
                directory,
                IntStream.range(0, texts.length)
                        .mapToObj(index -> CoordinatorEndpoint.parse(
                                texts[index], CoordinatorEndpoint.getDefaultName(index), true))
                        .toList());
    }

    private ClusterCredentials readCredentials() {
        return ClusterConfig.readFile(directory.resolve(ClusterConfig.FILE_NAME))
                .credentials();
    }
}
