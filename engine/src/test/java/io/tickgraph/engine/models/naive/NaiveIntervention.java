package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that all interventions share, and the selection of the people whom one reaches. */
final class NaiveIntervention {
    static final List<String> WEEKDAYS = List.of("mon", "tue", "wed", "thu", "fri", "sat", "sun");

    final JsonNode keys;
    final String name;

    /** The people who have had a dose, or the cases that wait for the capacity of the next tick. */
    final Set<Person> reachedPeople = new HashSet<>();

    private final JsonNode model;
    private final int index;
    private final Draws draws;
    private final Draws personDraws;
    private final List<Person> people;
    private final Map<String, NaiveThreshold> thresholdsByGroup = new HashMap<>();
    private final Set<String> activeGroups = new HashSet<>();
    private final Set<Person> peopleWithDose;
    private List<Person> selectedPeople = List.of();

    NaiveIntervention(JsonNode model, int index, Draws draws, List<Person> people) {
        this.model = model;
        this.index = index;
        this.draws = draws;
        this.people = people;
        keys = model.get("interventions").get(index);
        name = "interventions." + index;
        personDraws = draws.fixSeedAt(keys.path("start").asInt());
        peopleWithDose = new HashSet<>(personDraws.selectSample(
                "sample:" + name,
                people.stream().filter(this::includesPerson),
                keys.path("count").asInt(),
                0));
    }

    /** Reads the states and events of the previous tick, and adds the activations to {@code rows}. */
    void beginTick(int tick, int weekday, Set<String> rows) {
        int startTick = keys.path("start").asInt();
        boolean isScheduled = tick >= startTick
                && tick <= keys.path("end").asInt(tick)
                && Keys.allowsName(keys.path("weekdays"), WEEKDAYS.get(weekday));
        people.stream().collect(Collectors.groupingBy(this::getGroup)).forEach((group, members) -> {
            boolean holds = !keys.has("threshold")
                    || thresholdsByGroup
                            .computeIfAbsent(group, _ -> new NaiveThreshold(keys.get("threshold")))
                            .measureGroup(tick, startTick, members);
            boolean isActive = holds && isScheduled;
            boolean hasChanged = isActive ? activeGroups.add(group) : activeGroups.remove(group);
            if (hasChanged && keys.has("threshold")) {
                rows.add("activations[" + index + ", " + (group.isEmpty() ? "" : group + ", ")
                        + (isActive ? "1]" : "0]"));
            }
        });
        selectedPeople = selectPeople(tick);
    }

    private List<Person> selectPeople(int tick) {
        JsonNode capacity = Stream.of("doses_per_day", "tests_per_day", "cases_per_day")
                .filter(keys::has)
                .map(keys::get)
                .findFirst()
                .orElse(keys.path("doses_per_day"));
        List<Map<String, String>> rows = capacity.isTextual()
                ? NaiveTable.parseRows(capacity)
                : List.of(Map.of("tick", "0", "count", Integer.toString(capacity.asInt())));
        var selected = new ArrayList<Person>();
        people.stream()
                .collect(Collectors.groupingBy(person -> NaiveTable.selectRows(rows, person)))
                .forEach((series, members) -> {
                    var selection = NaiveSelection.createForTick(
                            draws,
                            name,
                            readCapacity(series, tick),
                            model.path("ticks_per_day").asInt(1),
                            tick);
                    if (keys.has("by")) {
                        selection = NaiveSelection.createForStratum(draws, name + ".order", selection.count(), tick);
                    }
                    selected.addAll(selectMembers(selection, members, tick));
                });
        return selected;
    }

    private List<Person> selectMembers(NaiveSelection selection, List<Person> members, int tick) {
        if (keys.has("tests_per_day")) {
            return selection.selectByWeight(
                    members.stream()
                            .filter(person -> !person.isDead()
                                    && includesPerson(person)
                                    && !person.isDiagnosed
                                    && person.resultTick < tick)
                            .toList(),
                    person -> keys.has("weights")
                            ? keys.get("weights").path(person.state).asDouble()
                            : 1);
        }
        List<Person> candidates = keys.has("cases_per_day")
                ? members.stream().filter(reachedPeople::contains).toList()
                : members.stream()
                        .filter(person -> !person.isDead()
                                && includesPerson(person)
                                && Keys.allowsName(keys.path("from"), person.state)
                                && !hasVaccine(person)
                                && (keys.path("repeat").asBoolean() || !reachedPeople.contains(person)))
                        .toList();
        return selection.selectByPriority(
                candidates,
                keys.has("priority") ? Keys.listElements(keys.get("priority")) : List.of(keys.path("priority")));
    }

    /** The ticks of {@code series} ascend. */
    private static int readCapacity(List<Map<String, String>> series, int tick) {
        return series.stream()
                .filter(row -> NaiveTable.getInteger(row, "tick") <= tick)
                .mapToInt(row -> NaiveTable.getInteger(row, "count"))
                .reduce(0, (_, later) -> later);
    }

    private String getGroup(Person person) {
        return keys.path("threshold").has("by")
                ? person.getLabel(keys.at("/threshold/by").asText())
                : "";
    }

    boolean isActiveAs(String type, Person person) {
        return keys.get("type").asText().equals(type) && activeGroups.contains(getGroup(person));
    }

    boolean hasSelected(Person person) {
        return selectedPeople.contains(person);
    }

    boolean includesPerson(Person person) {
        return person.matchesFilter(keys.path("where"))
                && personDraws.drawUniform(name + ".compliance", person, 0)
                        < keys.path("compliance").asDouble(1);
    }

    /** Returns whether a person is vaccinated in {@code tick}; {@code enteredState} is null without another change. */
    boolean takeDose(Person person, @Nullable String enteredState, int tick) {
        if (hasVaccine(person)) {
            return false;
        }
        if (keys.has("doses_per_day")) {
            return hasSelected(person);
        }
        double delayTicks = Math.floor(personDraws.drawUniform(name + ".rollout", person, 0)
                * keys.path("rollout").asInt(1));
        return !person.isDead()
                && !"D".equals(enteredState)
                && includesPerson(person)
                && (keys.has("to")
                        ? enteredState == null
                        : keys.has("vaccine")
                                || person.efficacy < keys.path("efficacy").asDouble())
                && Keys.allowsName(keys.path("from"), enteredState == null ? person.state : enteredState)
                && tick >= keys.path("start").asInt() + delayTicks
                && draws.drawUniform(name + ".uptake", person, tick)
                        < keys.path("probability").asDouble(1)
                && (!keys.has("count") || peopleWithDose.contains(person))
                && (!reachedPeople.contains(person) || (!keys.has("count") && !keys.has("vaccine")));
    }

    /** Returns whether any campaign has given what this one gives once. */
    private boolean hasVaccine(Person person) {
        return !keys.path("repeat").asBoolean()
                && (keys.has("vaccine")
                        ? person.immunityTicks.containsKey(keys.get("vaccine").asText())
                        : keys.has("efficacy")
                                && person.efficacy >= keys.get("efficacy").asDouble());
    }
}
