package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the run's workers and decides which are available. A false suspicion costs only CPU time, so the timeout is
 * short; it grows with the silences that live workers show, so that an overloaded cluster does not cascade.
 */
final class WorkerLinks {
    static final long POLL_INTERVAL_NANOS = 40 * MILLISECOND_NANOS;
    static final long RESEND_INTERVAL_NANOS = 200 * MILLISECOND_NANOS;

    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerLinks.class);
    private static final long MIN_TIMEOUT_NANOS = 140 * MILLISECOND_NANOS;

    /** A longer silence is a fault, and says nothing about the delays of healthy workers. */
    private static final long MAX_BENIGN_SILENCE_NANOS = 1500 * MILLISECOND_NANOS;

    /** The silence that is assumed of workers that are loading the run, and of those that were executing it already. */
    private static final long LOADING_SILENCE_NANOS = 500 * MILLISECOND_NANOS;

    private static final long FAILOVER_SILENCE_NANOS = 125 * MILLISECOND_NANOS;

    private static final long TRANSFER_NANOS_PER_BYTE = 12;
    private static final double SILENCE_HALF_LIFE_NANOS = 5.0 * SECOND_NANOS;

    /** In a cluster with about this many links or more, every second poll is omitted to relieve the coordinators. */
    private static final int MAX_FULL_RATE_LINK_COUNT = 256;

    private final RunLedger ledger;
    private final TickWindow window;
    private final Runnable onChange;
    private final Map<String, WorkerLink> links = new TreeMap<>();
    private double longestSilenceNanos = LOADING_SILENCE_NANOS;
    private boolean hasSeenExecutor;
    private long lastCheckNanos;
    private long pollCount;

    WorkerLinks(RunLedger ledger, TickWindow window, Runnable onChange) {
        this.ledger = ledger;
        this.window = window;
        this.onChange = onChange;
        lastCheckNanos = ledger.getNanos();
    }

    /** Returns the links, sorted by name. */
    Collection<WorkerLink> getAll() {
        return links.values();
    }

    @Nullable
    WorkerLink findLink(String name) {
        return links.get(name);
    }

    /** Starts polling the named worker, if the directory knows it. */
    @Nullable
    WorkerLink connectWorker(String name) {
        if (!links.containsKey(name)) {
            ledger.services
                    .directory()
                    .findWorker(name)
                    .ifPresent(view ->
                            links.put(name, new WorkerLink(view, ledger.spec.getShardCount(), ledger.getNanos())));
        }
        return links.get(name);
    }

    /** Under dense traffic a takeover must transfer a worker's batches again, so the timeout is at least that long. */
    long getTimeoutNanos() {
        long transferNanos = window.getLastTickLogBytes() / Math.max(1, links.size()) * TRANSFER_NANOS_PER_BYTE;
        return Math.max(Math.clamp(transferNanos, MIN_TIMEOUT_NANOS, 2 * MAX_BENIGN_SILENCE_NANOS), (long)
                (2 * longestSilenceNanos));
    }

    /** Returns the link of the sender, unless the report comes from an earlier incarnation. */
    @Nullable
    WorkerLink acceptReport(Report report) {
        WorkerLink link = links.get(report.sender().workerName());
        if (link == null
                || link.view.identity().incarnation() != report.sender().incarnation()) {
            return null;
        }
        if (report instanceof Report.DescriptorRequest
                && ledger.getNanos() - link.lastDescriptorNanos >= RESEND_INTERVAL_NANOS) {
            sendDescriptor(link);
        }
        return link;
    }

    /** Returns false if a later status has overtaken this one. */
    boolean recordStatus(WorkerLink link, Report.Status status) {
        if (link.status != null && link.status.pollId() >= status.pollId()) {
            return false;
        }
        long nowNanos = ledger.getNanos();
        long silenceNanos = nowNanos - link.lastHeardNanos;
        boolean hasExecutor = status.replicas().stream()
                .anyMatch(replica -> replica.executor().isPresent());
        if (hasExecutor && !hasSeenExecutor && link.status == null) {
            longestSilenceNanos = FAILOVER_SILENCE_NANOS;
        }
        hasSeenExecutor |= hasExecutor;
        if (hasExecutor) {
            link.lastExecutorNanos = nowNanos;
        }
        if ((link.status != null || hasExecutor) && silenceNanos < MAX_BENIGN_SILENCE_NANOS) {
            longestSilenceNanos = Math.max(longestSilenceNanos, (double) silenceNanos);
        }
        link.lastHeardNanos = nowNanos;
        link.recordStatus(status, nowNanos);
        setAvailable(link, !link.isolation.isActive(nowNanos), "it answers");
        return true;
    }

    void handleDisconnect(String address) {
        for (WorkerLink link : links.values()) {
            if (link.getAddress().equals(address)) {
                setAvailable(link, false, "its connection closed");
            }
        }
    }

    /** Suspects silent workers, notices restarted ones, and sends the polls that are due. */
    void pollWorkers() {
        long nowNanos = ledger.getNanos();
        long elapsedNanos = nowNanos - lastCheckNanos;
        lastCheckNanos = nowNanos;
        long minIntervalNanos = ledger.cluster.getLiveRuns().size() * links.size() > MAX_FULL_RATE_LINK_COUNT
                ? POLL_INTERVAL_NANOS * 3 / 2
                : 0;
        // Heaps grow during loading and the first two ticks, with long pauses, so the initial timeout lasts until then.
        if (window.getCompleted().tick() >= 1) {
            longestSilenceNanos *= StrictMath.pow(0.5, elapsedNanos / SILENCE_HALF_LIFE_NANOS);
        }
        for (WorkerLink link : links.values()) {
            // The time by which this process was late is not the worker's silence.
            link.lastHeardNanos += Math.clamp(elapsedNanos - POLL_INTERVAL_NANOS, 0, nowNanos - link.lastHeardNanos);
            refreshView(link);
            long silenceNanos = nowNanos - link.lastHeardNanos;
            if (silenceNanos > getTimeoutNanos()) {
                setAvailable(link, false, "it is silent");
            }
            if (nowNanos - link.lastPollNanos
                    >= (silenceNanos < MAX_BENIGN_SILENCE_NANOS ? minIntervalNanos : RESEND_INTERVAL_NANOS)) {
                link.lastPollNanos = nowNanos;
                sendOrder(
                        link,
                        new Order.Poll(
                                ledger.epoch,
                                ++pollCount,
                                window.getCommitted().tick(),
                                window.getCompleted().tick(),
                                ledger.run.archive().sealedTick()));
            }
        }
    }

    void sendOrder(WorkerLink link, Order order) {
        ledger.scope.send(link.getAddress(), order);
    }

    void setAvailable(WorkerLink link, boolean isAvailable, String cause) {
        if (link.isAvailable != isAvailable) {
            if (!link.members.isEmpty()) {
                LOGGER.info(
                        "runId={}: worker {} is {} because {}",
                        ledger.run.id(),
                        link.name,
                        isAvailable ? "available" : "unavailable",
                        cause);
            }
            link.isAvailable = isAvailable;
            link.availabilityChangeNanos = ledger.getNanos();
            onChange.run();
        }
    }

    private void sendDescriptor(WorkerLink link) {
        link.lastDescriptorNanos = ledger.getNanos();
        sendOrder(
                link,
                new Order.Descriptor(
                        ledger.epoch,
                        ledger.spec,
                        ledger.graph,
                        ledger.run.progress().discards()));
    }

    private void refreshView(WorkerLink link) {
        NodeDirectory directory = ledger.services.directory();
        WorkerView view = directory.findWorker(link.name).orElseThrow();
        if (!view.identity().equals(link.view.identity())) {
            link.forgetStatus(ledger.getNanos());
            setAvailable(link, false, "it restarted");
        }
        link.view = view;
        link.isDrained = directory.isDrained(link.name);
    }
}
