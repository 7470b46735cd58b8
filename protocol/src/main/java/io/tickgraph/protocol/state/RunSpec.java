package io.tickgraph.protocol.state;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.scenario.StoredVersion;
import io.tickgraph.engine.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The immutable inputs of a run.
 *
 * @param globalPlan the encoded {@link GlobalPlan}
 * @param storedTwoMachinesFlag with the other two flags, the stored encoding of {@link #getPolicy}
 * @param stateBytes the estimated checkpoint size of each shard
 * @param memoryBytes the estimated memory of each shard's executor, topology included
 * @param origin for a fork, what governs the ticks before the fork
 * @param tickLogBytes the expected size of one tick's log records of all shards; 0 if unknown
 * @param resultSchema the encoded {@link io.tickgraph.engine.scenario.StoredSchema}; empty in a recomputation, and in
 *     the runs of releases 0.1.0 and 0.2.0
 * @param scenarioFile has the scenario, the plan and the schema. Unless the spec {@link #isResident}, {@code scenarioJson}
 *     has only what {@link StoredVersion} reads, and the other two are empty
 */
public record RunSpec(
        String graphId,
        String scenarioJson,
        Optional<BlobRef> modelJar,
        byte[] globalPlan,
        int finalTick,
        List<Integer> snapshotTicks,
        boolean storedTwoMachinesFlag,
        long[] stateBytes,
        long[] memoryBytes,
        Optional<Origin> origin,
        long tickLogBytes,
        boolean storedJarFlag,
        byte[] resultSchema,
        boolean storedPreferredFlag,
        Optional<ScenarioFile.Reference> scenarioFile) {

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
            VerificationPolicy policy,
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
                policy,
                stateBytes,
                memoryBytes,
                origin,
                0,
                new byte[0]);
    }

    public RunSpec(
            String graphId,
            String scenarioJson,
            Optional<BlobRef> modelJar,
            byte[] globalPlan,
            int finalTick,
            List<Integer> snapshotTicks,
            VerificationPolicy policy,
            long[] stateBytes,
            long[] memoryBytes,
            Optional<Origin> origin,
            long tickLogBytes,
            byte[] resultSchema) {
        this(
                graphId,
                scenarioJson,
                modelJar,
                globalPlan,
                finalTick,
                snapshotTicks,
                policy,
                stateBytes,
                memoryBytes,
                origin,
                tickLogBytes,
                resultSchema,
                Optional.empty());
    }

    private RunSpec(
            String graphId,
            String scenarioJson,
            Optional<BlobRef> modelJar,
            byte[] globalPlan,
            int finalTick,
            List<Integer> snapshotTicks,
            VerificationPolicy policy,
            long[] stateBytes,
            long[] memoryBytes,
            Optional<Origin> origin,
            long tickLogBytes,
            byte[] resultSchema,
            Optional<ScenarioFile.Reference> scenarioFile) {
        this(
                graphId,
                scenarioJson,
                modelJar,
                globalPlan,
                finalTick,
                snapshotTicks,
                policy.requiresTwoMachines(),
                stateBytes,
                memoryBytes,
                origin,
                tickLogBytes,
                policy.checksDeterminism(),
                resultSchema,
                policy.allowsDeferral(),
                scenarioFile);
    }

    /** The keys of a scenario that the protocol interprets. */
    public record Schedule(int finalTick, List<Integer> snapshotTicks, VerificationPolicy policy) {}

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
                schedule.policy(),
                stateBytes,
                memoryBytes,
                Optional.empty());
    }

    public int getShardCount() {
        return stateBytes.length;
    }

    public VerificationPolicy getPolicy() {
        if (storedJarFlag) {
            return storedTwoMachinesFlag ? VerificationPolicy.JAR_TWO_MACHINES : VerificationPolicy.JAR_TWO_PROCESSES;
        }
        if (storedTwoMachinesFlag) {
            return VerificationPolicy.TWO_MACHINES;
        }
        return storedPreferredFlag ? VerificationPolicy.PREFERRED : VerificationPolicy.SAMPLED;
    }

    /** Returns whether one JVM executes each tick of shard 0 twice in every placement, which reveals static state. */
    public boolean repeatsFirstShard() {
        return getPolicy().checksDeterminism() && getShardCount() < MIN_REORDERED_SHARD_COUNT;
    }

    /** Returns the last tick up to {@code lastTick} through which the lineage verifies before each commit, or -1. */
    public int findVerifiedTick(int lastTick) {
        int sharedTick = Math.min(lastTick, getForkTick());
        int inheritedTick =
                origin.map(parent -> parent.spec().findVerifiedTick(sharedTick)).orElse(-1);
        return inheritedTick == sharedTick && getPolicy().verifiesBeforeCommit() ? lastTick : inheritedTick;
    }

    /**
     * Returns false if a release before 0.3.0 may have applied a rule that this one has corrected, or if a model jar may be
     * irreproducible because its ticks were executed only once.
     */
    public boolean isReproducible() {
        List<RunSpec> lineage = listLineage();
        // No fork is older than the run from tick 0.
        return StoredVersion.isAfterThirdVersion(lineage.getLast().scenarioJson)
                && lineage.stream()
                        .allMatch(spec ->
                                spec.modelJar.isEmpty() || spec.getPolicy().verifiesBeforeCommit());
    }

    /** Returns the memory without which the run cannot advance. */
    public long getRequiredMemoryBytes() {
        return Arrays.stream(memoryBytes).sum() * (getPolicy().requiresTwoMachines() ? 2 : 1);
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
        return findUnresolvedOrigin()
                .map(parent -> Scenario.parseJson(scenarioJson)
                        .asForkOf(Scenario.parseJson(parent.spec().resolveScenarioJson()), parent.tick())
                        .toJson())
                .orElse(scenarioJson);
    }

    private Optional<Origin> findUnresolvedOrigin() {
        return origin.filter(
                parent -> parent.parentRunId() == UNKNOWN_RUN_ID || scenarioJson.contains(SECOND_VERSION_ENTRY));
    }

    /** Returns the specs of the ticks from {@code firstTick} on, and those that {@link #resolveScenarioJson} reads for them. */
    public List<RunSpec> listSpecsSince(int firstTick) {
        var specs = new ArrayList<RunSpec>();
        for (RunSpec spec : listLineage()) {
            specs.add(spec);
            if (spec.getForkTick() < firstTick && spec.findUnresolvedOrigin().isEmpty()) {
                break;
            }
        }
        return specs;
    }

    /** Returns the blobs of {@link #scenarioFile} in this spec and its ancestors. */
    public List<BlobRef> listScenarioFiles() {
        return listLineage().stream()
                .flatMap(spec -> spec.scenarioFile.stream())
                .map(ScenarioFile.Reference::blob)
                .toList();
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
                getPolicy(),
                stateBytes,
                memoryBytes,
                newOrigin,
                logBytes,
                encodedSchema,
                scenarioFile);
    }

    public boolean isResident() {
        return scenarioFile.map(ScenarioFile.Reference::isResident).orElse(true);
    }

    /** Returns the size of the components that a {@link ScenarioFile} has, whether or not they are resident. */
    public long getScenarioBytes() {
        return scenarioFile.map(ScenarioFile.Reference::contentBytes).orElseGet(this::sumResidentScenarioBytes);
    }

    long sumResidentScenarioBytes() {
        return (long) scenarioJson.length() + globalPlan.length + resultSchema.length;
    }

    int getScenarioHash() {
        return scenarioFile.map(ScenarioFile.Reference::scenarioHash).orElseGet(scenarioJson::hashCode);
    }

    RunSpec withScenarioFile(BlobRef blob) {
        return replaceScenario(
                scenarioJson,
                globalPlan,
                resultSchema,
                new ScenarioFile.Reference(blob, getScenarioBytes(), getScenarioHash(), true));
    }

    RunSpec removeScenarioFile() {
        return scenarioFile.isEmpty()
                ? this
                : new RunSpec(
                        graphId,
                        scenarioJson,
                        modelJar,
                        globalPlan,
                        finalTick,
                        snapshotTicks,
                        getPolicy(),
                        stateBytes,
                        memoryBytes,
                        origin,
                        tickLogBytes,
                        resultSchema);
    }

    RunSpec evictScenario() {
        return scenarioFile
                .filter(ScenarioFile.Reference::isResident)
                .map(file -> replaceScenario(
                        StoredVersion.extractVersion(scenarioJson),
                        new byte[0],
                        new byte[0],
                        file.withResidency(false)))
                .orElse(this);
    }

    /** Takes the content of {@link #scenarioFile}. */
    public RunSpec loadScenario(ScenarioFile content) {
        return replaceScenario(
                content.scenarioJson(),
                content.globalPlan(),
                content.resultSchema(),
                scenarioFile.orElseThrow().withResidency(true));
    }

    private RunSpec replaceScenario(String json, byte[] plan, byte[] schema, ScenarioFile.Reference file) {
        return new RunSpec(
                graphId,
                json,
                modelJar,
                plan,
                finalTick,
                snapshotTicks,
                getPolicy(),
                stateBytes,
                memoryBytes,
                origin,
                tickLogBytes,
                schema,
                Optional.of(file));
    }

    /** Applies {@code change} to each spec of the lineage. Returns this instance if none changes. */
    @SuppressWarnings("ReferenceEquality") // An unchanged lineage keeps its instances.
    public RunSpec mapLineage(UnaryOperator<RunSpec> change) {
        RunSpec changed = change.apply(this);
        Origin parent = changed.origin().orElse(null);
        if (parent == null) {
            return changed;
        }
        RunSpec ancestor = parent.spec().mapLineage(change);
        return ancestor == parent.spec()
                ? changed
                : changed.withOrigin(
                        new Origin(ancestor, parent.tick(), parent.executingRunId(), parent.parentRunId()));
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
                switch (check) {
                    case NONE -> VerificationPolicy.SAMPLED;
                    case STANDBYS -> VerificationPolicy.PREFERRED;
                    case REPLAY -> VerificationPolicy.JAR_TWO_PROCESSES;
                },
                stateBytes,
                memoryBytes,
                origin,
                tickLogBytes,
                new byte[0],
                scenarioFile);
    }
}
