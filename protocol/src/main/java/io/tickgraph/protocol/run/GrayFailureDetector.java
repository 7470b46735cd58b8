package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.Report;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds workers that answer polls but cannot do their work: those with a bad disk, and those cut off from peers. */
final class GrayFailureDetector {
    private static final long MAX_LOG_BACKLOG_NANOS = 2 * SECOND_NANOS;
    private static final int MAX_BACKLOG_RATIO = 5;

    /** A report of an unreachable peer counts only if both workers have been available for longer than it can be old. */
    private static final long REPORT_AGE_NANOS = 800 * MILLISECOND_NANOS;

    /** A process that has just started takes seconds for its TLS handshakes with all peers. */
    private static final long CONNECT_GRACE_NANOS = 6 * SECOND_NANOS;

    private final RunLedger ledger;
    private final WorkerLinks links;
    private long lastQuietNanos;

    GrayFailureDetector(RunLedger ledger, WorkerLinks links) {
        this.ledger = ledger;
        this.links = links;
        lastQuietNanos = ledger.getNanos();
    }

    /**
     * Updates the penalties of all workers.
     *
     * @param isRebuilding whether a primary is still restoring committed ticks. Isolating a worker then gains no time,
     *     and the takeovers and repairs that follow would congest further links.
     */
    void checkWorkers(boolean isStalled, boolean isRebuilding) {
        List<WorkerLink> available =
                links.getAll().stream().filter(link -> link.isAvailable).toList();
        if (isStalled) {
            links.getAll().forEach(link -> {
                link.isolation.shorten();
                link.diskPenalty.shorten();
            });
        }
        checkDisks(available);
        if (isRebuilding) {
            lastQuietNanos = ledger.getNanos();
        } else {
            checkConnectivity(available);
        }
    }

    private void checkDisks(List<WorkerLink> available) {
        long nowNanos = ledger.getNanos();
        // Under dense traffic, which lengthens the timeout, a healthy disk takes seconds for one tick's records.
        long minLimitNanos = Math.max(MAX_LOG_BACKLOG_NANOS, MAX_BACKLOG_RATIO * links.getTimeoutNanos());
        long[] backlogs = available.stream()
                .mapToLong(link -> getStatus(link).logBacklogNanos())
                .sorted()
                .toArray();
        for (WorkerLink link : available) {
            // The backlog of a worker that has just resumed is as old as its pause.
            long backlogNanos = Math.min(getStatus(link).logBacklogNanos(), nowNanos - link.availabilityChangeNanos);
            if (!link.getStorageError().isEmpty()
                    || backlogNanos > Math.max(minLimitNanos, MAX_BACKLOG_RATIO * backlogs[backlogs.length / 2])) {
                link.diskPenalty.start(nowNanos);
            }
        }
        // After a fault of most disks, avoiding the recovered ones would move the whole run to a few others.
        List<WorkerLink> pool = available.stream().filter(link -> link.isInPool).toList();
        boolean isClusterWide = 2
                        * pool.stream()
                                .filter(link -> link.diskPenalty.isActive(nowNanos))
                                .count()
                > pool.size();
        for (WorkerLink link : available) {
            link.hasBadDisk = isClusterWide ? !link.getStorageError().isEmpty() : link.diskPenalty.isActive(nowNanos);
        }
    }

    /** Isolates the worker at the most broken links; the others can then reach each other. */
    private void checkConnectivity(List<WorkerLink> available) {
        long nowNanos = ledger.getNanos();
        var brokenLinkCounts = new LinkedHashMap<WorkerLink, Integer>();
        for (WorkerLink link : available) {
            for (String address : getStatus(link).unreachableAddresses()) {
                for (WorkerLink peer : available) {
                    if (peer.getAddress().equals(address) && !peer.equals(link) && isSettled(link) && isSettled(peer)) {
                        brokenLinkCounts.merge(peer, 1, Integer::sum);
                        brokenLinkCounts.merge(link, 1, Integer::sum);
                    }
                }
            }
        }
        if (brokenLinkCounts.isEmpty()) {
            lastQuietNanos = nowNanos;
        } else if (nowNanos - lastQuietNanos > links.getTimeoutNanos()) {
            WorkerLink worst = Collections.max(brokenLinkCounts.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            worst.isolation.start(nowNanos);
            lastQuietNanos = nowNanos;
            links.setAvailable(worst, false, "it cannot exchange messages with other workers");
        }
    }

    private boolean isSettled(WorkerLink link) {
        long nowNanos = ledger.getNanos();
        return nowNanos - link.availabilityChangeNanos > REPORT_AGE_NANOS
                && nowNanos - link.firstPollNanos > CONNECT_GRACE_NANOS;
    }

    private static Report.Status getStatus(WorkerLink link) {
        return Objects.requireNonNull(link.status);
    }
}
