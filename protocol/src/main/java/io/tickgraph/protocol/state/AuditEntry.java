package io.tickgraph.protocol.state;

/** Records that {@code user} applied {@code action} to the run {@code runId}, which then had {@code labels}. */
public record AuditEntry(long epochMillis, String user, String action, long runId, RunLabels labels) {}
