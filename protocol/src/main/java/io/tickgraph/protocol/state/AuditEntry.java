package io.tickgraph.protocol.state;

/**
 * Records that {@code user} applied {@code action} to the run {@code runId}, which then had {@code labels}.
 *
 * @param runId -1 for an action on a token, whose id and user are then the name and owner in {@code labels}
 * @param tokenId that of the request; empty before format version 5
 */
public record AuditEntry(long epochMillis, String user, String action, long runId, RunLabels labels, String tokenId) {
    public AuditEntry(long epochMillis, String user, String action, long runId, RunLabels labels) {
        this(epochMillis, user, action, runId, labels, "");
    }
}
