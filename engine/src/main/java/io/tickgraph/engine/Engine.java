package io.tickgraph.engine;

/** The entry point through which the cluster uses the sharded engine. Thread-safe. */
public interface Engine {
    /**
     * Loads and configures the model of a scenario.
     *
     * @param scenarioJson the resolved scenario, which refers to no other file
     * @param modelJar the content of the user's model jar; empty for a built-in model
     * @throws io.tickgraph.api.InvalidInputException if the scenario is invalid or does not fit the graph
     */
    ShardProgram loadProgram(String scenarioJson, String graphManifestJson, byte[] modelJar);

    /** Like {@link #loadProgram}, for the second execution of a run. It shares no static state with the first. */
    default ShardProgram loadSecondProgram(String scenarioJson, String graphManifestJson, byte[] modelJar) {
        return loadProgram(scenarioJson, graphManifestJson, modelJar);
    }

    /** Returns the limit for the sum of the {@link ShardProgram#getPeakProcessBytes} of one program per run. */
    default long getProcessLimitBytes() {
        return Long.MAX_VALUE;
    }

    GlobalPlan decodeGlobalPlan(byte[] encoded);
}
