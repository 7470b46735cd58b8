/** Polls a run's workers and judges their health. A wrong judgement costs time, and never a result. */
package io.tickgraph.protocol.run.health;
