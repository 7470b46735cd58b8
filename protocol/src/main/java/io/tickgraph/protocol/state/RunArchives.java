package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What the commit log knows of a run's archives; see docs/archives.md.
 *
 * @param targets the archives to which the run is or was written, the least recently requested first
 * @param source present in a restored run
 */
public record RunArchives(List<Target> targets, Optional<Source> source) {
    public static final RunArchives NONE = new RunArchives(List.of(), Optional.empty());
    public static final int MAX_TARGET_COUNT = 16;

    /** The archive at {@code url} held the run {@code identity} up to {@code tick} when it was restored. */
    public record Source(String url, ArchivedRun.Identity identity, int tick) {}

    /**
     * What an archive held at {@code epochMillis}.
     *
     * @param snapshotTick that of its latest snapshot, or -1
     */
    public record Extent(int tick, int snapshotTick, long epochMillis) {}

    /**
     * One update of an archive.
     *
     * @param readSequence that of the state which it wrote, or failed to write
     * @param followsEnd whether the run was retired in that state
     * @param error empty after a success
     */
    public record Attempt(long readSequence, boolean followsEnd, String error) {
        static final Attempt NONE = new Attempt(0, false, "");
    }

    /**
     * One archive of the run.
     *
     * @param intervalSeconds 0 if it is updated only on request
     * @param requestSequence that of the latest request
     * @param requestedTick the committed tick at that request
     * @param extent absent before the first success
     */
    public record Target(
            String url,
            int intervalSeconds,
            long requestSequence,
            int requestedTick,
            Optional<Extent> extent,
            Attempt lastAttempt) {

        public int getArchivedTick() {
            return extent.map(Extent::tick).orElse(-1);
        }

        public boolean hasOpenRequest() {
            return requestSequence > lastAttempt.readSequence();
        }

        /** Returns whether a request or the end of {@code run} awaits its first attempt. */
        public boolean isPending(RunRecord run) {
            return hasOpenRequest()
                    || (intervalSeconds > 0 && run.lifecycle().phase().isTerminal() && !lastAttempt.followsEnd());
        }

        public boolean hasSuspectTicks(RunRecord run) {
            return run.lifecycle().isSuspect(getArchivedTick());
        }

        /** Returns whether a further attempt follows without a request. */
        public boolean isActive(RunRecord run) {
            return hasOpenRequest() || hasSuspectTicks(run) || (intervalSeconds > 0 && !isComplete(run));
        }

        /** The deferred ticks of a failed or cancelled run may be verified long after its end. */
        private boolean isComplete(RunRecord run) {
            return lastAttempt.followsEnd()
                    && lastAttempt.error().isEmpty()
                    && getArchivedTick() >= ArchivedRun.findArchivableTick(run);
        }
    }

    public Optional<Target> findTarget(String url) {
        return targets.stream().filter(target -> target.url().equals(url)).findFirst();
    }

    /** Returns whether the leader has work for an archive of {@code run}, which must then stay in the commit log. */
    public static boolean hasActiveTarget(RunRecord run) {
        return run.archives().targets().stream().anyMatch(target -> target.isActive(run));
    }

    RunArchives removeTarget(String url) {
        return new RunArchives(
                targets.stream().filter(target -> !target.url().equals(url)).toList(), source);
    }

    /** Forgets the oldest target beyond {@link #MAX_TARGET_COUNT} that has no interval. */
    RunArchives appendTarget(Target added) {
        var kept = new ArrayList<>(removeTarget(added.url()).targets());
        if (kept.size() >= MAX_TARGET_COUNT) {
            kept.stream()
                    .filter(target -> target.intervalSeconds() == 0)
                    .findFirst()
                    .ifPresent(kept::remove);
        }
        kept.add(added);
        return new RunArchives(List.copyOf(kept), source);
    }

    RunArchives replaceTarget(Target changed) {
        return new RunArchives(
                targets.stream()
                        .map(target -> target.url().equals(changed.url()) ? changed : target)
                        .toList(),
                source);
    }
}
