package io.tickgraph.protocol.run.health;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.HealthTiming;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Polls the workers of a run, keeps their reports, and tells the {@link FailureDetector} of each poll and answer. */
public final class WorkerPoller {
    /** With about this many pairs of a run and a worker, or more, polls are half as frequent to relieve the coordinators. */
    private static final int MAX_FULL_RATE_PAIR_COUNT = 256;

    private final Environment environment;
    private final HealthTiming timing;
    private final NodeDirectory directory;
    private final FailureDetector detector;
    private final Order.Descriptor descriptor;
    private final Map<String, Session> sessions = new TreeMap<>();
    private long pollCount;

    /** The exchange with one process. */
    private final class Session {
        final WorkerReports reports;
        long lastPollNanos;
        long lastContactNanos;
        long nextDescriptorNanos;

        Session(NodeIdentity identity, long nowNanos) {
            reports = new WorkerReports(identity, descriptor.spec().getShardCount(), nowNanos);
            lastPollNanos = nowNanos - SECOND_NANOS;
            lastContactNanos = lastPollNanos;
            nextDescriptorNanos = nowNanos;
        }
    }

    public WorkerPoller(
            Environment environment, NodeDirectory directory, FailureDetector detector, Order.Descriptor descriptor) {
        this.environment = environment;
        this.directory = directory;
        this.detector = detector;
        this.descriptor = descriptor;
        timing = environment.getSettings().health();
    }

    /** Starts polling the named worker, if the directory knows it. */
    public void addWorker(String name) {
        if (!sessions.containsKey(name)) {
            directory.findWorker(name).ifPresent(view -> {
                sessions.put(name, new Session(view.identity(), environment.getNanos()));
                detector.addWorker(name);
            });
        }
    }

    public void removeWorker(String name) {
        sessions.remove(name);
        detector.removeWorker(name);
    }

    public boolean containsWorker(String name) {
        return sessions.containsKey(name);
    }

    /** Returns the polled workers, sorted by name. */
    public List<WorkerReports> getWorkers() {
        return sessions.values().stream().map(session -> session.reports).toList();
    }

    public WorkerReports getWorker(String name) {
        return Objects.requireNonNull(sessions.get(name)).reports;
    }

    /** Records {@code report}. Returns false if its sender is no current process, or a later status has overtaken it. */
    public boolean acceptReport(Report report) {
        String name = report.sender().workerName();
        Session session = sessions.get(name);
        if (session == null
                || !report.sender().run().equals(descriptor.run())
                || session.reports.getIdentity().incarnation()
                        != report.sender().incarnation()) {
            return false;
        }
        long nowNanos = environment.getNanos();
        if (report instanceof Report.Status status) {
            if (!session.reports.recordStatus(status, nowNanos)) {
                return false;
            }
            detector.recordStatus(
                    name,
                    status.replicas().stream()
                            .anyMatch(replica -> replica.executor().isPresent()));
        } else if (report instanceof Report.TickReport tickReport) {
            session.reports.recordTickReport(tickReport);
            session.lastContactNanos = nowNanos;
        } else if (report instanceof Report.DescriptorRequest && nowNanos - session.nextDescriptorNanos >= 0) {
            session.nextDescriptorNanos =
                    nowNanos + environment.getSettings().run().resendIntervalNanos();
            environment.send(session.reports.getIdentity().address(), descriptor);
        }
        return true;
    }

    public void handleDisconnect(String address) {
        sessions.forEach((name, session) -> {
            if (session.reports.getIdentity().address().equals(address)) {
                detector.recordFailure(name, "its connection closed");
            }
        });
    }

    /** Forgets the reports of the workers whose heartbeats come from a new process, and passes their names to {@code listener}. */
    public void detectRestarts(Consumer<String> listener) {
        sessions.replaceAll((name, session) -> {
            NodeIdentity identity = directory.findWorker(name).orElseThrow().identity();
            if (identity.equals(session.reports.getIdentity())) {
                return session;
            }
            detector.recordFailure(name, "it restarted");
            listener.accept(name);
            return new Session(identity, environment.getNanos());
        });
    }

    /**
     * Polls the workers that have been silent, or whose status is old.
     *
     * @param followsRelease whether releases have just been sent, whose packets the polls would share
     * @param pollFactory creates the poll with a given id
     */
    public void sendDuePolls(boolean followsRelease, int liveRunCount, LongFunction<Order.Poll> pollFactory) {
        long nowNanos = environment.getNanos();
        int factor = liveRunCount * sessions.size() > MAX_FULL_RATE_PAIR_COUNT ? 2 : 1;
        long statusIntervalNanos = timing.statusIntervalNanos() * (followsRelease ? factor : factor + 1);
        sessions.forEach((name, session) -> {
            boolean isDue = detector.isLongSilent(name)
                    ? nowNanos - session.lastPollNanos
                            >= environment.getSettings().run().resendIntervalNanos()
                    : nowNanos - session.lastPollNanos >= statusIntervalNanos
                            || nowNanos - session.lastContactNanos >= factor * timing.pollIntervalNanos();
            if (isDue) {
                session.lastPollNanos = nowNanos;
                session.lastContactNanos = nowNanos;
                detector.recordPoll(name);
                environment.send(session.reports.getIdentity().address(), pollFactory.apply(++pollCount));
            }
        });
    }
}
