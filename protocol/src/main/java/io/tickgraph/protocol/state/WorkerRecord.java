package io.tickgraph.protocol.state;

/** A worker that has joined the cluster, and the label of the machine on which it last ran. */
public record WorkerRecord(String name, String machine) {}
