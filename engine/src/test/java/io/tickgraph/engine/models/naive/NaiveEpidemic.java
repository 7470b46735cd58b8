package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An implementation of docs/epidemic-*.md that shares no code with the model or an engine. It reads the scenario's
 * JSON, and visits every person and edge in every tick.
 */
public final class NaiveEpidemic {
    private final JsonNode model;
    private final Draws draws;
    private final List<Person> people;
    private final List<Contact> contacts;
    private final List<NaiveIntervention> interventions = new ArrayList<>();
    private final NaiveProgression progression;
    private final NaiveTransmission transmission;
    private final NaiveCaseResponse caseResponse;
    private final NaiveDemography demography;
    private int nextTick;

    /** {@code contacts} ascend by sender. */
    public NaiveEpidemic(JsonNode scenario, IntToLongFunction seedByTick, List<Person> people, List<Contact> contacts) {
        this.people = people;
        this.contacts = contacts;
        model = scenario.get("model");
        draws = new Draws(seedByTick);
        for (int index = 0; index < model.path("interventions").size(); index++) {
            interventions.add(new NaiveIntervention(model, index, draws, people));
        }
        progression = new NaiveProgression(model, draws);
        transmission = new NaiveTransmission(model, draws, interventions);
        caseResponse = new NaiveCaseResponse(draws, interventions, contacts, transmission);
        demography = new NaiveDemography(model, draws, interventions);
        people.forEach(demography::initializePerson);
        people.forEach(person ->
                progression.enterState(person, model.get("states").get(0).asText(), 0));
    }

    public TickOutput executeTick() {
        int tick = nextTick++;

        Map<Person, JsonNode> seeds = model.path("seeds").isTextual()
                ? NaiveSeeds.selectByTable(model, draws, people, tick)
                : NaiveSeeds.selectPeople(Keys.listElements(model.path("seeds")), draws, people, tick);
        var rows = new TreeSet<String>();
        int weekday = new NaiveSchedules(model).getWeekday(tick);
        interventions.forEach(intervention -> intervention.beginTick(tick, weekday, rows));
        people.forEach(person -> person.events.clear());
        var deliveredNotices = caseResponse.takeNotices();
        for (Person person : people) {
            Optional<NaiveTransmission.Infection> infection = transmission.drawInfection(person, tick);
            String state = null;
            long infectorId = -1;
            String variant = "";
            if (seeds.containsKey(person)) {
                state = seeds.get(person).get("state").asText();
                variant = seeds.get(person)
                        .path("variant")
                        .asText(
                                NaiveVariants.isInfected(state) || state.equals("R")
                                        ? model.at("/variants/0/name").asText()
                                        : "");
            } else if (infection.isPresent()) {
                state = infection.get().state();
                variant = infection.get().variant();
                infectorId = infection.get().infectorId();
            } else if (person.exitTick == tick) {
                state = person.nextState;
            }
            state = vaccinatePerson(person, demography.isDeathDue(person, tick) ? "D" : state, tick);
            if (!"D".equals(state)) {
                caseResponse.deliverNotices(deliveredNotices, person, tick);
            }
            Optional<String> lifeEvent = demography.advanceLife(person, tick);
            if (lifeEvent.isPresent()) {
                state = lifeEvent.get();
                infectorId = -1;
                variant = "";
            }
            if (state != null) {
                new NaiveVariants(model).enterState(person, state, variant, tick);
                progression.enterState(person, state, tick);
                person.events.add("new_" + state);
                rows.add("transitions" + List.of(person.id, state, infectorId));
            }
        }
        caseResponse.respondToCases(people, tick);
        people.stream()
                .filter(person -> person.events.contains("new_D"))
                .forEach(person -> demography.handleDeath(person, tick));
        transmission.sendSignals(contacts, tick);
        return new TickOutput(new NaiveOutputs(model.path("outputs"), people).countPeople(), rows);
    }

    /** Returns the state that {@code person} enters, if any. */
    private @Nullable String vaccinatePerson(Person person, @Nullable String enteredState, int tick) {
        String state = enteredState;
        for (NaiveIntervention campaign : interventions) {
            JsonNode keys = campaign.keys;
            if (campaign.isActiveAs("vaccination", person) && campaign.takeDose(person, state, tick)) {
                campaign.reachedPeople.add(person);
                person.events.add("doses");
                person.immunityTicks.put(keys.path("vaccine").asText(), tick);
                state = keys.has("to") && state == null ? keys.get("to").asText() : state;
                person.efficacy =
                        Math.max(person.efficacy, keys.path("efficacy").asDouble());
            }
        }
        return state;
    }
}
