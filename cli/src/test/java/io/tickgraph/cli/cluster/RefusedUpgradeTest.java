package io.tickgraph.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.protocol.StateMachine;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.server.api.RunSpecs;
import io.tickgraph.server.config.ClusterConfig;
import io.tickgraph.server.config.CoordinatorEndpoint;
import io.tickgraph.server.config.JsonFiles;
import io.tickgraph.server.config.PortBlock;
import io.tickgraph.server.raft.CommitLogBootstrap;
import io.tickgraph.server.raft.RaftSettings;
import io.tickgraph.server.raft.RatisCommitLog;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RefusedUpgradeTest {
    private static final LocalClusterOptions OPTIONS =
            LocalClusterOptions.DEFAULTS.withCoordinators(1).withMachines(1);

    /** Release 0.2.0 counted other people as {@code detected} if an isolation had {@code where}. */
    private static final String SCENARIO = """
            {"format_version":2,"seed":1,"ticks":10,"model":{"name":"epidemic","states":["S","I"],
            "interventions":[{"type":"isolation","states":"I","duration":1,"probability":0.05,
            "where":{"age":{"min":65}}}],"transmissions":[{"from":"S","to":"I","contact":"I","probability":0.02}],
            "seeds":[{"tick":0,"state":"I","fraction":0.1}],"outputs":{"transitions":true,"interventions":true}}}""";

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() throws IOException {
        new LocalCluster(directory).stopCluster();
    }

    @Test
    void startFailsIfItsCoordinatorsRefuseTheUpgrade() throws Exception {
        createVersionTwoCluster(createRunWithUnsealedRows());

        String refusal = assertThrows(
                        InvalidInputException.class, () -> new LocalCluster(directory).startCluster(OPTIONS))
                .toString();

        assertTrue(
                refusal.contains("coordinator-1: Cannot upgrade without losing output rows of the runs [1]"), refusal);
    }

    private Command createRunWithUnsealedRows() throws IOException {
        Path graphDirectory = directory.resolve("graph");
        new GraphGenerator(GeneratorSpec.of(Profile.REGIONAL, 1000, 1, 1)).writeGraph(graphDirectory);
        GraphRecord graph = RunSpecs.createGraphRecord(GraphDirectory.readManifest(graphDirectory));
        var spec = new RunSpec(
                graph.id(),
                SCENARIO,
                Optional.empty(),
                new byte[0],
                10,
                List.of(),
                VerificationPolicy.SAMPLED,
                new long[1],
                new long[1],
                Optional.empty());
        var commit = new RunChange.Commit(
                List.of(new TickSummary(0, 0, new long[0], 0, 0, 1)),
                new Frontier(0, new long[0], List.of(), 0, 0, 0),
                TickTimings.ZERO);
        return new Command.Batch(List.of(
                new Command.RegisterGraph(graph),
                new Command.SubmitRun("request", 0, spec, 1, Optional.empty()),
                new Command.AdmitRun(1, List.of()),
                new Command.UpdateRun(1, 0, 1, List.of(commit))));
    }

    private void createVersionTwoCluster(Command command) throws Exception {
        JsonFiles.writeRecord(
                directory.resolve(LocalLayout.FILE_NAME),
                LocalLayout.createWithoutWorkers(OPTIONS).addWorkers(OPTIONS).markBootstrapped());
        try (var ports = PortBlock.reserveBlock()) {
            var endpoint = new CoordinatorEndpoint("coordinator-1", "127.0.0.1", ports.getFirstPort(), true);
            var config = new ClusterConfig(ClusterCredentials.generate(List.of()), List.of(endpoint), 0);
            config.writeFile(directory.resolve(ClusterConfig.FILE_NAME));
            var settings = new RaftSettings(
                    endpoint.name(),
                    endpoint.host(),
                    config.mapVoterAddresses(),
                    config.revision(),
                    directory.resolve("data/coordinator-1/commit-log"),
                    config.credentials(),
                    RaftSettings.DEFAULT_SNAPSHOT_INTERVAL_ENTRIES);
            try (var log = new RatisCommitLog<>(settings, new VersionTwoMachine(), Runnable::run, Assertions::fail)) {
                CommitLogBootstrap.createCommitLog(
                        config.mapVoterAddresses(), config.credentials(), Duration.ofMinutes(1), () -> {});
                var outcomes = new LinkedBlockingQueue<Optional<ClusterState>>();
                do {
                    log.propose(command, outcomes::add);
                } while (outcomes.take().isEmpty());
            }
        }
    }

    /** Gives every command the version byte of release 0.2.0. */
    private static final class VersionTwoMachine implements StateMachine<ClusterState, Command> {
        private final ClusterStateMachine machine = new ClusterStateMachine();

        @Override
        public ClusterState createInitialState() {
            return machine.createInitialState();
        }

        @Override
        public ClusterState apply(ClusterState state, Command command) {
            return machine.apply(state, command);
        }

        @Override
        public byte[] encodeState(ClusterState state) {
            return machine.encodeState(state);
        }

        @Override
        public ClusterState decodeState(byte[] encoded) {
            return machine.decodeState(encoded);
        }

        @Override
        public byte[] encodeCommand(Command command) {
            byte[] encoded = machine.encodeCommand(command);
            encoded[0] = 2;
            return encoded;
        }

        @Override
        public Command decodeCommand(byte[] encoded) {
            return machine.decodeCommand(encoded);
        }
    }
}
