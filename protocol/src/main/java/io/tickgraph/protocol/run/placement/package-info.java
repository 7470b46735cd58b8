/**
 * Decides which workers store and execute each shard. {@link io.tickgraph.protocol.run.placement.Planner} is a pure
 * function from a view of the cluster and a placement to the next placement.
 */
package io.tickgraph.protocol.run.placement;
