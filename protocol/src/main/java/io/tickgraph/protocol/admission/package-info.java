/**
 * Decides which runs hold memory and disk. The decisions are functions of the commit log's state, the workers' last
 * heartbeats and the {@link io.tickgraph.protocol.admission.RunTimers}. See docs/queue.md.
 */
package io.tickgraph.protocol.admission;
