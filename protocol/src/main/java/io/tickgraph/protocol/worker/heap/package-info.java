/** Bounds the heap that the signals of a worker's runs occupy. See journal/signal-memory.md. */
package io.tickgraph.protocol.worker.heap;
