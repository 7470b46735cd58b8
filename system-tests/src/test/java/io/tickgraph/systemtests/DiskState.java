package io.tickgraph.systemtests;

import java.io.IOException;

/** The disk with which a killed process returns. */
enum DiskState {
    CURRENT,
    OLD,
    EMPTY;

    /** {@link #OLD} requires an earlier {@link TestCluster#backUpDisk}. */
    void applyTo(TestCluster cluster, String name) throws IOException {
        switch (this) {
            case CURRENT -> {}
            case OLD -> cluster.restoreDisk(name);
            case EMPTY -> cluster.deleteDisk(name);
        }
    }
}
