/** The child JVMs in which a worker executes the tasks of sweeps, and the format of their results. */
package io.tickgraph.server.sweep;
