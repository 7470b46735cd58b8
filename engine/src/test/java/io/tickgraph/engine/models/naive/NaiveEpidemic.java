package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An implementation of docs/epidemic-model.md that shares no code with the model or an engine. It reads the scenario's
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
    private final List<Map<String, Long>> history = new ArrayList<>();

    /** {@code contacts} ascend by sender. */
    public NaiveEpidemic(JsonNode scenario, List<Person> people, List<Contact> contacts) {
        this.people = people;
        this.contacts = contacts;
        model = scenario.get("model");
        draws = new Draws(scenario.get("seed").asLong());
        for (int index = 0; index < model.path("interventions").size(); index++) {
            interventions.add(new NaiveIntervention(model, index, draws, people));
        }
        progression = new NaiveProgression(model, draws);
        transmission = new NaiveTransmission(model, draws, interventions);
        caseResponse = new NaiveCaseResponse(draws, interventions, contacts, transmission);
        people.forEach(person ->
                progression.enterState(person, model.get("states").get(0).asText(), 0));
    }

    public TickOutput executeTick() {
        int tick = history.size();
        interventions.forEach(intervention -> intervention.beginTick(history));
        Map<Person, JsonNode> seeds =
                NaiveSeeds.selectPeople(Keys.listElements(model.path("seeds")), draws, people, tick);
        var rows = new TreeSet<String>();
        var events = new HashMap<Person, List<String>>();
        for (Person person : people) {
            Optional<NaiveTransmission.Infection> infection = transmission.drawInfection(person, tick);
            String state = null;
            long infectorId = -1;
            if (seeds.containsKey(person)) {
                state = seeds.get(person).get("state").asText();
            } else if (infection.isPresent()) {
                state = infection.get().state();
                infectorId = infection.get().infectorId();
            } else if (person.exitTick == tick) {
                state = person.nextState;
            }
            state = vaccinatePerson(person, state, tick);
            if (state != null) {
                progression.enterState(person, state, tick);
                events.put(person, List.of("new_" + state));
                if (model.at("/outputs/transitions").asBoolean()) {
                    rows.add("transitions" + List.of(person.id, state, infectorId));
                }
            }
        }
        caseResponse.handleEntries(List.copyOf(events.keySet()), tick);
        transmission.sendSignals(contacts, tick);
        history.add(new NaiveOutputs(model.path("outputs"), people).countPeople(events));
        return new TickOutput(history.getLast(), rows);
    }

    /** Returns the state that {@code person} enters, if any. */
    private @Nullable String vaccinatePerson(Person person, @Nullable String enteredState, int tick) {
        String state = enteredState;
        for (NaiveIntervention campaign : interventions) {
            JsonNode keys = campaign.keys;
            boolean hasEffect = keys.has("to")
                    ? state == null
                    : person.efficacy < keys.path("efficacy").asDouble();
            if (campaign.isActiveAs("vaccination")
                    && hasEffect
                    && Keys.allowsName(keys.path("from"), state == null ? person.state : state)
                    && campaign.takeDose(person, tick)) {
                state = keys.has("to") ? keys.get("to").asText() : state;
                person.efficacy = keys.path("efficacy").asDouble(person.efficacy);
            }
        }
        return state;
    }
}
