package io.tickgraph.protocol.state;

import io.tickgraph.storage.StoredTag;

/** Why a run cannot advance. The run resumes by itself when the resource becomes available. */
public record Stall(Resource resource, String reason) {
    /** What is missing. */
    public enum Resource {
        @StoredTag(0x6233136b)
        REPLICA,
        @StoredTag(0xaa702864)
        INPUT,
        @StoredTag(0x35a9a3e9)
        MEMORY,
        @StoredTag(0xee51202a)
        DISK,
        @StoredTag(0xa4c0deb8)
        MACHINE,
        @StoredTag(0x79c19e0b)
        COMMIT_LOG,
        /** Larger or further heaps. Unlike {@link #MEMORY}, no other run can free this. */
        @StoredTag(0x4e1d73b5)
        HEAP
    }
}
