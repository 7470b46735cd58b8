package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.RecordCodec;
import io.tickgraph.storage.ShardSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each case makes one component dominate the record, so that an estimate which omits it fails. */
class EncodedSizesTest {
    private static final int COUNT = 4096;
    private static final int TICK = 100_000_000;
    private static final long HASH = Long.MIN_VALUE;
    private static final BlobRef BLOB = new BlobRef("0".repeat(64), 3L << 30);
    private static final String TEXT = "x".repeat(1 << 16);
    private static final List<String> NAMES = Collections.nCopies(3, "node-1234.cluster.example-worker-12");

    static Stream<Arguments> listChanges() {
        var event = new RunEvent(
                1L << 41,
                RunEvent.Type.ERROR,
                COUNT,
                TICK,
                TICK,
                NAMES.getFirst(),
                "x".repeat(2000),
                Optional.of(new RunEvent.Delay(100_000, TICK)));
        var layout = new Activity.ShardLayout(NAMES.getFirst(), NAMES, TICK);
        var part = new Artifacts.OutputPart(BLOB, TICK, TICK, "transmissions");
        var discard = new Progress.Discard(TICK, TICK, COUNT, NAMES);
        var segment = new TickHistory.Segment(1L << 20, BLOB, TICK);
        return Stream.of(
                createCase("nothing", run -> run),
                createCase("globals of snapshots", run -> addSnapshots(run, 20, createFrontier(1, 100_000))),
                createCase("shards of a snapshot", run -> addSnapshots(run, 1, createFrontier(COUNT, 0))),
                createCase("small snapshots", run -> addSnapshots(run, COUNT, createFrontier(1, 0))),
                createCase(
                        "committed frontier",
                        run -> run.withProgress(run.progress().withFrontier(Optional.of(createFrontier(COUNT, 9))))),
                createCase(
                        "output parts",
                        run -> run.withArtifacts(new Artifacts(List.of(), Collections.nCopies(COUNT, part), TICK))),
                createCase(
                        "events", run -> run.withActivity(run.activity().addEvents(Collections.nCopies(COUNT, event)))),
                createCase(
                        "layout",
                        run -> run.withActivity(
                                run.activity().withLayout(NAMES, Collections.nCopies(COUNT, layout), "", false))),
                createCase(
                        "discards",
                        run -> run.withProgress(run.progress().withDiscards(Collections.nCopies(COUNT, discard)))),
                createCase(
                        "stored ticks",
                        run -> run.withHistory(
                                new TickHistory(List.of(), List.of(), Collections.nCopies(COUNT, segment)))),
                createCase("resident ticks", run -> addTicks(run, TickHistory.CHUNK_TICKS - 1, 0)),
                createCase("counters", run -> addTicks(run, TickHistory.CHUNK_TICKS + 100, 500)),
                createCase(
                        "archives",
                        run -> run.withArchives(new RunArchives(
                                Collections.nCopies(
                                        COUNT,
                                        new RunArchives.Target(
                                                "x".repeat(800),
                                                TICK,
                                                1L << 40,
                                                TICK,
                                                Optional.of(new RunArchives.Extent(TICK, TICK, 1L << 41)),
                                                new RunArchives.Attempt(1L << 40, true, "x".repeat(2000)))),
                                Optional.of(new RunArchives.Source(
                                        "x".repeat(800),
                                        new ArchivedRun.Identity(1L << 20, "x".repeat(200), 1L << 41),
                                        TICK))))),
                createCase("failure", run -> run.withLifecycle(run.lifecycle().withFailure(TEXT))),
                createCase(
                        "overrides",
                        run -> run.withSubmission(run.submission()
                                .withLabels(RunLabels.NONE.withSource(
                                        new ScenarioSource("", Collections.nCopies(64, "x".repeat(500))))))),
                createCase("scenario", run -> replaceSpec(run, createSpec(TEXT, 0, 0, 1))),
                createCase("global plan", run -> replaceSpec(run, createSpec("", 1 << 16, 0, 1))),
                createCase("snapshot ticks", run -> replaceSpec(run, createSpec("", 0, COUNT, 1))),
                createCase("shard sizes", run -> replaceSpec(run, createSpec("", 0, 0, COUNT))),
                createCase(
                        "result schema", run -> replaceSpec(run, run.getSpec().withResultSchema(new byte[1 << 16]))),
                createCase(
                        "ancestor",
                        run -> replaceSpec(
                                run,
                                run.getSpec().withOrigin(new RunSpec.Origin(createSpec(TEXT, 9, 9, COUNT), 1, 1, 1)))));
    }

