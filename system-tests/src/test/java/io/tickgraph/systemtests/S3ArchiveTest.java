package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.server.archive.store.ObjectStore;
import io.tickgraph.systemtests.HttpFaultProxy.Fault;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;

/** Archives on a real S3 server. A JVM has one S3 client, so all tests that use it are in this class. */
class S3ArchiveTest extends ArchiveTestBase {
    private static final int PART_BYTES = 8 << 20;

    private static @Nullable S3Server sharedServer;

    private final S3Server server = Objects.requireNonNull(sharedServer);
    private final HttpFaultProxy proxy = server.getProxy();

    @BeforeAll
    static void startServer(@TempDir Path serverDirectory) throws Exception {
        S3Server.assumeInstalled();
        sharedServer = new S3Server(serverDirectory);
    }

    @AfterAll
    static void stopServer() throws IOException {
        if (sharedServer != null) {
            sharedServer.close();
        }
    }

    @Test
    void survivesKillAtEachStepAndContinuesOnAnotherCluster() throws Exception {
        String url = formatUrl("study 1/run");
        String path = "/" + S3Server.BUCKET + "/study%201/run/";
        cli.addEnvironment(server.getEnvironment());
        Workload workload = createEpidemicWorkload();
        cluster.createCluster(1, 2);
        assertMatches(
                "NoSuchBucket",
                cluster.startCommand("run", workload.listArguments(), "--archive=s3://absent/run")
                        .waitForExit(2)
                        .stderr());
        String graphHash = GraphDirectory.readManifest(workload.graph())
                .shards()
                .getFirst()
                .sha256();
        String graphUpload = "PUT " + path + "files/\\d+-" + graphHash;
        List<Future<String>> heldUploads = Stream.<Future<String>>generate(
                        () -> proxy.injectFault(graphUpload, Fault.HOLD_REQUEST))
                .limit(100)
                .toList();
        long runId = submitDetached(workload, "--archive", url, "--archive-interval=1");

        // No tick waits for the store.
        Polling.waitUntil("the upload of the graph", heldUploads.getFirst()::isDone);
        assertEquals(
                -1,
                waitForStatus(runId, "tick 30", status -> status.committedTick() >= 30)
                        .getArchivedTick());
        cluster.killProcesses(cluster.listWorkers());
        heldUploads.forEach(fault -> fault.cancel(false));
        cluster.startProcesses(cluster.listWorkers());
        waitForStatus(runId, "an archived tick", status -> status.getArchivedTick() >= 30);

        int graphUploadCount = proxy.listRequests(graphUpload).size();
        int archivedTick = 30;
        for (Map.Entry<String, Fault> step : List.of(
                Map.entry("PUT " + path + "files/.*", Fault.HOLD_RESPONSE),
                Map.entry("PUT " + path + "manifests/.*", Fault.HOLD_REQUEST),
                Map.entry("PUT " + path + "manifests/.*", Fault.HOLD_RESPONSE),
                Map.entry("DELETE " + path + "files/.*", Fault.HOLD_RESPONSE))) {
            Polling.waitUntil(step.toString(), proxy.injectFault(step.getKey(), step.getValue())::isDone);
            RunStatus before = cluster.getClient().getRun(runId);
            assertTrue(before.getArchivedTick() <= before.verifiedTick(), before::toString);
            cluster.killProcesses(cluster.listCoordinators());
            int storedTick = readArchive(url).committedTick();
            assertTrue(
                    storedTick >= Math.max(archivedTick, before.getArchivedTick()),
                    step + ": storedTick=" + storedTick);
            archivedTick = storedTick;
            cluster.startProcesses(cluster.listCoordinators());
        }
        int killedTick = archivedTick;
        RunStatus last = waitForStatus(runId, "a later archived tick", status -> status.getArchivedTick() > killedTick);
        assertEquals(graphUploadCount, proxy.listRequests(graphUpload).size());
        assertNoCredentials(cluster.runCommand("status", "--json"));
        for (String name : cluster.listProcesses()) {
            assertNoCredentials(cluster.readLog(name));
        }

        replaceCluster(1, 1);
        TestRun restored = observeRun(cluster.runCommand("restore", url), workload);
        assertTrue(restored.getCommittedTick() >= last.getArchivedTick());
        Path results = assertRunContinues(restored);
        cluster.runCommand("archive", restored.id(), "--to", url);
        assertSameResults(results, url);
    }

