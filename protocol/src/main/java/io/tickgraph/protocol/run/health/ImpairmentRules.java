package io.tickgraph.protocol.run.health;

import io.tickgraph.protocol.HealthTiming;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.health.WorkerHealth.Impairment;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Finds the workers that answer polls but cannot do their work. An impairment lasts for a backoff period, which doubles
 * each time its cause recurs soon after its end.
 */
final class ImpairmentRules {
    private static final int MAX_BACKLOG_RATIO = 5;

    /** In units of {@code HealthTiming.backoffNanos}. */
    private static final Map<Impairment, BackoffRange> BACKOFF_RANGES = Map.of(
            Impairment.MEMORY,
            new BackoffRange(2, 16),
            Impairment.NETWORK,
            new BackoffRange(5, 60),
            Impairment.DISK,
            new BackoffRange(10, 600),
            Impairment.EXECUTOR,
            new BackoffRange(10, 600));

    private final HealthTiming timing;
    private final Map<String, Map<Impairment, Backoff>> backoffsByWorker = new HashMap<>();
    private Map<Link, Long> firstReportNanosByLink = Map.of();
    private long lastConnectedNanos;

    /** After a fault of most disks, avoiding the recovered ones would move the whole run to a few others. */
    private boolean haveMostDisksFailed;

    /** A worker that has been available for {@code availableNanos}. */
    record Subject(WorkerReports reports, long availableNanos, boolean isInPool) {
        Report.Status getStatus() {
            return reports.getStatus().orElseThrow();
        }
    }

    private record Link(String sourceName, String targetName) {}

    private record BackoffRange(int min, int max) {}

    private record Backoff(long startNanos, long durationNanos, long minDurationNanos) {
        boolean isActive(long nowNanos) {
            return nowNanos - startNanos < durationNanos;
        }
    }

    ImpairmentRules(HealthTiming timing, long nowNanos) {
        this.timing = timing;
        lastConnectedNanos = nowNanos;
    }

    void checkWorkers(List<Subject> subjects, boolean isRebuilding, long timeoutNanos, long nowNanos) {
        subjects.stream()
                .filter(subject -> subject.reports().getMemoryShortageNanos() > timing.memoryGraceNanos())
                .forEach(subject -> startBackoff(subject, Impairment.MEMORY, nowNanos));
        subjects.stream()
                .filter(subject -> !subject.reports().getExecutorError().isEmpty())
                .forEach(subject -> startBackoff(subject, Impairment.EXECUTOR, nowNanos));
        checkDisks(subjects, timeoutNanos, nowNanos);
        Map<Subject, Integer> brokenLinkCounts = updateBrokenLinks(subjects, timeoutNanos, nowNanos);
        if (isRebuilding || brokenLinkCounts.isEmpty()) {
            lastConnectedNanos = nowNanos;
        } else if (nowNanos - lastConnectedNanos > timeoutNanos) {
            // Without the worker at the most broken links, the others may all reach each other.
            lastConnectedNanos = nowNanos;
            startBackoff(
                    Collections.max(brokenLinkCounts.entrySet(), Map.Entry.comparingByValue())
                            .getKey(),
                    Impairment.NETWORK,
                    nowNanos);
        }
    }

    void shortenBackoffs() {
        backoffsByWorker
                .values()
                .forEach(backoffs -> backoffs.replaceAll((_, backoff) ->
                        new Backoff(backoff.startNanos(), backoff.minDurationNanos(), backoff.minDurationNanos())));
    }

    Set<Impairment> findImpairments(WorkerReports worker, long nowNanos) {
        Set<Impairment> impairments = findActiveBackoffs(worker, nowNanos);
        if (haveMostDisksFailed && !worker.hasStorageError()) {
            impairments.remove(Impairment.DISK);
        }
        return impairments;
    }

