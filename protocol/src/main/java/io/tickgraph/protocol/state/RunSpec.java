package io.tickgraph.protocol.state;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.scenario.StoredVersion;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The immutable inputs of a run.
 *
 * @param globalPlan the encoded {@link GlobalPlan}
 * @param verifiesAll whether two machines execute every tick of every shard before it is committed
 * @param stateBytes the estimated checkpoint size of each shard
 * @param memoryBytes the estimated memory of each shard's executor, topology included
 * @param origin for a fork, what governs the ticks before the fork
 * @param tickLogBytes the expected size of one tick's log records of all shards; 0 if unknown
 * @param replaysAll whether a second JVM reproduces every tick before it is committed, and one difference fails the run
 * @param resultSchema the encoded {@link io.tickgraph.engine.scenario.StoredSchema}; empty in a recomputation, and in
 *     the runs of releases 0.1.0 and 0.2.0
 * @param prefersStandbys whether a commit waits for the standby of each shard that has one in spare memory
 */
public record RunSpec(
        String graphId,
        String scenarioJson,
        Optional<BlobRef> modelJar,
        byte[] globalPlan,
        int finalTick,
        List<Integer> snapshotTicks,
        boolean verifiesAll,
        long[] stateBytes,
        long[] memoryBytes,
        Optional<Origin> origin,
        long tickLogBytes,
        boolean replaysAll,
        byte[] resultSchema,
        boolean prefersStandbys) {

    /** Each ancestor nests two records, and {@code RecordCodec} decodes at most 64 levels. */
    public static final int MAX_ANCESTOR_COUNT = 25;

    private static final long MIN_HEAVY_STATE_BYTES = 64L << 20;

    /** Two JVMs are likely enough to execute fewer shards in the same order. */
    private static final int MIN_REORDERED_SHARD_COUNT = 8;

    /** Occurs in every scenario that release 0.2.0 stored. Resolving the ancestors of another one changes nothing. */
    private static final String SECOND_VERSION_ENTRY = "\"format_version\":2";

    /** Stands for the run ids that format version 1 did not record. */
    public static final long UNKNOWN_RUN_ID = 0;

    /**
     * Ticks up to {@code tick} inclusive were executed under {@code spec}.
     *
     * @param executingRunId the run that executed {@code tick}
     * @param parentRunId the run that was forked, which may itself share {@code tick} with an ancestor
     */
    public record Origin(RunSpec spec, int tick, long executingRunId, long parentRunId) {}

    public RunSpec(
            String graphId,
            String scenarioJson,
            Optional<BlobRef> modelJar,
            byte[] globalPlan,
            int finalTick,
            List<Integer> snapshotTicks,
            boolean verifiesAll,
            long[] stateBytes,
            long[] memoryBytes,
            Optional<Origin> origin) {
        this(
                graphId,
                scenarioJson,
                modelJar,
                globalPlan,
                finalTick,
                snapshotTicks,
                verifiesAll,
                stateBytes,
                memoryBytes,
                origin,
                0,
                false,
                new byte[0]);
    }

    public RunSpec(
            String graphId,
            String scenarioJson,
            Optional<BlobRef> modelJar,
            byte[] globalPlan,
            int finalTick,
            List<Integer> snapshotTicks,
            boolean verifiesAll,
            long[] stateBytes,
            long[] memoryBytes,
            Optional<Origin> origin,
            long tickLogBytes,
            boolean replaysAll,
            byte[] resultSchema) {
        this(
                graphId,
                scenarioJson,
                modelJar,
                globalPlan,
                finalTick,
                snapshotTicks,
                verifiesAll,
                stateBytes,
                memoryBytes,
                origin,
                tickLogBytes,
                replaysAll,
                resultSchema,
                false);
    }

    /** The keys of a scenario that the protocol interprets. */
    public record Schedule(
            int finalTick,
            List<Integer> snapshotTicks,
            boolean verifiesAll,
            boolean replaysAll,
            boolean prefersStandbys) {}

    public static RunSpec create(
            GraphRecord graph,
            String scenarioJson,
            Optional<BlobRef> modelJar,
            ShardProgram program,
            Schedule schedule) {
        var stateBytes = new long[graph.shards().size()];
        var memoryBytes = new long[stateBytes.length];
        Arrays.setAll(stateBytes, program::estimateStateBytes);
        Arrays.setAll(
                memoryBytes,
                shard -> program.estimateMemoryBytes(shard)
                        + graph.shards().get(shard).sizeBytes());
        return new RunSpec(
                graph.id(),
                scenarioJson,
                modelJar,
                program.getGlobalPlan().encodePlan(),
                schedule.finalTick(),
                schedule.snapshotTicks(),
                schedule.verifiesAll(),
                stateBytes,
                memoryBytes,
                Optional.empty(),
                0,
                schedule.replaysAll(),
                new byte[0],
                schedule.prefersStandbys());
    }

    public int getShardCount() {
        return stateBytes.length;
    }

    /** Returns whether every commit waits for a second execution of its ticks. */
    public boolean executesTwice() {
        return verifiesAll || replaysAll;
    }

    /** Returns whether every shard gets a standby where one fits, and commits wait for it. */
    public boolean awaitsStandbys() {
        return executesTwice() || prefersStandbys;
    }

    /** Returns whether one JVM executes each tick of shard 0 twice in every placement, which reveals static state. */
    public boolean repeatsFirstShard() {
        return replaysAll && getShardCount() < MIN_REORDERED_SHARD_COUNT;
    }

    /** Returns the last tick up to {@code lastTick} through which the lineage {@link #executesTwice}, or -1. */
    public int findVerifiedTick(int lastTick) {
        int sharedTick = Math.min(lastTick, getForkTick());
        int inheritedTick =
                origin.map(parent -> parent.spec().findVerifiedTick(sharedTick)).orElse(-1);
        return inheritedTick == sharedTick && executesTwice() ? lastTick : inheritedTick;
    }

    /**
     * Returns false if an earlier release may have applied a rule that this one has corrected, or if a model jar may be
     * irreproducible because its ticks were executed only once.
     */
    public boolean isReproducible() {
        List<RunSpec> lineage = listLineage();
        // No fork is older than the run from tick 0.
        return StoredVersion.isCurrent(lineage.getLast().scenarioJson)
                && lineage.stream().allMatch(spec -> spec.modelJar.isEmpty() || spec.executesTwice());
    }

    /**
     * Returns whether tick summaries have a position hash. Each position depends on all earlier ones, and this release need
     * not reproduce the signal and row bytes of an earlier one, so the run from tick 0 decides.
     */
    public boolean hashesPositions() {
        return StoredVersion.isAfterThirdVersion(listLineage().getLast().scenarioJson);
    }

    /** Returns the memory without which the run cannot advance. */
    public long getRequiredMemoryBytes() {
        return Arrays.stream(memoryBytes).sum() * (verifiesAll ? 2 : 1);
    }

    /**
     * Returns whether restoring and replaying the shard takes seconds. Such a shard gets a hot standby where memory
     * permits, and its checkpoints are copied slowly; see journal/heavy-state.md.
     */
    public boolean isHeavy(int shard) {
        return stateBytes[shard] >= MIN_HEAVY_STATE_BYTES;
    }

    public int countHeavyShards() {
        return (int) IntStream.range(0, getShardCount()).filter(this::isHeavy).count();
    }

    /** Returns the log size at which a shard is due for a checkpoint, however fast its replay is. */
    public long getLogLimitBytes(int shard) {
        return Math.clamp(4 * stateBytes[shard], 1L << 20, Math.max(64L << 20, stateBytes[shard] / 4));
    }

    /** Returns the disk that a replica needs beside its topology: a checkpoint, its log, and a share of the next. */
    public long getReplicaDiskBytes(int shard) {
        return stateBytes[shard] * 5 / 4 + getLogLimitBytes(shard);
    }

    public long sumStateBytes() {
        return Arrays.stream(stateBytes).sum();
    }

    /** Returns the last tick that a fork shares with its parent, or -1 for any other run. */
    public int getForkTick() {
        return origin.map(Origin::tick).orElse(-1);
    }

    /**
     * Returns {@link #scenarioJson} with the fork's ancestors, which release 0.1.0 did not store in it, and their seeds,
     * which release 0.2.0 did not store.
     */
    public String resolveScenarioJson() {
        return origin.filter(
                        parent -> parent.parentRunId() == UNKNOWN_RUN_ID || scenarioJson.contains(SECOND_VERSION_ENTRY))
                .map(parent -> Scenario.parseJson(scenarioJson)
                        .asForkOf(Scenario.parseJson(parent.spec().resolveScenarioJson()), parent.tick())
                        .toJson())
                .orElse(scenarioJson);
    }

    /** Returns this spec and those of its ancestors, latest first. */
    public List<RunSpec> listLineage() {
        var lineage = new ArrayList<RunSpec>();
        for (RunSpec spec = this;
                spec != null;
                spec = spec.origin().map(Origin::spec).orElse(null)) {
            lineage.add(spec);
        }
        return lineage;
    }

    /** Returns the distinct model jars of this spec and of its ancestors. */
    public List<BlobRef> listModelJars() {
        return listLineage().stream()
                .flatMap(spec -> spec.modelJar().stream())
                .distinct()
                .toList();
    }

    /** Returns the spec, this one or an ancestor's, under which {@code tick} is executed. */
    public RunSpec getSpecAt(int tick) {
        return origin.filter(parent -> tick <= parent.tick())
                .map(parent -> parent.spec().getSpecAt(tick))
                .orElse(this);
    }

    /**
     * Returns the last tick up to {@code lastTick} that has the scenario of {@code firstTick}. A recomputation has one
     * scenario, so neither it nor an output part that it may have to replace crosses a fork point.
     */
    public int limitToScenario(int firstTick, int lastTick) {
        return origin.filter(parent -> firstTick <= parent.tick())
                .map(parent -> parent.spec().limitToScenario(firstTick, Math.min(lastTick, parent.tick())))
                .orElse(lastTick);
    }

    RunSpec withOrigin(Origin newOrigin) {
        return copyWith(Optional.of(newOrigin), tickLogBytes, resultSchema);
    }

    public RunSpec withTickLogBytes(long logBytes) {
        return copyWith(origin, logBytes, resultSchema);
    }

    public RunSpec withResultSchema(byte[] encodedSchema) {
        return copyWith(origin, tickLogBytes, encodedSchema);
    }

    private RunSpec copyWith(Optional<Origin> newOrigin, long logBytes, byte[] encodedSchema) {
        return new RunSpec(
                graphId,
                scenarioJson,
                modelJar,
                globalPlan,
                finalTick,
                snapshotTicks,
                verifiesAll,
                stateBytes,
                memoryBytes,
                newOrigin,
                logBytes,
                replaysAll,
                encodedSchema,
                prefersStandbys);
    }

    /** Returns the spec of a recomputation, which is verified against the committed history. */
    RunSpec truncateAfter(int tick, RecomputationCheck check) {
        return new RunSpec(
                graphId,
                scenarioJson,
                modelJar,
                globalPlan,
                tick,
                List.of(),
                false,
                stateBytes,
                memoryBytes,
                origin,
                tickLogBytes,
                check == RecomputationCheck.REPLAY,
                new byte[0],
                check == RecomputationCheck.STANDBYS);
    }
}