    @ParameterizedTest
    @MethodSource("listChanges")
    void boundsSizeOfRun(UnaryOperator<RunRecord> change) {
        var fixture = new StateFixture();
        RunRecord run = change.apply(fixture.getRun(fixture.startNewRun()));
        assertBounds(run.estimateSizeBytes(), RunRecord.class, run);
    }

    @Test
    void boundsSizeOfGraph() {
        List<BlobRef> blobs = Collections.nCopies(COUNT, BLOB);
        for (GraphRecord graph : List.of(
                new GraphRecord(BLOB.sha256(), TEXT, List.of(), List.of()),
                new GraphRecord(BLOB.sha256(), "", blobs, List.of()),
                new GraphRecord(BLOB.sha256(), "", List.of(), blobs))) {
            assertBounds(EncodedSizes.estimateGraphBytes(graph), GraphRecord.class, graph);
        }
    }

    private static <T> void assertBounds(long estimatedBytes, Class<T> type, T value) {
        long encodedBytes = RecordCodec.createForStorage(type).encode(value).length;
        assertTrue(
                estimatedBytes >= encodedBytes && estimatedBytes <= 2 * encodedBytes + 1024,
                "estimatedBytes=" + estimatedBytes + ", encodedBytes=" + encodedBytes);
    }

    private static Arguments createCase(String name, UnaryOperator<RunRecord> change) {
        return argumentSet(name, change);
    }

    /** Every shard has sent to every other. */
    private static Frontier createFrontier(int shardCount, int globalCount) {
        ShardSet destinations = ShardSet.of(IntStream.range(0, shardCount).toArray());
        var shard = new Frontier.Shard(new LogPosition(TICK, HASH), HASH, Integer.MAX_VALUE, destinations);
        return new Frontier(TICK, new long[globalCount], Collections.nCopies(shardCount, shard), HASH, 1L << 40, TICK);
    }

    private static RunRecord addSnapshots(RunRecord run, int count, Frontier frontier) {
        var snapshot = new Artifacts.Snapshot(
                frontier, Collections.nCopies(frontier.shards().size(), BLOB), true, 1L << 48);
        return run.withArtifacts(new Artifacts(Collections.nCopies(count, snapshot), List.of(), -1));
    }

    private static RunRecord addTicks(RunRecord run, int tickCount, int counterCount) {
        return run.withHistory(TickHistory.EMPTY.appendTicks(IntStream.range(0, tickCount)
                .mapToObj(index ->
                        new TickSummary(TICK + index, HASH, new long[counterCount], 1L << 40, 1L << 40, COUNT, 1 << 30))
                .toList()));
    }

    private static RunSpec createSpec(String scenarioJson, int planBytes, int snapshotCount, int shardCount) {
        return new RunSpec(
                BLOB.sha256(),
                scenarioJson,
                Optional.of(BLOB),
                new byte[planBytes],
                TICK,
                Collections.nCopies(snapshotCount, TICK),
                VerificationPolicy.SAMPLED,
                new long[shardCount],
                new long[shardCount],
                Optional.empty());
    }

    private static RunRecord replaceSpec(RunRecord run, RunSpec spec) {
        return run.withSubmission(new Submission("request", 1L << 41, spec, 3, Optional.empty()));
    }
}
