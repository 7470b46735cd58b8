/** Executors: loading, replay, ticks, verification, captures and jobs. */
package io.tickgraph.protocol.worker.execution;
