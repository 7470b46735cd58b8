/**
 * What the {@code epidemic} model tells the sharded engine about {@code transmission_method = "event"}. It is not part of
 * the model API: it may change in any release, and a model jar must not use it.
 */
package io.tickgraph.api.event;
