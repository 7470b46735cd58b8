package io.tickgraph.engine.models.naive;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Selects the people whom the seeds of one tick move. */
final class NaiveSeeds {
    private final Draws draws;
    private final List<Person> people;
    private final int tick;
    private final Map<Person, JsonNode> seedsByPerson = new HashMap<>();

    private final Map<Person, Double> fractionSums = new HashMap<>();

    private NaiveSeeds(Draws draws, List<Person> people, int tick) {
        this.draws = draws;
        this.people = people;
        this.tick = tick;
    }

    static Map<Person, JsonNode> selectPeople(List<JsonNode> seeds, Draws draws, List<Person> people, int tick) {
        var selection = new NaiveSeeds(draws, people, tick);
        List<JsonNode> due = seeds.stream()
                .filter(seed -> !seed.has("every")
                        && !seed.has("among")
                        && seed.path("tick").asInt() == tick)
                .toList();
        var taken = new HashSet<Person>();
        due.stream().filter(seed -> seed.has("ids")).forEach(seed -> taken.addAll(selection.applyIds(seed)));
        due.stream()
                .filter(seed -> seed.has("count"))
                .collect(Collectors.groupingBy(
                        seed -> formatFilter(seed.path("where")), LinkedHashMap::new, Collectors.toList()))
                .forEach((filter, group) -> group.forEach(seed -> selection.applyCount(seed, filter, taken)));
        selection.applyFractions(
                due.stream().filter(seed -> seed.has("fraction")).toList(), "seeds." + tick);
        for (int index = 0; index < seeds.size(); index++) {
            JsonNode seed = seeds.get(index);
            int elapsedTicks = tick - seed.path("tick").asInt();
            if (seed.has("every")
                    && elapsedTicks >= 0
                    && elapsedTicks % seed.get("every").asInt() == 0
                    && tick <= seed.path("end").asInt(tick)) {
                if (seed.has("among")) {
                    NaiveSelection.createForTick(
                                    draws,
                                    formatStreamName(seeds, index),
                                    seed.get("count").asInt(),
                                    1,
                                    tick)
                            .selectByPriority(
                                    people.stream()
                                            .filter(person -> Keys.allowsName(seed.get("among"), person.state))
                                            .toList(),
                                    List.of(seed.path("where")))
                            .forEach(person -> selection.applySeed(seed, person));
                } else if (seed.has("ids")) {
                    selection.applyIds(seed);
                } else {
                    selection.applyFractions(List.of(seed), formatStreamName(seeds, index));
                }
            }
        }
        return selection.seedsByPerson;
    }

    /** The rows of {@code seeds_file} must be in the order of their states and variants. */
    static Map<Person, JsonNode> selectByTable(JsonNode model, Draws draws, List<Person> people, int tick) {
        var seedsByPerson = new HashMap<Person, JsonNode>();
        for (Map<String, String> row : NaiveTable.parseRows(model.get("seeds"))) {
            ObjectNode seed = JsonNodeFactory.instance.objectNode().put("state", row.get("state"));
            if (!row.getOrDefault("variant", "").isEmpty()) {
                seed.put("variant", row.get("variant"));
            }
            List<Person> candidates = people.stream()
                    .filter(person -> NaiveTable.getInteger(row, "tick") == tick
                            && !NaiveTable.selectRows(List.of(row), person).isEmpty()
                            && !seedsByPerson.containsKey(person)
                            && (tick == 0 || isSusceptible(model, person)))
                    .toList();
            NaiveSelection.createForStratum(draws, "seeds_file", 0, tick)
                    .sortByRank(candidates)
                    .limit(NaiveTable.getInteger(row, "count"))
                    .forEach(person -> seedsByPerson.put(person, seed));
        }
        return seedsByPerson;
    }

    private static boolean isSusceptible(JsonNode model, Person person) {
        return Keys.listElements(model.get("transmissions")).stream()
                .anyMatch(transmission -> Keys.allowsName(transmission.get("from"), person.state));
    }

    private static String formatStreamName(List<JsonNode> seeds, int index) {
        int tick = seeds.get(index).path("tick").asInt();
        String name = formatBaseName(seeds, index);
        boolean isUsed = IntStream.range(0, seeds.size())
                .anyMatch(other -> seeds.get(other).path("tick").asInt() < tick
                        && seeds.get(other).has("every")
                        && !seeds.get(other).has("ids")
                        && formatBaseName(seeds, other).equals(name));
        return isUsed ? name + "_from_" + tick : name;
    }

    private static String formatBaseName(List<JsonNode> seeds, int index) {
        JsonNode seed = seeds.get(index);
        return (seed.has("among") ? "among_seeds." : "periodic_seeds.")
                + seeds.stream()
                        .limit(index)
                        .filter(other ->
                                other.path("tick").asInt() <= seed.path("tick").asInt())
                        .count();
    }

    private List<Person> applyIds(JsonNode seed) {
        List<Person> listed = people.stream()
                .filter(person -> Keys.allowsName(seed.get("ids"), Long.toString(person.id)))
                .toList();
        listed.forEach(person -> applySeed(seed, person));
        return listed;
    }

    private void applyCount(JsonNode seed, String filter, Set<Person> taken) {
        List<Person> sample = draws.selectSample(
                "stream:seeds." + tick + ".order" + filter,
                people.stream().filter(person -> !taken.contains(person) && person.matchesFilter(seed.path("where"))),
                seed.get("count").asInt(),
                tick);
        assertEquals(seed.get("count").asInt(), sample.size());
        taken.addAll(sample);
        sample.forEach(person -> applySeed(seed, person));
    }

    /** Supports fractions that sum to at most 1, and larger sums whose intervals collide. */
    private void applyFractions(List<JsonNode> seeds, String purpose) {
        boolean isPerPerson = seeds.stream()
                        .mapToDouble(seed -> seed.get("fraction").asDouble())
                        .sum()
                > 1;
        for (Person person : people) {
            double position = draws.drawUniform(purpose, person, tick) * (1 - fractionSums.getOrDefault(person, 0.0));
            for (JsonNode seed : seeds) {
                double length = isPerPerson && !isEligible(seed, person)
                        ? 0
                        : seed.get("fraction").asDouble();
                if (position >= 0 && position < length) {
                    applySeed(seed, person);
                }
                position -= length;
                fractionSums.merge(person, isEligible(seed, person) ? length : 0, Double::sum);
            }
        }
    }

    private void applySeed(JsonNode seed, Person person) {
        if (isEligible(seed, person)) {
            seedsByPerson.putIfAbsent(person, seed);
        }
    }

    private static boolean isEligible(JsonNode seed, Person person) {
        return !person.isDead()
                && person.matchesFilter(seed.path("where"))
                && Keys.allowsName(seed.path("from"), person.state);
    }

    private static String formatFilter(JsonNode node) {
        return node.isValueNode()
                ? node.asText()
                : node.properties().stream()
                        .map(entry -> entry.getKey() + "=" + formatFilter(entry.getValue()))
                        .toList()
                        .toString();
    }
}
