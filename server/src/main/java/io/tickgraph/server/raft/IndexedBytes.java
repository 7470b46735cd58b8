package io.tickgraph.server.raft;

/** The encoded command batch at a log index, or the encoded state after that batch. */
record IndexedBytes(long index, byte[] bytes) {}
