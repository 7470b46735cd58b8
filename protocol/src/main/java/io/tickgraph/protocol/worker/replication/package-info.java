/** Copies logs and checkpoints from the source of each shard to its followers. */
package io.tickgraph.protocol.worker.replication;
