/**
 * Operations by column that the sharded engine implements for the built-in models. They are not part of the model API: they
 * may change in any release, and a model jar must not use them.
 */
package io.tickgraph.api.bulk;
