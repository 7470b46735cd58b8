package io.tickgraph.protocol.admission;

/** Why a run waits. {@code position} counts users' runs from 1. */
public record QueueEntry(int position, String reason) {}
