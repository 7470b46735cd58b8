package io.tickgraph.protocol.directory;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;

/** A worker as of its last heartbeat. */
public record WorkerView(NodeIdentity identity, boolean isLive, WorkerCapacity capacity) {}
