package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The content of an archive's manifest: a run up to a tick that awaits no second execution. Every later release must read it,
 * as it must the commit log's records.
 *
 * @param inputs the file with the {@link Inputs}, which are large and never change
 * @param progress has no frontier, and only stored segments, whose run id is {@link RunSpec#UNKNOWN_RUN_ID}
 * @param artifacts each snapshot has a manifest, and is not resident
 * @param outputTick the last tick up to which the output parts hold every row
 * @param shardsByManifest the shards of each snapshot
 * @param generationsByFile every file of the archive, with the number of the manifest for which it was uploaded
 */
public record ArchivedRun(
        Identity identity,
        RunLabels labels,
        BlobRef inputs,
        Lifecycle lifecycle,
        Progress progress,
        Artifacts artifacts,
        int outputTick,
        Map<BlobRef, List<BlobRef>> shardsByManifest,
        Map<BlobRef, Long> generationsByFile) {
    private static final VersionedCodec<ArchivedRun> CODEC = new VersionedCodec<>(ArchivedRun.class);
    private static final VersionedCodec<Inputs> INPUTS_CODEC = new VersionedCodec<>(Inputs.class);

    /** Distinguishes a run from those of all clusters. */
    public record Identity(long runId, String requestId, long epochMillis) {
        public Identity(RunRecord run) {
            this(run.id(), run.submission().requestId(), run.submission().epochMillis());
        }
    }

    /** All scenarios of {@code spec} must be resident. */
    public record Inputs(GraphRecord graph, RunSpec spec) {
        public Inputs {
            spec = spec.mapLineage(RunSpec::removeScenarioFile);
        }

        public byte[] encode() {
            return INPUTS_CODEC.encodeCompressed(this);
        }

        public static Inputs decode(byte[] content) {
            return INPUTS_CODEC.decodeCompressed(content);
        }
    }

    /** A snapshot whose manifest is {@code manifest}. */
    public record Snapshot(Artifacts.Snapshot reference, BlobRef manifest, List<BlobRef> shards) {
        public Snapshot(SnapshotManifest content, BlobRef manifest) {
            this(
                    new Artifacts.Snapshot(content.frontier(), content.shards())
                            .withManifest(manifest)
                            .evictManifest(),
                    manifest,
                    content.shards());
        }

        public int getTick() {
            return reference.getTick();
        }

        public List<BlobRef> listFiles() {
            return Stream.concat(Stream.of(manifest), shards.stream()).toList();
        }
    }

    /** Returns the last tick of {@code run} that may enter an archive, or -1. */
    public static int findArchivableTick(RunRecord run) {
        return Math.min(run.progress().getSettledTick(), run.getLastTrustedTick());
    }

    /** Describes {@code run} up to the last tick of {@code history}. {@code getGeneration} must know every file. */
    public static ArchivedRun create(
            RunRecord run,
            GraphRecord graph,
            BlobRef inputs,
            TickHistory history,
            List<Snapshot> snapshots,
            ToLongFunction<BlobRef> getGeneration) {
        int tick = history.getLastTick();
        Artifacts outputs = run.artifacts().truncateAfter(tick);
        Map<BlobRef, Long> generationsByFile = Stream.of(
                        Stream.of(inputs),
                        graph.listBlobs().stream(),
                        run.getSpec().listModelJars().stream(),
                        history.storedSegments().stream().map(TickHistory.Segment::blob),
                        outputs.outputParts().stream().map(Artifacts.OutputPart::blob),
                        snapshots.stream().flatMap(snapshot -> snapshot.listFiles().stream()))
                .flatMap(Function.identity())
                .distinct()
                .collect(Collectors.toMap(Function.identity(), getGeneration::applyAsLong));
        return new ArchivedRun(
                new Identity(run),
                run.submission().labels(),
                inputs,
                describeLifecycle(run.lifecycle()),
                new Progress(
                        history,
                        Optional.empty(),
                        List.of(),
                        Math.min(tick, run.getVerifiedTick()) + 1,
                        VerifiedTicks.truncateAfter(run.progress().verifiedRanges(), tick),
                        run.progress().firstFormatVersion(),
                        0),
                new Artifacts(
                        snapshots.stream().map(Snapshot::reference).toList(),
                        outputs.outputParts(),
                        outputs.sealedTick()),
                Math.min(tick, run.getOutputTick()),
                snapshots.stream().collect(Collectors.toMap(Snapshot::manifest, Snapshot::shards)),
                generationsByFile);
    }

    /** Omits what concerns only the run's cluster. A run that is still storing its results has not ended. */
    private static Lifecycle describeLifecycle(Lifecycle lifecycle) {
        return new Lifecycle(
                lifecycle.isRetired() ? lifecycle.phase() : RunState.RUNNING,
                lifecycle.failure(),
                false,
                Optional.empty(),
                lifecycle.isRetired(),
                lifecycle.firstSuspectTick(),
                Lifecycle.Suspension.NONE);
    }

    public int getTick() {
        return progress.history().getLastTick();
    }

    /** Returns the snapshots in the order of their ticks. */
    public List<Snapshot> listSnapshots() {
        return artifacts.snapshots().stream()
                .map(snapshot -> {
                    BlobRef manifest = snapshot.getFiles().manifest().orElseThrow();
                    return new Snapshot(snapshot, manifest, Objects.requireNonNull(shardsByManifest.get(manifest)));
                })
                .sorted(Comparator.comparingInt(Snapshot::getTick))
                .toList();
    }

    /** Returns the record by which the archived run is described to a reader. */
    public RunRecord createRecord(RunSpec spec) {
        var submission = new Submission(identity.requestId(), identity.epochMillis(), spec, 0, Optional.empty());
        return RunRecord.createQueued(identity.runId(), submission.withLabels(labels), progress, artifacts)
                .withLifecycle(lifecycle);
    }

    /**
     * Returns the command that restores this run. It continues unless it is complete or has suspect ticks, or {@code isReadOnly}.
     *
     * @param newLabels an empty name stands for the archived one
     */
    public Command.ImportRun createImport(
            String requestId,
            long epochMillis,
            int machineCount,
            RunLabels newLabels,
            String url,
            RunSpec spec,
            boolean isReadOnly) {
        boolean continues = !isReadOnly
                && lifecycle.phase() != RunState.COMPLETED
                && lifecycle.firstSuspectTick().isEmpty();
        Lifecycle ended = lifecycle.isRetired()
                ? lifecycle
                : lifecycle.withPhase(RunState.CANCELLED).markRetired();
        return new Command.ImportRun(
                requestId,
                epochMillis,
                machineCount,
                new RunLabels(
                        newLabels.name().isEmpty() ? labels.name() : newLabels.name(),
                        newLabels.owner(),
                        newLabels.priority(),
                        labels.source()),
                new RunArchives.Source(url, identity, getTick()),
                spec,
                continues ? Lifecycle.QUEUED : ended,
                progress,
                continues ? artifacts : new Artifacts(artifacts.snapshots(), artifacts.outputParts(), outputTick));
    }

    public byte[] encode() {
        return CODEC.encodeCompressed(this);
    }

    public static ArchivedRun decode(byte[] content) {
        return CODEC.decodeCompressed(content);
    }
}
