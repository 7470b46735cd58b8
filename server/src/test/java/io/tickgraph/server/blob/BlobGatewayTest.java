package io.tickgraph.server.blob;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.LiveNodes;
import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Node;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.blob.BlobMessage;
import io.tickgraph.protocol.blob.BlobNode;
import io.tickgraph.server.security.ClusterCredentials;
import io.tickgraph.server.transport.NodeRuntime;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.LocalDisk;
import io.tickgraph.storage.MappedFile;
import io.tickgraph.storage.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs two coordinators and three workers on real sockets and files. */
class BlobGatewayTest implements LiveNodes {
    private static final int COORDINATOR_COUNT = 2;
    private static final int PROCESS_COUNT = 5;

    private final List<NodeRuntime> runtimes = new ArrayList<>();
    private final List<NodeIdentity> identities = new ArrayList<>();
    private final List<BlobProcess> processes = new ArrayList<>();
    private final List<BlobGateway> gateways = new ArrayList<>();
    private final byte[] content = new byte[5_000_000];
    private final BlobRef blob;
    private final Path directory;

    private record BlobProcess(BlobNode node, BlobCatalog catalog, boolean coordinator) implements Node {
        @Override
        public void start() {
            node.start(coordinator ? catalog::start : () -> {});
        }

        @Override
        public void handleMessage(String senderAddress, Message message) {
            node.handleMessage(senderAddress, (BlobMessage) message);
            catalog.handleMessage(senderAddress, (BlobMessage) message);
        }

        @Override
        public void handleDisconnect(String address) {}
    }

    BlobGatewayTest(@TempDir Path directory) throws Exception {
        this.directory = directory;
        new Random(1).nextBytes(content);
        blob = new BlobRef(
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content)), content.length);
        var options = new NodeRuntime.Options("127.0.0.1", "127.0.0.1", 0, ClusterCredentials.generate(List.of()), 1);
        for (int index = 0; index < PROCESS_COUNT; index++) {
            runtimes.add(
                    new NodeRuntime(options, RecordCodec.createForFamilies(Message.class, List.of(BlobMessage.class))));
            identities.add(new NodeIdentity(
                    "process" + index, "machine" + index, runtimes.getLast().getAddress(), index));
        }
        List<String> coordinatorAddresses =
                getCoordinators().stream().map(NodeIdentity::address).toList();
        for (int index = 0; index < PROCESS_COUNT; index++) {
            NodeRuntime runtime = runtimes.get(index);
            NodeIdentity identity = identities.get(index);
            var node = new BlobNode(
                    runtime, new LocalDisk(directory.resolve(identity.name())), identity, coordinatorAddresses);
            var catalog = new BlobCatalog(runtime, identity, this);
            processes.add(new BlobProcess(node, catalog, index < COORDINATOR_COUNT));
            gateways.add(new BlobGateway(runtime, node, catalog));
            runtime.start(processes.getLast());
        }
    }

    @AfterEach
    void closeRuntimes() {
        runtimes.forEach(NodeRuntime::close);
    }

    @Override
    public List<NodeIdentity> getWorkers() {
        return identities.subList(COORDINATOR_COUNT, PROCESS_COUNT);
    }

    @Override
    public List<NodeIdentity> getCoordinators() {
        return identities.subList(0, COORDINATOR_COUNT);
    }

    @Test
    void downloadsThroughAnotherCoordinatorEvenIfItsCopyIsCorrupt() throws Exception {
        gateways.getFirst().storeBlob(blob, new ByteArrayInputStream(content));
        gateways.getFirst().startReplication(blob, "graph", 0, 1);
        var confirmed = new CompletableFuture<Boolean>();
        runtimes.getFirst()
                .execute(() -> processes.getFirst().catalog().replicateBlobs(List.of(blob), confirmed::complete));
        assertTrue(confirmed.get(60, SECONDS));
        runtimes.getFirst().close();
        for (int attempt = 0; attempt < 2; attempt++) {
            try (MappedFile mapping = gateways.get(1).openBlob(blob, Duration.ofSeconds(60))) {
                assertArrayEquals(content, mapping.getSegment().toArray(ValueLayout.JAVA_BYTE));
            }
            Files.write(directory.resolve("process1").resolve(BlobFiles.getPath(blob)), new byte[content.length]);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4_999_999, 5_000_000, 5_000_001})
    void rejectsOtherContentAndKeepsNoFile(int sizeBytes) throws IOException {
        BlobGateway gateway = gateways.getFirst();
        var upload = new ByteArrayInputStream(new byte[sizeBytes]);
        assertThrows(InvalidInputException.class, () -> gateway.storeBlob(blob, upload));
        assertEquals(List.of(), new LocalDisk(directory).listDirectory("process0/blobs"));
        Duration timeout = Duration.ofMillis(50);
        assertThrows(IOException.class, () -> gateway.openBlob(blob, timeout));
    }
}
