/**
 * Executes the members of sweeps as tasks: each one whole on one worker, and again on another machine. Only the agreed
 * results enter the commit log. See journal/sweep-tasks.md.
 */
package io.tickgraph.protocol.sweep;
