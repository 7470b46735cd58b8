package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The finished runs whose records have left the commit log. A command that concerns one of them must be preceded by a
 * {@link Command.RestoreRuns}.
 *
 * @param suspectTicks the ticks that became suspect while pages existed; pages are immutable, so readers apply them
 */
public record RunCatalog(List<Page> pages, List<SuspectTick> suspectTicks) {
    static final RunCatalog EMPTY = new RunCatalog(List.of(), List.of());
    private static final VersionedCodec<PageFile> CODEC = new VersionedCodec<>(PageFile.class);

    /** {@code readSequence} makes the blob differ from every earlier page, which may be being collected. */
    record PageFile(long readSequence, List<RunRecord> runs) {}

    /**
     * A blob with {@code recordCount} records.
     *
     * @param idOffsetsByGraph the runs whose record is current, as offsets from {@code firstRunId}; no set is empty
     */
    public record Page(BlobRef blob, int recordCount, long firstRunId, Map<String, BitSet> idOffsetsByGraph) {
        public boolean containsRun(long runId) {
            long offset = runId - firstRunId;
            return offset >= 0
                    && offset <= Integer.MAX_VALUE
                    && idOffsetsByGraph.values().stream().anyMatch(offsets -> offsets.get((int) offset));
        }

        public int countRuns() {
            return idOffsetsByGraph.values().stream()
                    .mapToInt(BitSet::cardinality)
                    .sum();
        }

        Page setMembership(List<RunRecord> runs, boolean isMember) {
            var offsets = new TreeMap<String, BitSet>();
            idOffsetsByGraph.forEach((graphId, bits) -> offsets.put(graphId, (BitSet) bits.clone()));
            for (RunRecord run : runs) {
                offsets.computeIfAbsent(run.getSpec().graphId(), _ -> new BitSet())
                        .set(Math.toIntExact(run.id() - firstRunId), isMember);
            }
            offsets.values().removeIf(BitSet::isEmpty);
            return new Page(blob, recordCount, firstRunId, offsets);
        }
    }

    public static byte[] encodePage(long readSequence, List<RunRecord> runs) {
        return CODEC.encodeCompressed(new PageFile(readSequence, runs));
    }

    /** Returns all records of a page's blob, including those that are no longer current. */
    public List<RunRecord> decodePage(byte[] content) {
        return CODEC.decodeCompressed(content).runs().stream()
                .map(this::markSuspectTicks)
                .toList();
    }

    RunRecord markSuspectTicks(RunRecord original) {
        RunRecord run = original;
        for (SuspectTick suspect : suspectTicks) {
            run = suspect.affectsRun(run) ? suspect.markRun(run) : run;
        }
        return run;
    }

    public Optional<Page> findPage(long runId) {
        return pages.stream().filter(page -> page.containsRun(runId)).findFirst();
    }

    boolean usesGraph(String graphId) {
        return pages.stream().anyMatch(page -> page.idOffsetsByGraph().containsKey(graphId));
    }

    RunCatalog addSuspectTick(SuspectTick suspect) {
        return pages.isEmpty()
                ? this
                : new RunCatalog(
                        pages,
                        Stream.concat(suspectTicks.stream(), Stream.of(suspect))
                                .distinct()
                                .toList());
    }

    RunCatalog withPages(Stream<Page> newPages) {
        List<Page> usedPages = newPages.filter(page -> page.countRuns() > 0).toList();
        return usedPages.isEmpty() ? EMPTY : new RunCatalog(usedPages, suspectTicks);
    }
}
