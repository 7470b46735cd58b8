/** Executes one member of a sweep whole, in one process: that of a local sweep, or a cluster's worker. */
package io.tickgraph.results.member;