    @Test
    void uploadsLargeFileInPartsDespiteFailures() throws Exception {
        ObjectStore store = openStore("parts");
        var content = new byte[2 * PART_BYTES + 1000];
        new Random(1).nextBytes(content);
        List<Future<String>> faults = List.of(
                proxy.injectFault("POST /\\w+/parts/files/large\\?uploads.*", Fault.UNAVAILABLE),
                proxy.injectFault("PUT /\\w+/parts/.*partNumber=2.*", Fault.RESET),
                proxy.injectFault("PUT /\\w+/parts/.*partNumber=3.*", Fault.UNAVAILABLE),
                proxy.injectFault("GET /\\w+/parts/files/large", Fault.UNAVAILABLE));

        store.writeFile("files/large", new ByteArrayInputStream(content), content.length);

        try (InputStream stored = store.openFile("files/large")) {
            assertArrayEquals(content, stored.readAllBytes());
        }
        assertTrue(faults.stream().allMatch(Future::isDone));
        assertEquals(1, proxy.listRequests("PUT /\\w+/parts/.*partNumber=1.*").size());
    }

    @Test
    void abortsUploadWhoseContentFails() throws Exception {
        ObjectStore store = openStore("aborted");

        assertThrows(
                EOFException.class,
                () -> store.writeFile(
                        "files/large", new ByteArrayInputStream(new byte[PART_BYTES + 1]), 2 * PART_BYTES));

        assertEquals(Map.of(), store.listFiles("files"));
        assertEquals(
                1,
                proxy.listRequests("DELETE /\\w+/aborted/files/large\\?uploadId=.*")
                        .size());
    }

    @Test
    void listsFilesOnSeveralPages() throws Exception {
        IntStream.range(0, 1100)
                .parallel()
                .forEach(index -> server.getClient()
                        .putObject(
                                request -> request.bucket(S3Server.BUCKET).key("pages/files/" + index),
                                RequestBody.fromString("x")));
        Future<String> fault = proxy.injectFault("GET .*continuation-token=.*", Fault.RESET);

        Map<String, Long> sizesByName = openStore("pages").listFiles("files");

        assertEquals(IntStream.range(0, 1100).boxed().collect(Collectors.toMap(String::valueOf, _ -> 1L)), sizesByName);
        assertTrue(fault.isDone());
        assertEquals(Set.of("files"), openStore("pages").listFiles("").keySet());
    }

    @Test
    void createsFileOnlyOnce() throws Exception {
        ObjectStore store = openStore("once");

        assertTrue(store.createFile("manifests/1", new byte[] {1}));
        assertFalse(store.createFile("manifests/1", new byte[] {2, 3}));

        assertEquals(Map.of("1", 1L), store.listFiles("manifests"));
        store.deleteFiles(List.of("manifests/1", "manifests/2"));
        assertThrows(NoSuchFileException.class, () -> store.openFile("manifests/1"));
    }

    @Test
    void reportsWrongCredentialsWithoutQuotingThem() throws Exception {
        cli.addEnvironment(server.getEnvironment());
        cli.addEnvironment(Map.of("AWS_SECRET_ACCESS_KEY", S3Server.SECRET_KEY + "-wrong"));

        String error = cli.startCommand("results", formatUrl("any"), "--output=results")
                .waitForExit(2)
                .stderr();

        assertMatches("status 403, SignatureDoesNotMatch", error);
        assertNoCredentials(error);
    }

    private static void assertNoCredentials(String text) {
        assertFalse(text.contains(S3Server.ACCESS_KEY) || text.contains(S3Server.SECRET_KEY), text);
    }

    private static String formatUrl(String prefix) {
        return "s3://" + S3Server.BUCKET + "/" + prefix;
    }

    private static ObjectStore openStore(String prefix) throws IOException {
        return new ArchiveUrl(formatUrl(prefix)).openStore();
    }
}
