/** The immutable inputs and the read-only view of the coordinator that all parts of a run on a worker receive. */
package io.tickgraph.protocol.worker.common;
