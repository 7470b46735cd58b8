package io.tickgraph.engine.state;

/** The identity of a state column in a capture. Each value has {@code 1 << sizeShift} bytes. */
record ColumnFormat(String name, int sizeShift) {}
