/**
 * The reference engine: a direct, single-machine implementation of the model API that defines the expected result of
 * every run. It examines every vertex in every tick and must not use any code of the sharded engine.
 */
package io.tickgraph.reference;
