package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The keys that all interventions share, and the selection of the people whom a vaccination reaches. */
final class NaiveIntervention {
    private static final List<String> WEEKDAYS = List.of("mon", "tue", "wed", "thu", "fri", "sat", "sun");

    final JsonNode keys;
    final String name;
    private final JsonNode model;
    private final Draws draws;
    private final NaiveThreshold threshold;
    private final Set<Person> peopleWithDose;
    private boolean isActive;

    NaiveIntervention(JsonNode model, int index, Draws draws, List<Person> people) {
        this.model = model;
        this.draws = draws;
        keys = model.get("interventions").get(index);
        name = "interventions." + index;
        threshold = new NaiveThreshold(keys.path("threshold"));
        peopleWithDose = new HashSet<>(draws.selectSample(
                "sample:" + name,
                people.stream().filter(this::includesPerson),
                keys.path("count").asInt()));
    }

    /** {@code history} has the counters of all earlier ticks. */
    void beginTick(List<Map<String, Long>> history) {
        int tick = history.size();
        int day = WEEKDAYS.indexOf(model.path("first_weekday").asText("mon"))
                + tick / model.path("ticks_per_day").asInt(1);
        isActive = tick >= keys.path("start").asInt();
        if (isActive && keys.has("threshold")) {
            isActive = tick > 0
                    && threshold.compareLevel(
                            tick,
                            Keys.listElements(keys.at("/threshold/counters")).stream()
                                    .mapToDouble(counter -> history.getLast()
                                            .getOrDefault(counter.asText(), 0L)
                                            .doubleValue())
                                    .sum());
        }
        isActive &=
                tick <= keys.path("end").asInt(tick) && Keys.allowsName(keys.path("weekdays"), WEEKDAYS.get(day % 7));
    }

    boolean isActiveAs(String type) {
        return isActive && keys.get("type").asText().equals(type);
    }

    boolean includesPerson(Person person) {
        return person.matchesFilter(keys.path("where"))
                && draws.drawUniform(name + ".compliance", person, 0)
                        < keys.path("compliance").asDouble(1);
    }

    /** Returns whether an eligible person is vaccinated in {@code tick}. */
    boolean takeDose(Person person, int tick) {
        double delayTicks = Math.floor(draws.drawUniform(name + ".rollout", person, 0)
                * keys.path("rollout").asInt(1));
        return includesPerson(person)
                && tick >= keys.path("start").asInt() + delayTicks
                && draws.drawUniform(name + ".uptake", person, tick)
                        < keys.path("probability").asDouble(1)
                && (!keys.has("count") || peopleWithDose.remove(person));
    }
}
