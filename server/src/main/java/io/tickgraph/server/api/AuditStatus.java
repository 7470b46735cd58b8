package io.tickgraph.server.api;

/** An entry of the audit log. {@code name} and {@code owner} are those of the run, which may have been deleted. */
public record AuditStatus(
        String time, String user, String action, long runId, String name, String owner, String tokenId) {}
