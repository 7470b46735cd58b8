/** Audits a run, stores its output rows and snapshots, and ends it. */
package io.tickgraph.protocol.run.artifact;
