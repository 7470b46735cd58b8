package io.tickgraph.protocol.state;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A cluster state with one graph of one shard, to which a test applies commands. */
public final class StateFixture {
    static final ClusterStateMachine MACHINE = new ClusterStateMachine();
    static final int FINAL_TICK = 10;
    static final RunSpec SPEC = createSpec(1000);
    public static final NodeIdentity COORDINATOR = new NodeIdentity("coordinator", "machine", "coordinator", 1);

    public ClusterState state = ClusterState.INITIAL;

    private final int entryVersion;

    public StateFixture() {
        this(VersionedCodec.FORMAT_VERSION);
    }

    /** {@link #applyCommand} gives its entries the format version {@code entryVersion}. */
    StateFixture(int entryVersion) {
        this.entryVersion = entryVersion;
        applyCommand(new Command.RegisterGraph(
                new GraphRecord("graph", "{}", List.of(new BlobRef("0".repeat(64), 1)))));
    }

    /** Applies {@code command} twice, as the commit log may. */
    public void applyCommand(Command command) {
        applyWithVersion(entryVersion, command);
        applyWithVersion(entryVersion, command);
    }

    void applyVersionOne(Command command) {
        applyWithVersion(1, command);
    }

    /** Applies {@code command} as an entry of {@code formatVersion}. */
    private void applyWithVersion(int formatVersion, Command command) {
        byte[] encoded = MACHINE.encodeCommand(command);
        encoded[0] = (byte) formatVersion;
        state = MACHINE.apply(state, MACHINE.decodeCommand(encoded));
    }

    public RunRecord getRun(long runId) {
        return state.findRun(runId).orElseThrow();
    }

    public long submitRun(Optional<Command.ForkPoint> forkPoint) {
        long runId = state.nextRunId();
        applyCommand(new Command.SubmitRun("request-" + runId, 0, SPEC, 3, forkPoint));
        return runId;
    }

    long submitRun(String scenarioJson, Optional<BlobRef> modelJar, boolean replaysAll) {
        long runId = state.nextRunId();
        var spec = new RunSpec(
                "graph",
                scenarioJson,
                modelJar,
                new byte[0],
                FINAL_TICK,
                List.of(),
                replaysAll ? VerificationPolicy.JAR_TWO_PROCESSES : VerificationPolicy.SAMPLED,
                SPEC.stateBytes(),
                SPEC.memoryBytes(),
                Optional.empty(),
                0,
                new byte[0]);
        applyCommand(new Command.SubmitRun("request-" + runId, 0, spec, 3, Optional.empty()));
        return runId;
    }

    /** Starts a run whose spec no other test shares, so that the test may change its arrays. */
    public long startRunWithOwnSpec() {
        long runId = state.nextRunId();
        applyCommand(new Command.SubmitRun("request-" + runId, 0, createSpec(1000), 3, Optional.empty()));
        return startRun(runId);
    }

    /** Starts a run whose spec has {@code shardCount} shards, although the graph has one. */
    public long startRunWithShards(int shardCount) {
        long runId = state.nextRunId();
        applyCommand(
                new Command.SubmitRun("request-" + runId, 0, createSpec(new long[shardCount]), 3, Optional.empty()));
        return startRun(runId);
    }

    private static RunSpec createSpec(long... shardSizesBytes) {
        return new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                FINAL_TICK,
                List.of(),
                VerificationPolicy.SAMPLED,
                shardSizesBytes.clone(),
                shardSizesBytes.clone(),
                Optional.empty());
    }

    public long startNewRun() {
        return startRun(submitRun(Optional.empty()));
    }

    public long startRun(long runId) {
        applyCommand(new Command.AdmitRun(runId, List.of()));
        applyCommand(new Command.AssignRun(runId, 0, COORDINATOR));
        return runId;
    }

    Command createUpdate(long runId, RunChange... changes) {
        Ownership ownership = getRun(runId).ownership();
        return new Command.UpdateRun(runId, ownership.epoch(), ownership.updateSequence() + 1, List.of(changes));
    }

    public void updateRun(long runId, RunChange... changes) {
        applyCommand(createUpdate(runId, changes));
    }

    public static RunChange createCommit(int firstTick, int lastTick) {
        return createCommit(firstTick, lastTick, tick -> tick);
    }

    static RunChange createCommit(int firstTick, int lastTick, IntToLongFunction digestOfTick) {
        return new RunChange.Commit(
                IntStream.rangeClosed(firstTick, lastTick)
                        .mapToObj(tick -> new TickSummary(tick, digestOfTick.applyAsLong(tick), new long[0], 0, 0, 1))
                        .toList(),
                new Frontier(
                        lastTick,
                        new long[0],
                        Frontier.createInitial(1, new long[0]).shards(),
                        0,
                        0,
                        -1),
                TickTimings.ZERO);
    }

    /** Executes the pending recomputation of tick 5, and returns its run id. */
    long finishRecomputation(long targetRunId, int firstWrongTick) {
        long runId = startRun(state.getRecomputations(targetRunId).getFirst().id());
        updateRun(
                runId,
                createCommit(0, 5, tick -> tick < firstWrongTick ? tick : -1),
                new RunChange.Complete(),
                createSnapshot(5),
                new RunChange.Retire());
        return runId;
    }

    static RunChange createSnapshot(int tick) {
        return new RunChange.AddSnapshot(new Artifacts.Snapshot(
                new Frontier(
                        tick,
                        new long[0],
                        Frontier.createInitial(1, new long[0]).shards(),
                        0,
                        0,
                        -1),
                List.of()));
    }
}
