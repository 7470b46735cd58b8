package io.tickgraph.protocol.state;

import io.tickgraph.engine.scenario.StoredVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Checks that the output parts of a run cover each tick exactly once.
 *
 * <p>Parts start where the previous ones end, and are stored only if there are rows. So only the last ticks of a scenario
 * may have no part, and only after the last tick with rows, which a frontier records.
 */
public final class OutputCoverage {
    private OutputCoverage() {}

    /** The ticks from {@code firstTick} to {@code lastTick} inclusive. */
    public record TickRange(int firstTick, int lastTick) {}

    /** Returns the first trusted ticks of {@code run} that must be recomputed because they have no part, or several. */
    public static Optional<TickRange> findDefect(RunRecord run) {
        if (run.isInternal()) {
            return Optional.empty();
        }
        Archive archive = run.archive().truncateAfter(run.getLastTrustedTick());
        int[] ticksWithRows = streamFrontiers(run, archive)
                .mapToInt(Frontier::lastOutputTick)
                .sorted()
                .toArray();
        var previous = new TickRange(-1, -1);
        for (TickRange range : listRanges(archive.outputParts())) {
            if (range.firstTick() <= previous.lastTick()) {
                return Optional.of(
                        new TickRange(previous.firstTick(), Math.max(previous.lastTick(), range.lastTick())));
            }
            int expectedTick = getFirstTickAfter(run, previous, range.firstTick());
            Optional<TickRange> defect = findUncoveredRows(run, ticksWithRows, previous, expectedTick - 1);
            if (defect.isPresent()) {
                return defect;
            }
            if (expectedTick < range.firstTick()) {
                // The gap may have no rows. Its recomputation then covers it by the parts that replace the next ones.
                return Optional.of(new TickRange(expectedTick, range.lastTick()));
            }
            previous = range;
        }
        return findUncoveredRows(run, ticksWithRows, previous, archive.sealedTick());
    }

    /**
     * Returns the ticks to recompute if a repair under an earlier format version may have removed the last parts of {@code run},
     * and no frontier shows whether the ticks after the remaining ones have rows. The range includes the last part, which
     * the recomputation extends over those ticks.
     */
    public static Optional<TickRange> findUnverifiedEnd(RunRecord run) {
        Archive archive = run.archive().truncateAfter(run.getLastTrustedTick());
        if (archive.outputParts().isEmpty()) {
            return Optional.empty();
        }
        Archive.OutputPart lastPart = archive.outputParts().getLast();
        int endTick = run.getSpec().limitToScenario(lastPart.firstTick(), archive.sealedTick());
        boolean isVerified = lastPart.lastTick() >= endTick
                || streamFrontiers(run, archive).anyMatch(frontier -> frontier.tick() >= endTick)
                || StoredVersion.isCurrent(run.getSpec().getSpecAt(endTick).scenarioJson());
        return isVerified ? Optional.empty() : Optional.of(new TickRange(lastPart.firstTick(), endTick));
    }

    /** Extends the last parts of the retired {@code run} like a recomputation, if its former frontier shows no later rows. */
    static RunRecord recordVerifiedEnd(RunRecord run, Optional<Frontier> frontier) {
        TickRange end = findUnverifiedEnd(run).orElse(null);
        if (end == null || frontier.isEmpty() || findDefect(run).isPresent()) {
            return run;
        }
        List<Archive.OutputPart> lastParts = run.archive().outputParts().stream()
                .filter(part -> part.firstTick() == end.firstTick())
                .toList();
        return frontier.get().lastOutputTick() > lastParts.getLast().lastTick()
                ? run
                : run.withArchive(run.archive()
                        .replaceOutputs(
                                end.firstTick(),
                                end.lastTick(),
                                extendParts(lastParts, end.firstTick(), end.lastTick())));
    }

    /** Returns whether replacing the parts of {@code firstTick..lastTick} would remove rows of other ticks. */
    static boolean splitsPart(Archive archive, int firstTick, int lastTick) {
        return archive.outputParts().stream()
                .filter(part -> part.lastTick() >= firstTick && part.firstTick() <= lastTick)
                .anyMatch(part -> part.firstTick() < firstTick || part.lastTick() > lastTick);
    }

    /** Extends the recomputed {@code parts} of {@code firstTick..lastTick} over the ticks of that range without rows. */
    static List<Archive.OutputPart> extendParts(List<Archive.OutputPart> parts, int firstTick, int lastTick) {
        var extendedParts = new ArrayList<Archive.OutputPart>();
        int nextTick = firstTick;
        List<TickRange> ranges = listRanges(parts);
        for (TickRange range : ranges) {
            int endTick = range.equals(ranges.getLast()) ? lastTick : range.lastTick();
            for (Archive.OutputPart part : parts) {
                if (part.firstTick() == range.firstTick()) {
                    extendedParts.add(new Archive.OutputPart(part.blob(), nextTick, endTick, part.tableName()));
                }
            }
            nextTick = endTick + 1;
        }
        return extendedParts;
    }

    private static Stream<Frontier> streamFrontiers(RunRecord run, Archive archive) {
        return Stream.concat(
                archive.snapshots().stream().map(Archive.Snapshot::frontier), run.progress().frontier().stream());
    }

    private static Optional<TickRange> findUncoveredRows(
            RunRecord run, int[] ticksWithRows, TickRange previous, int lastTick) {
        for (int tick : ticksWithRows) {
            if (tick > previous.lastTick() && tick <= lastTick) {
                return Optional.of(new TickRange(getFirstTickAfter(run, previous, tick), tick));
            }
        }
        return Optional.empty();
    }

    /** Returns the first tick after {@code previous} that has the scenario of {@code tick}. */
    private static int getFirstTickAfter(RunRecord run, TickRange previous, int tick) {
        return Math.max(previous.lastTick(), run.getSpec().getSpecAt(tick).getForkTick()) + 1;
    }

    /** The parts of one range have the rows of different shards or tables. */
    private static List<TickRange> listRanges(List<Archive.OutputPart> parts) {
        return parts.stream()
                .map(part -> new TickRange(part.firstTick(), part.lastTick()))
                .distinct()
                .toList();
    }
}
