package io.tickgraph.engine.models.naive;

/** One direction of an edge. {@code parallelIndex} numbers the edges between the same two people. */
public record Contact(Person sender, Person recipient, int parallelIndex, String layer, double weight) {}
