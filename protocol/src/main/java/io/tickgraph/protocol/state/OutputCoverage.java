package io.tickgraph.protocol.state;

import io.tickgraph.scenario.StoredVersion;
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
        Artifacts artifacts = run.getTrustedArtifacts();
        int[] ticksWithRows = streamFrontiers(run, artifacts)
                .mapToInt(Frontier::lastOutputTick)
                .sorted()
                .toArray();
        var previous = new TickRange(-1, -1);
        for (TickRange range : listRanges(artifacts.outputParts())) {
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
        return findUncoveredRows(run, ticksWithRows, previous, artifacts.sealedTick());
    }

    /**
     * Returns the ticks after the last part of {@code run}, if a repair under an earlier format version may have removed their
     * parts, and no frontier shows whether they have rows.
     */
    public static Optional<TickRange> findUnverifiedEnd(RunRecord run) {
        Artifacts artifacts = run.getTrustedArtifacts();
        if (artifacts.outputParts().isEmpty()) {
            return Optional.empty();
        }
        Artifacts.OutputPart lastPart = artifacts.outputParts().getLast();
        int endTick = run.getSpec().limitToScenario(lastPart.firstTick(), artifacts.sealedTick());
        boolean isVerified = lastPart.lastTick() >= endTick
                || streamFrontiers(run, artifacts).anyMatch(frontier -> frontier.tick() >= endTick)
                || StoredVersion.isAfterThirdVersion(
                        run.getSpec().getSpecAt(endTick).scenarioJson());
        return isVerified ? Optional.empty() : Optional.of(new TickRange(lastPart.lastTick() + 1, endTick));
    }

    /** Returns the trusted ticks whose rows were not yet stored when {@code run} was retired, up to the next fork point. */
    public static Optional<TickRange> findUnsealedEnd(RunRecord run) {
        int firstTick = run.getOutputTick() + 1;
        int lastTick = run.getLastTrustedTick();
        return run.lifecycle().isRetired() && firstTick <= lastTick
                ? Optional.of(new TickRange(firstTick, run.getSpec().limitToScenario(firstTick, lastTick)))
                : Optional.empty();
    }

    /** A jar whose ticks were executed once may give other rows or digests today, which a mere read must not bring about. */
    public static boolean mayRecomputeEnd(RunRecord run) {
        return run.getSpec().listLineage().stream()
                .allMatch(spec -> spec.modelJar().isEmpty() || spec.getPolicy().verifiesBeforeCommit());
    }

    /** Extends the last parts of the retired {@code run} like a recomputation, if its former frontier shows no later rows. */
    static RunRecord recordVerifiedEnd(RunRecord run, Optional<Frontier> frontier) {
        return findUnverifiedEnd(run)
                .filter(end -> frontier.isPresent()
                        && frontier.get().lastOutputTick() < end.firstTick()
                        && findDefect(run).isEmpty())
                .map(end -> run.withArtifacts(extendLastParts(run.artifacts(), end)))
                .orElse(run);
    }

    /** Records that the ticks {@code end}, a result of {@link #findUnverifiedEnd}, have no rows. */
    static Artifacts extendLastParts(Artifacts artifacts, TickRange end) {
        List<Artifacts.OutputPart> lastParts = artifacts.outputParts().stream()
                .filter(part -> part.lastTick() == end.firstTick() - 1)
                .toList();
        int firstTick = lastParts.getFirst().firstTick();
        return artifacts.replaceOutputs(firstTick, end.lastTick(), extendParts(lastParts, firstTick, end.lastTick()));
    }

    /** Returns whether replacing the parts of {@code firstTick..lastTick} would remove trusted rows of other ticks. */
    static boolean splitsPart(RunRecord run, int firstTick, int lastTick) {
        boolean isNextTickSuspect = run.lifecycle().isSuspect(lastTick + 1);
        return run.artifacts().outputParts().stream()
                .filter(part -> part.lastTick() >= firstTick && part.firstTick() <= lastTick)
                .anyMatch(part -> part.firstTick() < firstTick || (part.lastTick() > lastTick && !isNextTickSuspect));
    }

    /** Extends the recomputed {@code parts} of {@code firstTick..lastTick} over the ticks of that range without rows. */
    static List<Artifacts.OutputPart> extendParts(List<Artifacts.OutputPart> parts, int firstTick, int lastTick) {
        var extendedParts = new ArrayList<Artifacts.OutputPart>();
        int nextTick = firstTick;
        List<TickRange> ranges = listRanges(parts);
        for (TickRange range : ranges) {
            int endTick = range.equals(ranges.getLast()) ? lastTick : range.lastTick();
            for (Artifacts.OutputPart part : parts) {
                if (part.firstTick() == range.firstTick()) {
                    extendedParts.add(new Artifacts.OutputPart(part.blob(), nextTick, endTick, part.tableName()));
                }
            }
            nextTick = endTick + 1;
        }
        return extendedParts;
    }

    private static Stream<Frontier> streamFrontiers(RunRecord run, Artifacts artifacts) {
        return Stream.concat(
                artifacts.snapshots().stream().map(Artifacts.Snapshot::frontier), run.progress().frontier().stream());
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
    private static List<TickRange> listRanges(List<Artifacts.OutputPart> parts) {
        return parts.stream()
                .map(part -> new TickRange(part.firstTick(), part.lastTick()))
                .distinct()
                .toList();
    }
}
