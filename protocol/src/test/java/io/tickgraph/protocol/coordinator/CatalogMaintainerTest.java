package io.tickgraph.protocol.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.EncodedSizes;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.SnapshotManifest;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.storage.BlobRef;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CatalogMaintainerTest {
    /** Hundreds of ended runs could otherwise keep millions of files, whose index would exceed the limit of the heap. */
    @Test
    void countsTheFilesOfAutomaticSnapshotsThatOnlyManifestsList() {
        int snapshotCount = 50;
        var fixture = new StateFixture();
        RunRecord run = fixture.getRun(fixture.startNewRun());
        var manifest = new SnapshotManifest.Reference(new BlobRef("0".repeat(64), 1), 1);
        var snapshot = new Artifacts.Snapshot(
                new Frontier(0, new long[0], List.of(), 0, 0, -1), List.of(), false, 1, Optional.of(manifest));
        var stored = new RunRecord(
                run.id(),
                run.submission(),
                run.lifecycle(),
                run.ownership(),
                run.progress(),
                new Artifacts(Collections.nCopies(snapshotCount, snapshot), List.of(), -1),
                run.activity());

        assertEquals(
                snapshotCount * EncodedSizes.BLOB_BYTES,
                CatalogMaintainer.estimateRetainedBytes(stored) - stored.estimateSizeBytes());
    }
}
