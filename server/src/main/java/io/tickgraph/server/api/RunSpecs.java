package io.tickgraph.server.api;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.engine.scenario.StoredSchema;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.ShardStatistics;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.storage.BlobRef;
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
                scenario.getFinalTick(), scenario.getSnapshotTicks(), scenario.verifiesAll(), scenario.replaysAll());
        GraphManifest manifest = GraphManifest.parseJson(graph.manifestJson());
        ModelDefinition model = ModelLoader.loadModel(scenario, manifest, modelJar);
        return RunSpec.create(graph, scenario.toJson(), findJarBlob(scenario, modelJar), program, schedule)
                .withMaxTraffic(estimateMaxTrafficBytes(model, manifest))
                .withResultSchema(StoredSchema.encodeSchema(model, manifest));
    }

    /** A signal takes its payload, and about a byte that identifies its edge. */
    private static long estimateMaxTrafficBytes(ModelDefinition model, GraphManifest manifest) {
        long signalCount = manifest.shards().stream()
                        .mapToLong(ShardStatistics::cutEdgeCount)
                        .sum()
                * (manifest.schema().directed() ? 1 : 2);
        long signalBytes = model.signalTypes().stream()
                .mapToLong(type -> 1L + type.payloadBytes())
                .max()
                .orElse(0);
        return signalCount * signalBytes;
    }

    public static Optional<BlobRef> findJarBlob(Scenario scenario, byte[] modelJar) {
        return scenario.getModelJarSha256().map(sha256 -> new BlobRef(sha256, modelJar.length));
    }
}
