package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.common.OpenResources;
import io.tickgraph.protocol.worker.common.PeerMonitor;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaRecovery;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.protocol.worker.replica.RunDirectory;
import io.tickgraph.protocol.worker.replica.TemporaryFile;
import io.tickgraph.protocol.worker.replication.CheckpointDownloader;
import io.tickgraph.protocol.worker.replication.CheckpointServer;
import io.tickgraph.protocol.worker.replication.LogFollower;
import io.tickgraph.protocol.worker.replication.LogSender;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LocalDisk;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.RunFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** The replica and replication components of one worker, on a real directory. Worker "source" is the primary. */
final class ReplicaNode implements ReplicaStore.Listener, AutoCloseable {
    static final int SHARD = 0;
    static final String SOURCE = "source";
    static final String FOLLOWER = "follower";

    private static final RunEpoch EPOCH = new RunEpoch(1, 1);
    private static final List<NodeIdentity> WORKERS = Stream.of(SOURCE, FOLLOWER)
            .map(name -> new NodeIdentity(name, name, name, 1))
            .toList();

    final ScriptedEnvironment environment = new ScriptedEnvironment();
    final RunDescription run;
    final ReplicaStore store;
    final Replica replica;
    final LogSender sender;
    final LogFollower follower;
    final CheckpointServer server;
    final CheckpointDownloader downloader;
    private final CoordinatorSession session;
    private final OpenResources resources = new OpenResources(environment);
    private final Path runDirectory;

    ReplicaNode(Path root, String name, Progress.Discard... discards) throws IOException {
        runDirectory = root.resolve(name).resolve(RunFiles.getDirectory(1));
        run = RunDescription.create(
                new Order.Descriptor(EPOCH, createSpec(), new GraphRecord("graph", "", List.of()), List.of(discards)),
                7);
        session = new CoordinatorSession(
                environment, run.spec(), new NodeIdentity(name, name, name, 1), EPOCH, "coordinator");
        var members = List.of(new Order.Member(0, Role.PRIMARY), new Order.Member(1, Role.STORAGE));
        var shard = new Order.ShardPlacement(members, 0, LogPosition.INITIAL, false, Optional.empty());
        session.acceptPlacement(new Order.Placement(EPOCH, 1, 1, -1, WORKERS, List.of(shard)));
        var directory =
                new RunDirectory(environment, new LocalDisk(root.resolve(name)), resources, () -> 1L << 40, 1, 0);
        var transfers = new TransferScheduler(1L << 30, environment::getNanos);
        store = new ReplicaStore(environment, session, new ReplicaRecovery(run, directory).readDirectory(), this);
        replica = store.getReplica(SHARD);
        sender = new LogSender(environment, run, session, store, transfers);
        follower = new LogFollower(environment, run, session, store, new PeerMonitor(environment));
        server = new CheckpointServer(environment, run, store, transfers);
        downloader = new CheckpointDownloader(environment, run, session, store, transfers, _ -> -1, _ -> false);
    }

    /** Returns the position of {@code tick} in the history that {@link #appendTicks} writes. */
    static LogPosition getPosition(int tick) {
        return tick < 0 ? LogPosition.INITIAL : new LogPosition(tick, 100L + tick);
    }

    boolean appendRecord(LogPosition previous, LogPosition position) {
        var header = new LogRecord.Header(SHARD, run.generation().generation(), previous, position);
        return store.appendRecord(
                LogRecord.allocateInputs(new long[0], new int[] {0}, new int[] {10}, new long[0])
                        .finishRecord(run.runKey(), header),
                header);
    }

    void appendTicks(int firstTick, int lastTick) {
        for (int tick = firstTick; tick <= lastTick; tick++) {
            assertTrue(appendRecord(getPosition(tick - 1), getPosition(tick)));
        }
    }

    /** Replaces the follower by workers with {@code roles}, and returns their addresses. */
    List<String> replaceFollowers(Role... roles) {
        var workers = new ArrayList<>(List.of(WORKERS.getFirst()));
        var members = new ArrayList<>(List.of(new Order.Member(0, Role.PRIMARY)));
        for (Role role : roles) {
            String name = FOLLOWER + workers.size();
            members.add(new Order.Member(workers.size(), role));
            workers.add(new NodeIdentity(name, name, name, 1));
        }
        var shard = new Order.ShardPlacement(members, 0, LogPosition.INITIAL, false, Optional.empty());
        session.acceptPlacement(new Order.Placement(EPOCH, 2, 2, -1, workers, List.of(shard)));
        return workers.stream().skip(1).map(NodeIdentity::address).toList();
    }

    void commitTick(int tick) {
        session.acceptPoll(new Order.Poll(
                EPOCH,
                1,
                tick,
                tick,
                -1,
                new Order.Verification(new BitSet(), new BitSet(), new int[0], -1, 0),
                false));
    }

    /** Starts installing a checkpoint of three chunks. */
    void installCheckpoint(int tick) throws IOException {
        var state = new byte[1200 << 10];
        new Random(tick).nextBytes(state);
        TemporaryFile file = store.getDirectory().createTemporaryFile();
        var header = new CheckpointFile.Header(run.runKey(), SHARD, getPosition(tick), 0, BatchSet.EMPTY, List.of());
        CheckpointFile.writeCheckpoint(file, header, output -> output.write(state));
        store.installCheckpoint(SHARD, file, getPosition(tick), CheckpointFile.sealFile(file.getFile()));
    }

    int getDurableTick() {
        return store.getDurablePosition(SHARD, Integer.MAX_VALUE).tick();
    }

    Path resolveFile(String name) {
        return runDirectory.resolve(name);
    }

    List<String> listFiles() throws IOException {
        return new LocalDisk(runDirectory).listDirectory("");
    }

    @Override
    public void handleAppend(int shard) {
        sender.handleAppend(shard);
        environment.schedule(0, sender::sendPendingRecords);
    }

    @Override
    public void handleRebase(int shard) {
        sender.handleRebase(shard);
    }

    /** Ends the process without running its pending timers. */
    @Override
    public void close() {
        resources.closeAll(() -> {});
        environment.runFor(0);
    }

    private static RunSpec createSpec() {
        return new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                1000,
                List.of(),
                VerificationPolicy.SAMPLED,
                new long[] {1},
                new long[] {1},
                Optional.empty());
    }
}
