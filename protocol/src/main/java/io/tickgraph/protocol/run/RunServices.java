package io.tickgraph.protocol.run;

import io.tickgraph.engine.Engine;
import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.blob.BlobLocations;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import java.util.function.Predicate;

/**
 * What a {@link RunCoordinator} uses of the process that hosts it.
 *
 * @param isSnapshotMissing whether a snapshot is known to need a blob that no live process holds
 */
public record RunServices(
        Environment environment,
        Engine engine,
        NodeDirectory directory,
        BlobLocations blobs,
        CommitLog<ClusterState, Command> commitLog,
        Predicate<Artifacts.Snapshot> isSnapshotMissing) {
    RunServices withEnvironment(Environment value) {
        return new RunServices(value, engine, directory, blobs, commitLog, isSnapshotMissing);
    }
}
