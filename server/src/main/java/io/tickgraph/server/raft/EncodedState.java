package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogLineage;

/** The state after the entries of {@code lineage}. */
record EncodedState(LogLineage lineage, byte[] bytes) {}
