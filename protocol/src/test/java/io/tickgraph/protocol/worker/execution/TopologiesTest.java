package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.worker.ScriptedEnvironment;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.OpenResources;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.LocalDisk;
import io.tickgraph.storage.ResidentBlobs;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopologiesTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsMissingFileAsCorruptionOnlyIfTheBlobStoreListsIt(boolean isStored, @TempDir Path directory)
            throws IOException {
        var fixture = new StateFixture();
        long runId = fixture.startNewRun();
        var graph = new GraphRecord("graph", "", List.of(new BlobRef("1".repeat(64), 1)));
        var descriptor = new Order.Descriptor(
                new RunEpoch(runId, 1), fixture.getRun(runId).getSpec(), graph, List.of());
        var environment = new ScriptedEnvironment();
        var calledMethodNames = new ArrayList<String>();
        var topologies = new Topologies(
                environment,
                RunDescription.create(descriptor, 1),
                createProxy(CoordinatorView.class, (_, method, _) -> calledMethodNames.add(method.getName())),
                createProxy(LocalBlobs.class, (_, _, _) -> isStored),
                new ResidentBlobs(new LocalDisk(directory)),
                new MemoryBudget(0, () -> 0),
                new OpenResources(environment));

        topologies.repairFile(0, assertThrows(Topologies.UnreadableException.class, () -> topologies.loadCopy(0)));

        assertEquals(isStored ? List.of("reportCorruption") : List.of(), calledMethodNames);
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
