package io.tickgraph.protocol.blob;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import java.util.LinkedHashMap;
import java.util.Map;

/** A catalog's record of one incarnation of a process. Only {@link BlobIndex} modifies it. */
final class Holder {
    private static final long MIN_FREE_BYTES = 64 << 20;

    final NodeIdentity identity;
    final long firstSeenNanos;

    /** The files that the process cannot read at present. They are neither replicas nor sources. */
    final Map<BlobRef, HeldCopy> unreadableCopies = new LinkedHashMap<>();
    /** The inventory sequence that the index reflects; 0 before the first inventory. */
    long sequence;

    long freeBytes;
    long heldBytes;
    long copyCount;
    long lastLiveNanos;
    boolean isLive;
    boolean isWorker;
    boolean isDrained;

    Holder(NodeIdentity identity, long nowNanos) {
        this.identity = identity;
        firstSeenNanos = nowNanos;
        lastLiveNanos = nowNanos;
    }

    String getMachine() {
        return identity.machine();
    }

    String getRack() {
        return identity.rack();
    }

    /** Returns whether this process's copies count as replicas. A drained worker is only a source. */
    boolean isActiveWorker() {
        return isLive && isWorker && !isDrained;
    }

    boolean isUnderDiskPressure() {
        return freeBytes < Math.max(MIN_FREE_BYTES, heldBytes / 2);
    }

    /** Returns whether {@code addedBytes} more would leave twice the free space at which disk pressure starts. */
    boolean hasAmpleSpace(long addedBytes) {
        return freeBytes - addedBytes >= Math.max(2 * MIN_FREE_BYTES, heldBytes + addedBytes);
    }

    /** Returns this process's rank for {@code blob} in a pseudorandom order on which all coordinators agree. */
    long computeRank(BlobRef blob) {
        return BlobPlacement.computeRank(blob.sha256(), identity.name());
    }
}