    private Set<Impairment> findActiveBackoffs(WorkerReports worker, long nowNanos) {
        Set<Impairment> impairments = EnumSet.noneOf(Impairment.class);
        backoffsByWorker.getOrDefault(worker.getName(), Map.of()).forEach((impairment, backoff) -> {
            if (backoff.isActive(nowNanos)) {
                impairments.add(impairment);
            }
        });
        return impairments;
    }

    private void checkDisks(List<Subject> subjects, long timeoutNanos, long nowNanos) {
        long[] backlogs = subjects.stream()
                .mapToLong(subject -> subject.getStatus().logBacklogNanos())
                .sorted()
                .toArray();
        int failedMajority = 0;
        for (Subject subject : subjects) {
            // Under dense traffic, which lengthens the timeout, a healthy disk takes seconds for one tick's records.
            long limitNanos = Math.max(
                    timing.maxLogBacklogNanos(),
                    MAX_BACKLOG_RATIO * Math.max(timeoutNanos, backlogs[backlogs.length / 2]));
            // The backlog of a worker that has just resumed is as old as its pause.
            long backlogNanos = Math.min(subject.getStatus().logBacklogNanos(), subject.availableNanos());
            if (subject.reports().hasStorageError() || backlogNanos > limitNanos) {
                startBackoff(subject, Impairment.DISK, nowNanos);
            }
            if (subject.isInPool()) {
                failedMajority +=
                        findActiveBackoffs(subject.reports(), nowNanos).contains(Impairment.DISK) ? 1 : -1;
            }
        }
        haveMostDisksFailed = failedMajority > 0;
    }

    /**
     * Returns each worker's number of links that have been reported for longer than {@code timeoutNanos} without a break.
     * On overloaded cores some peer is nearly always late, but not the same one.
     */
    private Map<Subject, Integer> updateBrokenLinks(List<Subject> subjects, long timeoutNanos, long nowNanos) {
        Map<Link, Long> previousNanosByLink = firstReportNanosByLink;
        firstReportNanosByLink = new HashMap<>();
        var settledByAddress = new LinkedHashMap<String, Subject>();
        subjects.stream()
                .filter(subject -> subject.availableNanos() > timing.peerReportAgeNanos()
                        && nowNanos - subject.reports().getFirstPollNanos() > timing.connectGraceNanos())
                .forEach(subject ->
                        settledByAddress.put(subject.reports().getIdentity().address(), subject));
        var counts = new LinkedHashMap<Subject, Integer>();
        for (Subject subject : settledByAddress.values()) {
            for (String address : subject.getStatus().unreachableAddresses()) {
                Subject peer = settledByAddress.get(address);
                if (peer != null && !peer.equals(subject)) {
                    var link =
                            new Link(subject.reports().getName(), peer.reports().getName());
                    long firstReportNanos = previousNanosByLink.getOrDefault(link, nowNanos);
                    firstReportNanosByLink.put(link, firstReportNanos);
                    if (nowNanos - firstReportNanos > timeoutNanos) {
                        counts.merge(peer, 1, Integer::sum);
                        counts.merge(subject, 1, Integer::sum);
                    }
                }
            }
        }
        return counts;
    }

    private void startBackoff(Subject subject, Impairment impairment, long nowNanos) {
        Map<Impairment, Backoff> backoffs =
                backoffsByWorker.computeIfAbsent(subject.reports().getName(), _ -> new EnumMap<>(Impairment.class));
        BackoffRange range = Objects.requireNonNull(BACKOFF_RANGES.get(impairment));
        long minNanos = range.min() * timing.backoffNanos();
        Backoff previous = backoffs.getOrDefault(impairment, new Backoff(nowNanos, 0, minNanos));
        if (!previous.isActive(nowNanos)) {
            boolean isRecurrence = previous.isActive(nowNanos - 4 * minNanos);
            long durationNanos = Math.clamp(
                    isRecurrence ? 2 * previous.durationNanos() : 0, minNanos, range.max() * timing.backoffNanos());
            backoffs.put(impairment, new Backoff(nowNanos, durationNanos, minNanos));
        }
    }
}
