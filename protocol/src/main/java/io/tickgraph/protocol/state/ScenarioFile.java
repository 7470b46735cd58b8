package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;

/**
 * The blob with those components of one {@link RunSpec} whose size a scenario determines. Forks share their ancestors' files.
 *
 * @param readSequence with {@code runId}, makes the blob differ from every earlier one, which may be being collected
 */
public record ScenarioFile(long runId, long readSequence, String scenarioJson, byte[] globalPlan, byte[] resultSchema) {
    private static final VersionedCodec<ScenarioFile> CODEC = new VersionedCodec<>(ScenarioFile.class);

    /**
     * What the commit log keeps of a file.
     *
     * @param contentBytes the size of the three components
     * @param scenarioHash the hash code of {@code scenarioJson}
     * @param isResident whether the spec also has the components
     */
    public record Reference(BlobRef blob, long contentBytes, int scenarioHash, boolean isResident) {
        Reference withResidency(boolean value) {
            return new Reference(blob, contentBytes, scenarioHash, value);
        }
    }

    public static ScenarioFile create(long runId, long readSequence, RunSpec spec) {
        return new ScenarioFile(runId, readSequence, spec.scenarioJson(), spec.globalPlan(), spec.resultSchema());
    }

    public byte[] encode() {
        return CODEC.encodeCompressed(this);
    }

    public static ScenarioFile decode(byte[] content) {
        return CODEC.decodeCompressed(content);
    }
}
