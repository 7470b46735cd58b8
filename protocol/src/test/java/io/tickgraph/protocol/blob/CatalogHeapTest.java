package io.tickgraph.protocol.blob;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.storage.BlobRef;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures the live heap of a catalog, on whose estimate the limit of stored runs depends. */
class CatalogHeapTest {
    private static final int RUN_COUNT = 400;
    private static final int SHARD_COUNT = 256;

    /** Six copies are listed for five minutes after all workers have restarted. */
    @ParameterizedTest(name = "copyCount={0}")
    @ValueSource(ints = {1, 3, 6})
    void estimatesItsLiveHeap(int copyCount) {
        var fakes = new FakeServices();
        var identity = new NodeIdentity("coordinator", "machine", "coordinator", 1);
        var catalog = new BlobCatalog(fakes, identity, fakes.createRunServices().directory());
        long emptyBytes = measureLiveHeapBytes();

        for (int index = 0; index < copyCount; index++) {
            var worker = new NodeIdentity("worker-" + index, "machine-" + index, "worker-" + index, 1);
            fakes.sendHeartbeat(worker);
            reportAllBlobs(catalog, worker);
        }

        catalog.maintainBlobs(1, List.of(), createSnapshots(), List.of(), Set.of(), _ -> false, true);

        long measuredBytes = measureLiveHeapBytes() - emptyBytes;
        long estimatedBytes = catalog.estimateHeapBytes();

        assertTrue(
                estimatedBytes > 0.85 * measuredBytes && estimatedBytes < 1.5 * measuredBytes,
                "estimatedBytes=" + estimatedBytes + ", measuredBytes=" + measuredBytes);
    }

    private static void reportAllBlobs(BlobCatalog catalog, NodeIdentity worker) {
        List<BlobMessage.Copy> copies = createSnapshots().stream()
                .flatMap(List::stream)
                .map(blob -> new BlobMessage.Copy(blob, 1, true, false, new BlobClaim(1, 1)))
                .toList();
        catalog.handleMessage(
                worker.address(), new BlobMessage.Inventory(worker, 0, 1, copies, List.of(), List.of(), 1L << 40));
    }

    /** Each call returns new instances, as the decoding of a message or of a record does. */
    private static List<List<BlobRef>> createSnapshots() {
        return IntStream.range(0, RUN_COUNT)
                .mapToObj(run -> IntStream.range(0, SHARD_COUNT)
                        .mapToObj(shard ->
                                new BlobRef(HexFormat.of().toHexDigits(run * SHARD_COUNT + shard) + "0".repeat(56), 1))
                        .toList())
                .toList();
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
