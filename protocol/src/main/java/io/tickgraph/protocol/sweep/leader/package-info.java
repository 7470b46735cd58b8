/** Assigns the executions of tasks to workers, compares their results, and commits them. */
package io.tickgraph.protocol.sweep.leader;
