/** What the rewritten classes of a model jar call. Besides the model API, it is the only package that they can link to. */
package io.tickgraph.scenario.jar.runtime;
