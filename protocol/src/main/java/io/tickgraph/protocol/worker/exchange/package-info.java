/** The batches of released ticks, on their way between primaries. */
package io.tickgraph.protocol.worker.exchange;
