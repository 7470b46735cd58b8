/**
 * The event kernel: it executes an {@link io.tickgraph.api.event.EventProgram} from its tables, at a cost that follows its
 * transitions and attempts. See docs/engine.md and journal/event-kernel.md.
 */
package io.tickgraph.engine.kernel;
