/** A run's coordinator, which connects the tick protocol with health, placement and the artifacts. */
package io.tickgraph.protocol.run;
