/**
 * The coordinator's side of the tick protocol, on which the guarantees depend: the barrier and the commit rule. It is
 * correct under any {@link io.tickgraph.protocol.run.tick.Routing}, and imports neither health nor placement.
 */
package io.tickgraph.protocol.run.tick;
