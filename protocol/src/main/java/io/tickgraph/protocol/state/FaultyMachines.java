package io.tickgraph.protocol.state;

import io.tickgraph.protocol.NodeIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The machines that a run's repeated differences point to. They follow from its discards, so every epoch has the same ones.
 * See journal/bugs/miscalculating-worker-fails-run.md.
 *
 * @param identified the machines that were the only party common to repeated differences, the latest first
 * @param suspectGroups the one or two parties common to differences that have not identified a machine
 */
public record FaultyMachines(List<String> identified, Set<Set<String>> suspectGroups) {
    public static final FaultyMachines NONE = new FaultyMachines(List.of(), Set.of());

    private static final int SUSPICION_COUNT = 2;
    private static final int IDENTIFICATION_COUNT = 3;

    /** Differences that are further apart count as transient. */
    private static final int MAX_TICK_SPAN = 100;

    public static FaultyMachines findInDiscards(List<Progress.Discard> discards) {
        var identified = new ArrayList<String>();
        var suspectGroups = new HashSet<Set<String>>();
        var recent = new ArrayList<Progress.Discard>();
        for (Progress.Discard discard : discards) {
            if (discard.machines().isEmpty() || discard.hasUnconfirmedFault()) {
                continue;
            }
            recent.removeIf(earlier -> discard.committedTick() - earlier.committedTick() > MAX_TICK_SPAN);
            recent.add(discard);
            List<String> common = findCommonMachines(recent, IDENTIFICATION_COUNT);
            List<String> suspects = findCommonMachines(recent, SUSPICION_COUNT);
            if (common.size() == 1) {
                String machine = common.getFirst();
                identified.remove(machine);
                identified.addFirst(machine);
                suspectGroups.removeIf(group -> group.contains(machine));
                recent.clear();
            } else if (!suspects.isEmpty() && Collections.disjoint(suspects, identified)) {
                suspectGroups.add(Set.copyOf(suspects));
            }
        }
        return new FaultyMachines(List.copyOf(identified), Set.copyOf(suspectGroups));
    }

    /**
     * Returns the machines that {@code run} has identified, the latest first. A recomputation also gets those of its target and
     * of the target's ancestors in the commit log, since its differences could otherwise make right ticks suspect.
     */
    public static FaultyMachines findIdentified(ClusterState cluster, RunRecord run) {
        Stream<RunRecord> lineage = Stream.iterate(
                        cluster.findTarget(run),
                        Optional::isPresent,
                        relative -> relative.flatMap(fork -> fork.getSpec().origin())
                                .flatMap(origin -> cluster.findRun(origin.parentRunId())))
                .flatMap(Optional::stream);
        List<String> machines = Stream.concat(Stream.of(run), lineage)
                .flatMap(relative -> findInDiscards(relative.progress().discards()).identified().stream())
                .distinct()
                .toList();
        return new FaultyMachines(machines, Set.of());
    }

    /**
     * Returns the machine of the last model exception, until its tick is committed. It stays avoided if it has also thrown
     * in an earlier tick that was committed afterwards, so that the exception was not the model's.
     */
    public static Optional<String> findThrowingMachine(List<Progress.Discard> discards, int committedTick) {
        List<Progress.Discard> exceptions = discards.stream()
                .filter(discard ->
                        discard.hasUnconfirmedFault() && !discard.machines().isEmpty())
                .toList();
        if (exceptions.isEmpty()) {
            return Optional.empty();
        }
        Progress.Discard last = exceptions.getLast();
        boolean isRepeated = exceptions.stream()
                .anyMatch(earlier -> earlier.faultTick() <= last.committedTick()
                        && earlier.machines().equals(last.machines()));
        return isRepeated || last.faultTick() > committedTick
                ? Optional.of(last.machines().getFirst())
                : Optional.empty();
    }

    /** Returns the parties to each of the last {@code count} discards, or none if there are fewer. */
    private static List<String> findCommonMachines(List<Progress.Discard> discards, int count) {
        if (discards.size() < count) {
            return List.of();
        }
        var machines = new ArrayList<>(discards.getLast().machines());
        discards.subList(discards.size() - count, discards.size())
                .forEach(discard -> machines.retainAll(discard.machines()));
        return machines;
    }

    /** Returns the machines that must not be the only executor of a committed tick. */
    public Set<String> getUntrusted() {
        var machines = new HashSet<>(identified);
        suspectGroups.forEach(machines::addAll);
        return machines;
    }

    /** Describes what has been learned about the machine of {@code worker} since {@code before}, if anything. */
    public Optional<String> describeChange(FaultyMachines before, NodeIdentity worker) {
        String machine = worker.machine();
        String subject = worker.name() + " on machine " + machine;
        if (identified.contains(machine) && !before.identified.contains(machine)) {
            return Optional.of(subject + " miscalculates: it is the only party common to " + IDENTIFICATION_COUNT
                    + " differences. If the run has two other machines, this one executes no more of its shards");
        }
        if (getUntrusted().contains(machine) && !before.getUntrusted().contains(machine)) {
            return Optional.of(subject + " may miscalculate: it is a party to " + SUSPICION_COUNT
                    + " differences. Its ticks are committed only after a second machine has executed them");
        }
        return Optional.empty();
    }

    /** Returns whether {@code machine} gets no executor. Two of the run's {@code machineCount} machines always remain. */
    public boolean isExcluded(String machine, long machineCount) {
        return identified.contains(machine) && identified.indexOf(machine) < machineCount - 2;
    }
}
