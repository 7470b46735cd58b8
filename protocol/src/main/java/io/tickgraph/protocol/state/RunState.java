package io.tickgraph.protocol.state;

import io.tickgraph.storage.StoredTag;

/** The state of a run as clients see it. */
public enum RunState {
    @StoredTag(0xb3721cb0)
    QUEUED,
    @StoredTag(0x21e7d685)
    RUNNING,
    @StoredTag(0x0bf0efe0)
    PAUSED,
    @StoredTag(0xf4ee1868)
    COMPLETED,
    @StoredTag(0xfa848c64)
    FAILED,
    @StoredTag(0xd7810401)
    CANCELLED;

    public boolean isTerminal() {
        return this == COMPLETED || this == FAILED || this == CANCELLED;
    }
}
