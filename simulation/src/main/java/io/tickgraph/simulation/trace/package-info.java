/** Summarises the tick trace of a real run, and replays its load against the planner; see docs/tracing.md. */
package io.tickgraph.simulation.trace;
