package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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

    /** A hash of 20 bits takes 3 bytes of the state. One of 4,096 other request ids has a hash of a full page. */
    private static final int REQUEST_HASH_MASK = (1 << 20) - 1;

    /** {@code readSequence} makes the blob differ from every earlier page, which may be being collected. */
    record PageFile(long readSequence, List<RunRecord> runs) {}

    /**
     * A blob with {@code recordCount} records.
     *
     * @param idOffsetsByGraph the runs whose record is current, as offsets from {@code firstRunId}; no set is empty
     * @param requestHashes the hashes of those runs' request ids, and possibly others; empty if they are not yet known
     */
    public record Page(
            BlobRef blob,
            int recordCount,
            long firstRunId,
            Map<String, BitSet> idOffsetsByGraph,
            Set<Integer> requestHashes) {
        /** Returns false only if no run of this page has {@code requestId}, so that the blob need not be available. */
        public boolean mayContainRequest(String requestId) {
            return requestHashes.isEmpty() || requestHashes.contains(hashRequestId(requestId));
        }

        Page withRequestHashes(Set<Integer> hashes) {
            return new Page(blob, recordCount, firstRunId, idOffsetsByGraph, hashes);
        }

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

        /** Returns the ids of the current runs on the graphs that satisfy {@code graphIdFilter}, in ascending order. */
        public List<Long> listRunIds(Predicate<String> graphIdFilter) {
            return idOffsetsByGraph.entrySet().stream()
                    .filter(entry -> graphIdFilter.test(entry.getKey()))
                    .flatMap(entry -> entry.getValue().stream().mapToObj(offset -> firstRunId + offset))
                    .sorted()
                    .toList();
        }

        Page setMembership(List<RunRecord> runs, boolean isMember) {
            return changeOffsets(offsets -> {
                for (RunRecord run : runs) {
                    offsets.computeIfAbsent(run.getSpec().graphId(), _ -> new BitSet())
                            .set(Math.toIntExact(run.id() - firstRunId), isMember);
                }
            });
        }

        Page removeRun(long runId) {
            return changeOffsets(
                    offsets -> offsets.values().forEach(bits -> bits.clear(Math.toIntExact(runId - firstRunId))));
        }

        private Page changeOffsets(Consumer<Map<String, BitSet>> change) {
            var offsets = new TreeMap<String, BitSet>();
            idOffsetsByGraph.forEach((graphId, bits) -> offsets.put(graphId, (BitSet) bits.clone()));
            change.accept(offsets);
            offsets.values().removeIf(BitSet::isEmpty);
            return new Page(blob, recordCount, firstRunId, offsets, requestHashes);
        }
    }

    public static Set<Integer> hashRequestIds(List<RunRecord> runs) {
        return runs.stream()
                .map(run -> hashRequestId(run.submission().requestId()))
                .collect(Collectors.toUnmodifiableSet());
    }

    private static int hashRequestId(String requestId) {
        return requestId.hashCode() & REQUEST_HASH_MASK;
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
