package io.tickgraph.protocol.state;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StoredVersion;
import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The immutable inputs of a run.
 *
 * @param globalPlan the encoded {@link GlobalPlan}
 * @param storedTwoMachinesFlag with the other two flags, the stored encoding of {@link #getPolicy}
 * @param stateBytes the estimated checkpoint size of each shard
 * @param memoryBytes the estimated memory of each shard's executor, topology included
 * @param storedOrigin becomes the last of {@code ancestors}, and is empty afterwards. Up to format version 4, it was stored
 * @param tickLogBytes the expected size of one tick's log records of all shards; 0 if unknown
 * @param resultSchema the encoded {@link io.tickgraph.scenario.StoredSchema}; empty in a recomputation, and in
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
        Optional<Origin> storedOrigin,
        long tickLogBytes,
        boolean storedJarFlag,
        byte[] resultSchema,
        boolean storedPreferredFlag,
        Optional<ScenarioFile.Reference> scenarioFile,
        Ancestors ancestors) {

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
    public record Origin(RunSpec spec, int tick, long executingRunId, long parentRunId) {
        Origin withSpec(RunSpec value) {
            return new Origin(value, tick, executingRunId, parentRunId);
        }
    }

    public RunSpec {
        ancestors = storedOrigin.map(Ancestors::createForFork).orElse(ancestors);
        storedOrigin = Optional.empty();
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
                tickLogBytes,
                resultSchema,
                Optional.empty(),
                origin.map(Ancestors::createForFork).orElse(Ancestors.NONE));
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
            long tickLogBytes,
            byte[] resultSchema,
            Optional<ScenarioFile.Reference> scenarioFile,
            Ancestors ancestors) {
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
                Optional.empty(),
                tickLogBytes,
                policy.checksDeterminism(),
                resultSchema,
                policy.allowsDeferral(),
                scenarioFile,
                ancestors);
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

    /** Returns, for a fork, what governs the ticks before the fork. */
    public Optional<Origin> origin() {
        int index = ancestors.getCount() - 1;
        return index < 0
                ? Optional.empty()
                : Optional.of(ancestors.origins().get(index).withSpec(ancestors.getSpec(index)));
    }

    /** Returns whether a run from tick 0 of release 0.3.0 or a later one started the lineage. No fork is older than that run. */
    public boolean startsAfterThirdVersion() {
        return StoredVersion.isAfterThirdVersion(getSpecAt(0).scenarioJson);
    }

    /** Returns whether a fork can have this spec as its last ancestor; see {@link Lineages}. */
    public boolean allowsFork() {
        return Lineages.isListed(ancestors.getCount() + 1) || startsAfterThirdVersion();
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
        int verifiedTick = -1;
        for (Origin origin : ancestors.origins()) {
            if (!origin.spec().getPolicy().verifiesBeforeCommit()) {
                return verifiedTick;
            }
            verifiedTick = Math.min(lastTick, origin.tick());
        }
        return getPolicy().verifiesBeforeCommit() ? lastTick : verifiedTick;
    }

    /**
     * Returns false if a release before 0.3.0 may have applied a rule that this one has corrected, or if a model jar may be
     * irreproducible because its ticks were executed only once.
     */
    public boolean isReproducible() {
        return startsAfterThirdVersion()
                && streamStoredSpecs()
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
        return Math.clamp(4 * stateBytes[shard], 1L << 20, Math.max(64L << 20, stateBytes[shard] / 8));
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
        return ancestors.getCount() == 0 ? -1 : ancestors.origins().getLast().tick();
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
        return origin().filter(parent ->
                parent.parentRunId() == UNKNOWN_RUN_ID || scenarioJson.contains(SECOND_VERSION_ENTRY));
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
        return streamStoredSpecs()
                .flatMap(spec -> spec.scenarioFile.stream())
                .map(ScenarioFile.Reference::blob)
                .toList();
    }

    /** Returns this spec and those of its ancestors, latest first. */
    public List<RunSpec> listLineage() {
        var lineage = new ArrayList<>(ancestors.listSpecs());
        lineage.add(this);
        return lineage.reversed();
    }

    /** Returns the distinct model jars of this spec and of its ancestors. */
    public List<BlobRef> listModelJars() {
        return streamStoredSpecs()
                .flatMap(spec -> spec.modelJar().stream())
                .distinct()
                .toList();
    }

    /** Like {@link #listLineage}, but cheaper: each ancestor lacks its own ancestors, and possibly its size estimates. */
    Stream<RunSpec> streamStoredSpecs() {
        return Stream.concat(Stream.of(this), ancestors.streamStoredSpecs());
    }

    /** Returns the spec, this one or an ancestor's, under which {@code tick} is executed. */
    public RunSpec getSpecAt(int tick) {
        int index = ancestors.findIndex(tick);
        return index == ancestors.getCount() ? this : ancestors.getSpec(index);
    }

    /**
     * Returns the last tick up to {@code lastTick} that has the scenario of {@code firstTick}. A recomputation has one
     * scenario, so neither it nor an output part that it may have to replace crosses a fork point.
     */
    public int limitToScenario(int firstTick, int lastTick) {
        int index = ancestors.findIndex(firstTick);
        return index == ancestors.getCount()
                ? lastTick
                : Math.min(lastTick, ancestors.origins().get(index).tick());
    }

    RunSpec withOrigin(Origin newOrigin) {
        return withAncestors(Ancestors.createForFork(newOrigin));
    }

    RunSpec withAncestors(Ancestors value) {
        return withAncestors(value, stateBytes, memoryBytes);
    }

    RunSpec withAncestors(Ancestors value, long[] newStateBytes, long[] newMemoryBytes) {
        return new RunSpec(
                graphId,
                scenarioJson,
                modelJar,
                globalPlan,
                finalTick,
                snapshotTicks,
                getPolicy(),
                newStateBytes,
                newMemoryBytes,
                tickLogBytes,
                resultSchema,
                scenarioFile,
                value);
    }

    public RunSpec withTickLogBytes(long logBytes) {
        return copyWith(logBytes, resultSchema);
    }

    public RunSpec withResultSchema(byte[] encodedSchema) {
        return copyWith(tickLogBytes, encodedSchema);
    }

    private RunSpec copyWith(long logBytes, byte[] encodedSchema) {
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
                logBytes,
                encodedSchema,
                scenarioFile,
                ancestors);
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
                        tickLogBytes,
                        resultSchema,
                        Optional.empty(),
                        ancestors);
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
                tickLogBytes,
                schema,
                Optional.of(file),
                ancestors);
    }

    /** Applies {@code change} to each spec of the lineage. Returns this instance if none changes. */
    @SuppressWarnings("ReferenceEquality") // An unchanged lineage keeps its instances.
    public RunSpec mapLineage(UnaryOperator<RunSpec> change) {
        RunSpec changed = change.apply(this);
        Ancestors changedAncestors = ancestors.mapSpecs(change);
        return changedAncestors == ancestors ? changed : changed.withAncestors(changedAncestors);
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
                tickLogBytes,
                new byte[0],
                scenarioFile,
                ancestors);
    }
}
