package io.tickgraph.protocol.blob;

import io.tickgraph.protocol.CheckpointBudget;
import java.util.function.IntToLongFunction;

/** Each chunk of a fetch waits for the nanoseconds that {@code throttle} returns for its size, then for the budget. */
record FetchPacing(CheckpointBudget budget, IntToLongFunction throttle) {}
