/**
 * Executes the shards of a model jar in a child JVM of the worker, one per run, so that no defect of the jar reaches the
 * worker or another run. {@code JarProcessMain} and {@code RequestHandler} run in the child. See journal/model-isolation.md.
 */
package io.tickgraph.server.jar;
