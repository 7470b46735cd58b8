package io.tickgraph.protocol.state;

/** Why a run cannot advance. The run resumes by itself when the resource becomes available. */
public record Stall(Resource resource, String reason) {
    /** What is missing. */
    public enum Resource {
        REPLICA,
        INPUT,
        MEMORY,
        DISK,
        MACHINE,
        COMMIT_LOG
    }
}
