package io.tickgraph.protocol.run.health;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.HealthTiming;
import io.tickgraph.protocol.run.health.WorkerHealth.Impairment;
import io.tickgraph.protocol.run.health.WorkerHealth.Liveness;
import io.tickgraph.protocol.state.FaultyMachines;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link WorkerHealth} of each worker of a run. A false suspicion costs only CPU time, so the thresholds are
 * short. They grow with the response times of live workers, so that an overloaded cluster does not cascade.
 */
public final class FailureDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

    /** With the half-life, this factor per false suspicion limits those to about one in three seconds. */
    private static final double SUSPICION_GROWTH = 1.5;

    /** Each false failure doubles the half-life up to this factor; see journal/false-failures.md. */
    private static final double MAX_HALF_LIFE_FACTOR = 16;

    /** Of this many workers with primaries, one may answer late without raising the timeout of the others; see journal/reserves.md. */
    private static final int WORKERS_PER_OUTLIER = 8;

    private final Environment environment;
    private final HealthTiming timing;
    private final long runId;
    private final Consumer<Boolean> onChange;
    private final ImpairmentRules impairmentRules;
    private final Map<String, Entry> entries = new LinkedHashMap<>();
    private FaultyMachines faultyMachines = FaultyMachines.NONE;
    private FaultyMachines identifiedMachines = FaultyMachines.NONE;
    private Optional<String> throwingMachine = Optional.empty();
    private boolean avoidsThrowingMachine = true;
    private int replicaCount;
    private double loadingTimeoutNanos;
    private Set<String> primaryNames = Set.of();
    private double suspicionNanos;
    private double halfLifeFactor = 1;
    private long retransmissionNanos;
    private long lastCheckNanos;

    private static final class Entry {
        WorkerHealth health;

        /** The age of the oldest unanswered poll, without the time by which this process was late; or -1. */
        long unansweredNanos = -1;

        /** False until the first status of a connection, which also measures a start or a recovery from disk. */
        boolean isConnected;

        /** The longest recent time that the worker took to answer, which decays. */
        double longestResponseNanos;

        Entry(WorkerHealth health) {
            this.health = health;
        }
    }

    /** {@code onChange} is told whether a worker's health has changed by more than a suspicion. It must not call back. */
    public FailureDetector(Environment environment, long runId, Consumer<Boolean> onChange) {
        this.environment = environment;
        this.runId = runId;
        this.onChange = onChange;
        timing = environment.getSettings().health();
        lastCheckNanos = environment.getNanos();
        impairmentRules = new ImpairmentRules(timing, lastCheckNanos);
        loadingTimeoutNanos = (double) timing.loadingTimeoutNanos();
    }

    /**
     * {@code machines} selects the untrusted workers, and {@code identified} the excluded ones. The run's {@code replicaCount}
     * also counts the machines that have not yet reached this coordinator.
     */
    public void setFaultyMachines(FaultyMachines machines, FaultyMachines identified, int replicaCount) {
        faultyMachines = machines;
        identifiedMachines = identified;
        this.replicaCount = replicaCount;
    }

    public void setThrowingMachine(Optional<String> machine) {
        throwingMachine = machine;
    }

    /** Ignores the throwing machine for the rest of this detector's life. Returns whether it was avoided until now. */
    public boolean stopAvoidingThrowingMachine() {
        boolean wasAvoided = avoidsThrowingMachine && throwingMachine.isPresent();
        avoidsThrowingMachine = false;
        return wasAvoided;
    }

    /** Sets the workers that have primaries. The barrier waits for those, so the late answers of others do not delay their takeover. */
    public void setPrimaryNames(Set<String> names) {
        primaryNames = names;
    }

    public WorkerHealth getHealth(String name) {
        return getEntry(name).health;
    }

    public boolean hasSuspect() {
        return entries.values().stream().anyMatch(entry -> entry.health.isSuspect());
    }

    /** Returns for how long a poll may be unanswered before a worker without primaries counts as failed. */
    public long getTimeoutNanos() {
        return computeTimeoutNanos(entries.values().stream()
                .mapToDouble(entry -> entry.longestResponseNanos)
                .reduce(0, Math::max));
    }

    /**
     * Returns the timeout of each worker, by its name. That of a worker with primaries follows its own answers, and those of the
     * other such workers except the latest few: one host's stall says nothing about the others, whereas overload affects many.
     */
    private ToLongFunction<String> computeWorkerTimeouts() {
        double[] responseNanos = entries.entrySet().stream()
                .filter(entry -> primaryNames.contains(entry.getKey()))
                .mapToDouble(entry -> entry.getValue().longestResponseNanos)
                .sorted()
                .toArray();
        int commonIndex = responseNanos.length - 1 - responseNanos.length / WORKERS_PER_OUTLIER;
        long otherTimeoutNanos = getTimeoutNanos();
        return name -> primaryNames.contains(name)
                ? computeTimeoutNanos(Math.max(responseNanos[commonIndex], getEntry(name).longestResponseNanos))
                : otherTimeoutNanos;
    }

    private long computeTimeoutNanos(double longestResponseNanos) {
        return Math.max(Math.clamp(retransmissionNanos, timing.minTimeoutNanos(), 2 * timing.maxResponseNanos()), (long)
                Math.max(loadingTimeoutNanos, 2 * (longestResponseNanos + (double) timing.pollIntervalNanos())));
    }

    /** Applies the timeout of a starting run again, because the first ticks of new JVMs delay their answers. */
    public void renewLoadingTimeout() {
        loadingTimeoutNanos = (double) timing.loadingTimeoutNanos();
    }

    /**
     * Ages the unanswered polls. Called once per step interval.
     *
     * @param isLoading whether the first ticks are still to come
     * @param retransmissionNanos how long a takeover would take to transfer one worker's batches again
     */
    public void checkTimeouts(boolean isLoading, long retransmissionNanos) {
        this.retransmissionNanos = retransmissionNanos;
        long elapsedNanos = environment.getNanos() - lastCheckNanos;
        lastCheckNanos += elapsedNanos;
        double decay = isLoading ? 1 : StrictMath.pow(0.5, (double) elapsedNanos / (double) timing.halfLifeNanos());
        loadingTimeoutNanos *= decay;
        double responseDecay = StrictMath.pow(decay, 1 / halfLifeFactor);
        entries.values().forEach(entry -> entry.longestResponseNanos *= responseDecay);
        halfLifeFactor = Math.max(1, halfLifeFactor * StrictMath.pow(decay, 1 / MAX_HALF_LIFE_FACTOR));
        ToLongFunction<String> timeouts = computeWorkerTimeouts();
        suspicionNanos = Math.max(
                (double) timing.minSuspicionNanos(), Math.min(suspicionNanos * decay, (double) getTimeoutNanos()));
        for (Entry entry : entries.values()) {
            if (entry.unansweredNanos >= 0) {
                // While this process is paused or busy, an answer may be waiting in its socket.
                entry.unansweredNanos += Math.min(
                        elapsedNanos, 2 * environment.getSettings().run().stepIntervalNanos());
            }
        }
        boolean mayBeCutOff = mayBeCutOff(timeouts);
        entries.forEach((name, entry) -> {
            if (entry.unansweredNanos > timeouts.applyAsLong(name) && entry.health.liveness() != Liveness.UNKNOWN) {
                setLiveness(name, Liveness.FAILED, "it is silent");
            } else if (entry.health.liveness() == Liveness.RESPONSIVE
                    && (mayBeCutOff
                            ? entry.unansweredNanos >= 0
                            : entry.unansweredNanos >= (long) suspicionNanos && !isLoading)) {
                setLiveness(name, Liveness.SUSPECT, "its answer is overdue");
            }
        });
    }

    /**
     * Returns whether a worker has just timed out while no other answers. All are then suspect, however high that threshold has
     * grown, so that none takes over before it has answered again.
     */
    private boolean mayBeCutOff(ToLongFunction<String> timeouts) {
        return entries.entrySet().stream()
                        .anyMatch(entry -> entry.getValue().health.isAvailable()
                                && entry.getValue().unansweredNanos > timeouts.applyAsLong(entry.getKey()))
                && entries.values().stream()
                        .allMatch(entry ->
                                !entry.health.isAvailable() || entry.unansweredNanos >= timing.minSuspicionNanos());
    }

    /**
     * Updates the impairments from the workers' statuses.
     *
     * @param isStalled whether the run cannot do without the impaired workers, so that they are tried again sooner
     * @param isRebuilding whether a primary is still restoring committed ticks. Isolating a worker then gains no time,
     *     and the takeovers and repairs that follow would congest further links.
     */
    public void checkImpairments(
            List<WorkerReports> workers,
            Collection<String> poolNames,
            Collection<String> drainedNames,
            boolean isStalled,
            boolean isRebuilding) {
        long nowNanos = environment.getNanos();
        List<ImpairmentRules.Subject> subjects = workers.stream()
                .filter(worker -> getHealth(worker.getName()).isAvailable())
                .map(worker -> new ImpairmentRules.Subject(
                        worker,
                        nowNanos - getHealth(worker.getName()).availabilityChangeNanos(),
                        poolNames.contains(worker.getName())))
                .toList();
        if (isStalled) {
            impairmentRules.shortenBackoffs();
        }
        impairmentRules.checkWorkers(subjects, isRebuilding, getTimeoutNanos(), nowNanos);
        Set<String> untrustedMachines = faultyMachines.getUntrusted();
        for (WorkerReports worker : workers) {
            String name = worker.getName();
            Set<Impairment> impairments = impairmentRules.findImpairments(worker, nowNanos);
            if (drainedNames.contains(name)) {
                impairments.add(Impairment.DRAINED);
            }
            String machine = worker.getIdentity().machine();
            if (avoidsThrowingMachine && throwingMachine.filter(machine::equals).isPresent()) {
                impairments.add(Impairment.MODEL_EXCEPTION);
            }
            if (untrustedMachines.contains(machine)) {
                impairments.add(Impairment.UNTRUSTED);
            }
            if (identifiedMachines.identified().contains(machine)
                    && identifiedMachines.isExcluded(machine, countMachines(workers, drainedNames))) {
                impairments.add(Impairment.MISCALCULATION);
            }
            if (!impairments.equals(getHealth(name).impairments())) {
                boolean isIsolated = impairments.contains(Impairment.NETWORK);
                String cause =
                        isIsolated ? "it cannot exchange messages with other workers" : "its isolation has ended";
                setHealth(name, getHealth(name).liveness(), impairments, cause);
            }
        }
    }

    private long countMachines(List<WorkerReports> workers, Collection<String> drainedNames) {
        return Math.max(
                replicaCount,
                workers.stream()
                        .filter(worker -> !drainedNames.contains(worker.getName()))
                        .map(worker -> worker.getIdentity().machine())
                        .distinct()
                        .count());
    }

    void addWorker(String name) {
        entries.put(name, new Entry(new WorkerHealth(Liveness.UNKNOWN, environment.getNanos(), Set.of())));
    }

    void removeWorker(String name) {
        entries.remove(name);
    }

    boolean isLongSilent(String name) {
        return getEntry(name).unansweredNanos >= timing.maxResponseNanos();
    }

    void recordPoll(String name) {
        Entry entry = getEntry(name);
        entry.unansweredNanos = Math.max(0, entry.unansweredNanos);
    }

    void recordStatus(String name, boolean hasExecutor) {
        Entry entry = getEntry(name);
        if (hasExecutor && entry.health.liveness() == Liveness.UNKNOWN) {
            // The workers have loaded the run under an earlier coordinator.
            loadingTimeoutNanos = 0;
        }
        if ((entry.isConnected || hasExecutor) && !isLongSilent(name)) {
            if (entry.unansweredNanos > timing.minTimeoutNanos()
                    && (entry.health.liveness() == Liveness.FAILED || entry.unansweredNanos > getTimeoutNanos())) {
                halfLifeFactor = Math.min(2 * halfLifeFactor, MAX_HALF_LIFE_FACTOR);
            }
            entry.longestResponseNanos = Math.max(entry.longestResponseNanos, (double) entry.unansweredNanos);
            if (entry.unansweredNanos >= (long) suspicionNanos) {
                suspicionNanos *= SUSPICION_GROWTH;
            }
        }
        entry.unansweredNanos = -1;
        entry.isConnected = true;
        setLiveness(name, Liveness.RESPONSIVE, "it answers");
    }

    void recordFailure(String name, String cause) {
        getEntry(name).isConnected = false;
        if (getHealth(name).liveness() != Liveness.UNKNOWN) {
            setLiveness(name, Liveness.FAILED, cause);
        }
    }

    private void setLiveness(String name, Liveness liveness, String cause) {
        if (getHealth(name).liveness() != liveness) {
            setHealth(name, liveness, getHealth(name).impairments(), cause);
        }
    }

    private void setHealth(String name, Liveness liveness, Set<Impairment> impairments, String cause) {
        Entry entry = getEntry(name);
        WorkerHealth previous = entry.health;
        entry.health = previous.changeTo(liveness, impairments, environment.getNanos());
        if (previous.isAvailable() != entry.health.isAvailable() && previous.liveness() != Liveness.UNKNOWN) {
            LOGGER.info(
                    "runId={}: worker {} is {} because {}",
                    runId,
                    name,
                    previous.isAvailable() ? "unavailable" : "available",
                    cause);
        }
        onChange.accept(previous.isAvailable() != entry.health.isAvailable()
                || !previous.impairments().equals(impairments));
    }

    private Entry getEntry(String name) {
        return Objects.requireNonNull(entries.get(name));
    }
}
