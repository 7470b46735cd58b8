package io.tickgraph.server.http;

import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StoredSchema;

/** Derives the result schema of a run that release 0.1.0 or 0.2.0 stored without one, by executing its jar. */
record SchemaRecovery(String manifestJson, String scenarioJson, byte[] modelJar) {
    /** Returns the encoded {@link StoredSchema}. */
    byte[] recoverInThisProcess() {
        GraphManifest manifest = GraphManifest.parseJson(manifestJson);
        return StoredSchema.encodeSchema(
                ModelLoader.recoverSchema(Scenario.parseJson(scenarioJson), manifest, modelJar), manifest);
    }
}
