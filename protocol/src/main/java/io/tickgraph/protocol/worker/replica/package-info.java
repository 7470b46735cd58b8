/** A worker's logs and checkpoints on disk. Nothing here executes a tick or sends a message to a peer. */
package io.tickgraph.protocol.worker.replica;
