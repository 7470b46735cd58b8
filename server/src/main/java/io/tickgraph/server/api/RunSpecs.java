package io.tickgraph.server.api;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StoredSchema;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.LogRecord;
import java.util.List;
import java.util.Optional;

/** Converts a user's inputs to their form in the commit log. */
public final class RunSpecs {
    private RunSpecs() {}

    public static GraphRecord createGraphRecord(GraphManifest manifest) {
        List<BlobRef> shards = manifest.shards().stream()
                .map(shard -> new BlobRef(shard.sha256(), shard.sizeBytes()))
                .toList();
        return new GraphRecord(manifest.graphId(), manifest.toJson(), shards, listIdFiles(manifest));
    }

    public static List<BlobRef> listIdFiles(GraphManifest manifest) {
        return manifest.textIds().files().stream()
                .map(file -> new BlobRef(file.sha256(), file.sizeBytes()))
                .toList();
    }

    /** Configures the model, which validates {@code scenario}. {@code modelJar} is empty for a built-in model. */
    public static RunSpec createSpec(Engine engine, GraphRecord graph, Scenario scenario, byte[] modelJar) {
        ShardProgram program = engine.loadProgram(scenario.toJson(), graph.manifestJson(), modelJar);
        var schedule = new RunSpec.Schedule(
                scenario.getFinalTick(), scenario.getSnapshotTicks(), scenario.getVerificationPolicy());
        GraphManifest manifest = GraphManifest.parseJson(graph.manifestJson());
        ModelDefinition model = ModelLoader.loadModel(scenario, manifest, modelJar);
        return RunSpec.create(graph, scenario.toJson(), findJarBlob(scenario, modelJar), program, schedule)
                .withTickLogBytes(estimateTickLogBytes(model, program.getGlobalPlan(), manifest, schedule.finalTick()))
                .withResultSchema(StoredSchema.encodeSchema(model, manifest));
    }

    /** Returns the mean over all ticks. Idle shards sleep, and log nothing. */
    private static long estimateTickLogBytes(
            ModelDefinition model, GlobalPlan plan, GraphManifest manifest, int finalTick) {
        int shardCount = manifest.shardCount();
        ModelDefinition.Traffic traffic = model.expectedTraffic();
        double activeTickBytes = estimatePayloadCount(model.signalTypes(), manifest) * traffic.bytesPerEdge()
                + (double) (shardCount * computeEmptyRecordBytes(plan));
        return (long) Math.ceil(activeTickBytes * Math.min(1, traffic.tickCount() / (1.0 + finalTick)));
    }

    /** Returns how many payloads cross shards in a tick in which every vertex sends. */
    private static double estimatePayloadCount(List<SignalType> types, GraphManifest manifest) {
        int directionCount = manifest.schema().directed() ? 1 : 2;
        double signalCount = directionCount * manifest.cutFraction() * (double) manifest.edgeCount();
        if (types.stream().anyMatch(SignalType::perEdge)) {
            return signalCount;
        }
        // A broadcast is sent once to each other shard that has a neighbour of its sender, so that of a hub is
        // negligible.
        // So are those to a hub, if their shards can combine them.
        boolean combinesAtSender = types.stream().allMatch(type -> type.combined() && type.edgeFunction() == null);
        int hubDirectionCount = combinesAtSender ? directionCount : directionCount - 1;
        int peerCount = Math.max(1, manifest.shardCount() - 1);
        double hubSignalCount = hubDirectionCount * (double) manifest.maxDegree() * peerCount / manifest.shardCount();
        double pairCount = (double) Math.max(1, manifest.vertexCount()) * peerCount;
        return -pairCount * StrictMath.expm1(-Math.max(0, signalCount - hubSignalCount) / pairCount);
    }

    static long computeEmptyRecordBytes(GlobalPlan plan) {
        long[] globals = plan.selectShardGlobals(plan.createInitialGlobals());
        return LogRecord.allocateInputs(globals, new int[0], new int[0], new long[0])
                .getInbox()
                .data()
                .length;
    }

    public static Optional<BlobRef> findJarBlob(Scenario scenario, byte[] modelJar) {
        return scenario.getModelJarSha256().map(sha256 -> new BlobRef(sha256, modelJar.length));
    }
}
