package io.tickgraph.storage;

import java.lang.foreign.MemorySegment;

/** A read-only memory mapping of a whole file. */
public interface MappedFile extends AutoCloseable {
    MemorySegment getSegment();

    @Override
    void close();
}
