package io.tickgraph.server.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunArchives;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.storage.BlobRef;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Archives a run without blobs, whose cluster is only a state machine. */
@Timeout(120)
class ArchiveSchedulerTest {
    private static final long RUN_ID = 1;

    @TempDir
    Path directory;

    private final StateMachineCluster cluster = new StateMachineCluster();

    @BeforeEach
    void startRun() {
        var spec = new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                10,
                List.of(),
                VerificationPolicy.PREFERRED,
                new long[1],
                new long[1],
                Optional.empty());
        cluster.proposeCommand(new Command.Batch(List.of(
                new Command.RegisterGraph(new GraphRecord("graph", "{}", List.of())),
                new Command.SubmitRun("request", 0, spec, 1, Optional.empty()),
                new Command.AdmitRun(RUN_ID, List.of()),
                new Command.AssignRun(RUN_ID, 0, new NodeIdentity("coordinator", "machine", "address", 1)))));
    }

    @Test
    void outlastsBriefOutageOfItsCoordinator() throws Exception {
        cluster.failingLoadCount.set(2);
        cluster.proposeCommand(new Command.RequestArchive(RUN_ID, directory.toString(), OptionalInt.empty()));

        try (var scheduler = new ArchiveScheduler(cluster, new TransferChannel(Runnable::run, (_, _) -> {}))) {
            scheduler.start();
            while (getTarget().hasOpenRequest()) {
                Thread.sleep(10);
            }
        }

        assertEquals("", getTarget().lastAttempt().error());
        assertTrue(cluster.failingLoadCount.get() < 0);
        assertEquals(
                -1,
                Archive.openLatest(new ArchiveUrl(directory.toString())).run().getTick());
    }

    private RunArchives.Target getTarget() {
        return cluster.readState()
                .findRun(RUN_ID)
                .orElseThrow()
                .archives()
                .targets()
                .getFirst();
    }

    private static final class StateMachineCluster implements ArchiveCluster {
        final AtomicInteger failingLoadCount = new AtomicInteger();
        private ClusterState state = ClusterState.INITIAL;

        @Override
        public synchronized ClusterState readState() {
            return state;
        }

        @Override
        public synchronized ClusterState proposeCommand(Command command) {
            state = new ClusterStateMachine().apply(state, command);
            return state;
        }

        @Override
        public <T> T queryService(Function<ClusterService, T> getter) {
            return getter.apply((ClusterService) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ClusterService.class},
                    (_, method, _) -> switch (method.getName()) {
                        case "getLocalState" -> readState();
                        case "isActingLeader" -> true;
                        default -> List.of();
                    }));
        }

        @Override
        public RunRecord loadLineage(RunRecord run) {
            if (failingLoadCount.getAndDecrement() > 0) {
                throw new ServiceUnavailableResponse("No quorum");
            }
            return run;
        }

        @Override
        public byte[] readBlob(BlobRef blob) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void replicateBlobs(List<BlobRef> blobs) {
            throw new UnsupportedOperationException();
        }
    }
}
