package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.CommandParts;
import io.tickgraph.protocol.state.EncodedSizes;
import io.tickgraph.protocol.state.RunCatalog;
import io.tickgraph.protocol.state.RunRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** On the leader, moves finished runs to the {@link RunCatalog}, and dissolves pages that have few current records. */
final class CatalogMaintainer {
    /** Also the limit of the finished runs in the commit log. */
    private static final long MAX_PAGE_BYTES = 4 << 20;

    private static final int MAX_PAGE_RUN_COUNT = 256;
    private static final int SPARSE_PAGE_DIVISOR = 4;

    private final CommitLog<ClusterState, Command> commitLog;
    private final LogBlobs blobs;
    private final int maxResidentRunCount;
    private boolean isBusy;

    CatalogMaintainer(CommitLog<ClusterState, Command> commitLog, LogBlobs blobs, int maxResidentRunCount) {
        this.commitLog = commitLog;
        this.blobs = blobs;
        this.maxResidentRunCount = maxResidentRunCount;
    }

    /** A run stays in the commit log while it satisfies {@code needsMaintenance}. */
    void maintainCatalog(ClusterState state, Predicate<RunRecord> needsMaintenance) {
        // Format version 1 does not record when a run has changed.
        if (isBusy || state.isVersionOne()) {
            return;
        }
        List<RunRecord> candidates =
                state.runs().stream().filter(run -> run.lifecycle().isRetired()).toList();
        if (exceedsLimits(candidates)) {
            candidates = candidates.stream()
                    .filter(run -> state.isSettled(run) && !needsMaintenance.test(run))
                    .sorted(Comparator.comparingLong(RunRecord::changeSequence))
                    .toList();
        }
        if (exceedsLimits(candidates)) {
            storeRuns(state.sequence(), selectPage(candidates));
        } else {
            state.catalog().pages().stream()
                    .filter(page -> page.countRuns() < page.recordCount() / SPARSE_PAGE_DIVISOR)
                    .findFirst()
                    .ifPresent(page -> restoreRuns(state.catalog(), page, page::containsRun));
            state.catalog().pages().stream()
                    .filter(page -> page.requestHashes().isEmpty())
                    .forEach(page -> indexPage(state.catalog(), page));
        }
    }

    private void indexPage(RunCatalog catalog, RunCatalog.Page page) {
        changePage(catalog, page, runs -> new Command.IndexPage(page.blob(), RunCatalog.hashRequestIds(runs)));
    }

    /** Does nothing while another change of the catalog is in progress. */
    void restoreRuns(RunCatalog catalog, RunCatalog.Page page, Predicate<Long> runIdFilter) {
        changePage(
                catalog,
                page,
                runs -> new Command.RestoreRuns(
                        page.blob(),
                        runs.stream().filter(run -> runIdFilter.test(run.id())).toList()));
    }

    private void changePage(
            RunCatalog catalog, RunCatalog.Page page, Function<List<RunRecord>, Command> createCommand) {
        if (!isBusy && blobs.containsBlob(page.blob())) {
            isBusy = true;
            blobs.readBlob(
                    page.blob(),
                    content -> CommandParts.splitCommand(createCommand.apply(catalog.decodePage(content))),
                    commands -> proposeCommands(commands.orElse(List.of())));
        }
    }

    private boolean exceedsLimits(List<RunRecord> runs) {
        return runs.size() > maxResidentRunCount
                || runs.stream()
                                .mapToLong(CatalogMaintainer::estimateRetainedBytes)
                                .sum()
                        > MAX_PAGE_BYTES;
    }

    /** Includes the blob lists of automatic snapshots, whose files every coordinator indexes until the run leaves. */
    static long estimateRetainedBytes(RunRecord run) {
        long manifestCount = run.listAutomaticSnapshots().stream()
                .filter(snapshot -> !snapshot.isResident())
                .count();
        return run.estimateSizeBytes() + manifestCount * run.getSpec().getShardCount() * EncodedSizes.BLOB_BYTES;
    }

    /** Leaves the more recently changed half, whose results clients may be about to read. */
    private static List<RunRecord> selectPage(List<RunRecord> candidates) {
        int maxRunCount = Math.min(MAX_PAGE_RUN_COUNT, Math.ceilDiv(candidates.size(), 2));
        int runCount = 0;
        for (long sizeBytes = 0; runCount < maxRunCount && sizeBytes < MAX_PAGE_BYTES; runCount++) {
            sizeBytes += estimateRetainedBytes(candidates.get(runCount));
        }
        return candidates.subList(0, runCount);
    }

    /** A page omits automatic snapshots, because eviction reaches only the runs in the commit log. */
    private void storeRuns(long readSequence, List<RunRecord> runs) {
        isBusy = true;
        Set<Long> runIds = runs.stream().map(RunRecord::id).collect(Collectors.toSet());
        blobs.writeBlob(
                () -> RunCatalog.encodePage(
                        readSequence,
                        runs.stream().map(RunRecord::removeAutomaticSnapshots).toList()),
                LogBlobs.DISK_RESERVE_BYTES,
                result -> proposeCommands(result.stream()
                        .<Command>map(blob -> new Command.StoreRuns(readSequence, blob, runIds))
                        .toList()));
    }

    /** Proposes each of {@code commands} after the previous one was applied, and stops at an unknown outcome. */
    private void proposeCommands(List<Command> commands) {
        isBusy = !commands.isEmpty();
        if (isBusy) {
            commitLog.propose(
                    commands.getFirst(),
                    state -> proposeCommands(state.isPresent() ? commands.subList(1, commands.size()) : List.of()));
        }
    }
}
