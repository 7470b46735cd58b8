package io.tickgraph.engine.shard;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;

/** The sharded engine, which workers execute. */
public final class ShardedEngine implements Engine {

    /** Starts to compile the vector loops in the background, for a process that expects a large run. */
    public static void startWarmUp() {
        SimdWarmUp.recordVertexTicks(SimdWarmUp.START_VERTEX_TICKS);
    }

    @Override
    public ShardProgram loadProgram(String scenarioJson, String graphManifestJson, byte[] modelJar) {
        GraphManifest manifest = GraphManifest.parseJson(graphManifestJson);
        return createProgram(ModelLoader.loadModel(Scenario.parseJson(scenarioJson), manifest, modelJar), manifest);
    }

    /** Returns the program of a model that was configured for the graph of {@code manifest}. */
    public ShardProgram createProgram(ModelDefinition model, GraphManifest manifest) {
        model.checkExecutable();
        return new ModelProgram(model, manifest);
    }

    @Override
    public GlobalPlan decodeGlobalPlan(byte[] encoded) {
        return DeclaredPlan.decodePlan(encoded);
    }
}
