package io.tickgraph.protocol.run.health;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.state.Progress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The machines that a run's repeated differences point to. They follow from its discards, so every epoch has the same ones.
 * See journal/bug-miscalculating-worker-fails-run.md.
 *
 * @param identified the machines that were the only party common to repeated differences, the latest first
 * @param pairs machines that have repeatedly differed only from each other, so that either may be the faulty one
 */
public record FaultyMachines(List<String> identified, Set<Set<String>> pairs) {
    static final FaultyMachines NONE = new FaultyMachines(List.of(), Set.of());

    /** Fewer differences may be transient, and so may those that are further apart than {@link #MAX_TICK_SPAN}. */
    private static final int DIFFERENCE_COUNT = 3;

    private static final int MAX_TICK_SPAN = 100;

    public static FaultyMachines findInDiscards(List<Progress.Discard> discards) {
        var identified = new ArrayList<String>();
        var pairs = new HashSet<Set<String>>();
        var recent = new ArrayList<Progress.Discard>();
        for (Progress.Discard discard : discards) {
            if (discard.machines().isEmpty()) {
                continue;
            }
            recent.removeIf(earlier -> discard.committedTick() - earlier.committedTick() > MAX_TICK_SPAN);
            recent.add(discard);
            if (recent.size() < DIFFERENCE_COUNT) {
                continue;
            }
            var common = new ArrayList<>(discard.machines());
            recent.forEach(earlier -> common.retainAll(earlier.machines()));
            recent.removeFirst();
            if (common.size() == 1) {
                String machine = common.getFirst();
                identified.remove(machine);
                identified.addFirst(machine);
                pairs.removeIf(pair -> pair.contains(machine));
                recent.clear();
            } else if (!common.isEmpty() && Collections.disjoint(common, identified)) {
                pairs.add(Set.copyOf(common));
            }
        }
        return new FaultyMachines(List.copyOf(identified), Set.copyOf(pairs));
    }

    /** Returns the machines that must not be the only executor of a committed tick. */
    public Set<String> getUntrusted() {
        var machines = new HashSet<>(identified);
        pairs.forEach(machines::addAll);
        return machines;
    }

    /** Describes what has been learned about the machine of {@code worker} since {@code before}, if anything. */
    public Optional<String> describeChange(FaultyMachines before, NodeIdentity worker) {
        String machine = worker.machine();
        String subject = worker.name() + " on machine " + machine;
        if (identified.contains(machine) && !before.identified.contains(machine)) {
            return Optional.of(subject + " miscalculates: it is the only party common to " + DIFFERENCE_COUNT
                    + " differences. If the run has two other machines, this one executes no more of its shards");
        }
        if (getUntrusted().contains(machine) && !before.getUntrusted().contains(machine)) {
            return Optional.of(subject + " may miscalculate: it is one of two parties to " + DIFFERENCE_COUNT
                    + " differences. Its ticks are committed only after a second machine has executed them");
        }
        return Optional.empty();
    }

    /** Returns whether {@code machine} gets no executor. Two of the run's {@code machineCount} machines always remain. */
    boolean isExcluded(String machine, long machineCount) {
        return identified.contains(machine) && identified.indexOf(machine) < machineCount - 2;
    }
}
