package io.tickgraph.models.epidemic;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Compares a new fork with its parent. Whatever gives an inherited value its meaning must stay equal, unless it is
 * converted. {@link ForkKeys} classifies the keys.
 *
 * <p>Further refusals precede the declarations that depend on them: those of {@link Demography}, {@link Variants}, {@link
 * Counters}, {@link DoseRecords}, {@link SeedParser}, {@link SeedTable}, {@link FactorStreams}, {@link InheritedInfectivity} and {@link
 * CountedSignals}. {@link io.tickgraph.api.ModelDefinition#checkForkOf} compares the columns of the outputs.
 */
record ForkRules(Stage stage, Stage parent) {
    static void checkFork(Stage stage) {
        if (stage.parent() != null && stage.hasFourthVersion()) {
            var rules = new ForkRules(stage, stage.parent());
            ForkKeys.checkKeys(stage.model(), rules.parent.model());
            rules.checkStates();
            rules.checkCalendar();
            rules.checkContactStates();
            rules.checkSusceptibleStates();
            rules.checkSeeds();
            InterventionEntry.listEntries(stage, "vaccination").forEach(rules::checkVaccination);
        }
    }

    private void checkStates() {
        Disease expected = parent.disease();
        if (!stage.disease().states().equals(expected.states())
                || stage.disease().initialState() != expected.initialState()) {
            throw getDiseaseKey("states")
                    .createError("a fork must keep the states of its parent, "
                            + Parameters.formatNames(expected.states()) + ", and the initial state '"
                            + expected.states().get(expected.initialState()) + "'");
        }
    }

    private void checkCalendar() {
        if (!Objects.equals(stage.calendar().dates(), parent.calendar().dates())) {
            throw stage.model().get("start_date").createError("a fork cannot add start_date; set it in the parent");
        }
        if (hasDemography()
                && stage.calendar().ticksPerDay() != parent.calendar().ticksPerDay()) {
            throw stage.model()
                    .get("ticks_per_day")
                    .createError("with demography, a fork must keep ticks_per_day = "
                            + parent.calendar().ticksPerDay()
                            + ", in which its parent has scheduled the birthdays and deaths");
        }
    }

    private void checkContactStates() {
        var states = new BitSet();
        stage.disease().transmissions().stream()
                .filter(transmission -> transmission.rate() > 0)
                .forEach(transmission -> states.or(transmission.contact()));
        parent.disease().transmissions().forEach(transmission -> states.andNot(transmission.contact()));
        // Births can lead to any state.
        if (!hasDemography()) {
            states.and(EffectChecks.findOccupiedStates(parent, stage.firstTick()));
        }
        if (!states.isEmpty()) {
            throw getDiseaseKey("transmissions")
                    .createError("a fork cannot add the contact states " + formatStates(states)
                            + ", because their people sent no signals in tick " + getForkTick()
                            + ". List the transmission in the parent with probability 0");
        }
    }

    private void checkSusceptibleStates() {
        List<String> variants = Variants.parseNames(stage);
        boolean hasWaning = stage.model().get("immunity").asList().stream()
                .filter(entry -> entry.get("half_life").isPresent())
                .flatMap(entry -> Parameters.getElements(entry.get("source")).stream())
                .anyMatch(source -> variants.contains(source.asString()));
        BitSet states = InheritedFields.findNewSusceptibleStates(stage, parent);
        if (!hasWaning || states.isEmpty()) {
            return;
        }
        states.and(findStatesWithVariant());
        if (!states.isEmpty()) {
            throw getDiseaseKey("transmissions")
                    .createError("a fork cannot make the states " + formatStates(states)
                            + " susceptible under an immunity with 'half_life', because its parent did not record when"
                            + " people entered them. List the transmission in the parent with probability 0");
        }
    }

    /** Returns a superset of the parent's states in which a person can have a variant. */
    private BitSet findStatesWithVariant() {
        var changes = new StateGraph();
        var sourceStates = new BitSet();
        for (Stage ancestor : parent.listLineage()) {
            changes.addLaterChanges(ancestor);
            sourceStates.or(Cases.findInfectedStates(ancestor.disease()));
            SeedEffect.listEffects(ancestor).stream()
                    .filter(seed -> !seed.variant().isEmpty())
                    .forEach(seed -> sourceStates.set(seed.state()));
        }
        return changes.findReachable(sourceStates.stream(), Cases.findSusceptibleStates(parent.disease()));
    }

    /** Refuses a new seed in place of one that has acted. A repeated seed continues if it keeps its first tick. */
    private void checkSeeds() {
        var replacedSeeds = new ArrayList<>(SeedEntry.listEntries(parent));
        var newSeeds = new ArrayList<SeedEntry>();
        var unchangedCounts = SeedEntry.listEntries(stage).stream()
                .filter(seed -> !seed.isNew())
                .collect(Collectors.toMap(seed -> SeedEntry.describeSeed(seed.table()), _ -> 1, Integer::sum));
        replacedSeeds.removeIf(
                seed -> unchangedCounts.merge(SeedEntry.describeSeed(seed.table()), -1, Integer::sum) >= 0
                        || seed.tick() > getForkTick());
        SeedEntry.listEntries(stage).stream().filter(SeedEntry::isNew).forEach(newSeeds::add);
        for (SeedEntry seed : List.copyOf(replacedSeeds)) {
            newSeeds.stream()
                    .filter(other -> seed.isPeriodic() && other.isPeriodic() && other.tick() == seed.tick())
                    .findFirst()
                    .ifPresent(successor -> {
                        newSeeds.remove(successor);
                        replacedSeeds.remove(seed);
                    });
        }
        if (!replacedSeeds.isEmpty() && !newSeeds.isEmpty()) {
            throw newSeeds.getFirst()
                    .table()
                    .createError("a fork cannot move or replace the parent's seed of tick "
                            + replacedSeeds.getFirst().tick()
                            + ", because it shares the ticks up to " + getForkTick()
                            + ". Keep that seed and append another, or fork at an earlier tick");
        }
    }

    private void checkVaccination(InterventionEntry entry) {
        Parameter table = entry.table();
        boolean hasCount = table.get("count").isPresent();
        if (entry.parseTicks().lastTick() <= getForkTick()
                || (!hasCount && DoseRecords.allowsRepeat(table))
                || hasEqualEntry(parent, entry)) {
            return;
        }
        for (InterventionEntry started : listStartedVersions(entry)) {
            Parameter before = started.table();
            for (String key : List.of("vaccine", "to")) {
                if (!Parameters.areEqual(table.get(key), before.get(key))) {
                    throw createStartedError(entry, "change its '" + key + "'");
                }
            }
            // It could be a booster, which the earlier recipients would not get.
            if (!continuesStartedVersion(entry) && Dose.parseProtection(table) > Dose.parseProtection(before)) {
                throw createStartedError(entry, "raise its 'efficacy' together with a new 'start'");
            }
            if (hasCount
                    && (table.get("count").asLong() < before.get("count").asLongIn(0, Long.MAX_VALUE, Long.MAX_VALUE)
                            || !Parameters.describeNode(table.get("where"))
                                    .equals(Parameters.describeNode(before.get("where")))
                            || table.get("compliance").asDoubleIn(0, 1, 1)
                                    != before.get("compliance").asDoubleIn(0, 1, 1))) {
                throw createStartedError(
                        entry,
                        "add or lower its 'count', nor change the 'where' or 'compliance' by which 'count' chooses");
            }
        }
        for (InterventionEntry other : InterventionEntry.listEntries(parent, "vaccination")) {
            if (Parameters.areEqual(table, other.table())
                    && !hasEqualEntry(stage, other)
                    && !listStartedVersions(other).isEmpty()) {
                throw createStartedError(
                        entry, "move it from index " + other.index() + ", which identifies its people");
            }
            if (entry.parseTicks().firstTick() <= getForkTick()
                    && !continuesStartedVersion(entry)
                    && other.index() != entry.index()
                    && !keepsIndex(other)
                    && !DoseRecords.allowsRepeat(other.table())
                    && !listStartedVersions(other).isEmpty()) {
                throw table.createError("this could be the started vaccination of index " + other.index()
                        + ", which identifies its people. Keep its index and its 'start', and lift it by setting 'end';"
                        + " or set 'start' to " + stage.firstTick() + " in a new one");
            }
        }
    }

    /** Returns whether a vaccination with the start of {@code entry} has started at its index. */
    private boolean continuesStartedVersion(InterventionEntry entry) {
        return listStartedVersions(entry).stream()
                .anyMatch(version ->
                        version.parseTicks().firstTick() == entry.parseTicks().firstTick());
    }

    /** Returns whether the fork's vaccination at the index of the parent's {@code entry} has its start, or has ended. */
    private boolean keepsIndex(InterventionEntry entry) {
        return InterventionEntry.listEntries(stage, "vaccination").stream()
                .filter(other -> other.index() == entry.index())
                .map(InterventionEntry::parseTicks)
                .anyMatch(ticks ->
                        ticks.firstTick() == entry.parseTicks().firstTick() || ticks.lastTick() <= getForkTick());
    }

    static boolean hasEqualEntry(Stage other, InterventionEntry entry) {
        List<Parameter> tables = other.model().get("interventions").asList();
        return entry.index() < tables.size() && Parameters.areEqual(tables.get(entry.index()), entry.table());
    }

    /** Returns the definitions of {@code entry} under which a shared tick was within its {@code start} and {@code end}. */
    private List<InterventionEntry> listStartedVersions(InterventionEntry entry) {
        var versions = new ArrayList<InterventionEntry>();
        int creationTick = entry.findChangeTick(_ -> "");
        int lastTick = getForkTick();
        for (Stage ancestor = parent;
                ancestor != null && ancestor.firstTick() >= creationTick;
                ancestor = ancestor.parent()) {
            InterventionEntry version = InterventionEntry.listEntries(ancestor).get(entry.index());
            ActiveTicks ticks = version.parseTicks();
            if (Math.max(ticks.firstTick(), ancestor.firstTick()) <= Math.min(ticks.lastTick(), lastTick)) {
                versions.add(version);
            }
            lastTick = ancestor.firstTick() - 1;
        }
        return versions;
    }

    private InvalidInputException createStartedError(InterventionEntry entry, String change) {
        return entry.table()
                .createError("this vaccination has started, so a fork cannot " + change + ". Set its 'end' to "
                        + getForkTick() + " and append another");
    }

    private Parameter getDiseaseKey(String key) {
        return stage.model().get(stage.model().get("epihiper").isPresent() ? "epihiper" : key);
    }

    private String formatStates(BitSet states) {
        return Parameters.formatNames(
                states.stream().mapToObj(stage.disease().states()::get).toList());
    }

    private boolean hasDemography() {
        return stage.model().get("demography").isPresent();
    }

    private int getForkTick() {
        return stage.firstTick() - 1;
    }
}
