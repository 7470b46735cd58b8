package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Computes the hazards at the end of one tick, and the infections that they cause in the next. */
final class NaiveTransmission {
    record Infection(long infectorId, String state) {}

    private record Outcome(String state, double hazard) {}

    private record Signal(long senderId, List<Outcome> outcomes) {
        double sumHazards() {
            return outcomes.stream().mapToDouble(Outcome::hazard).sum();
        }
    }

    private final JsonNode model;
    private final Draws draws;
    private final List<NaiveIntervention> interventions;
    private final Map<Person, List<Signal>> signalsByRecipient = new HashMap<>();

    NaiveTransmission(JsonNode model, Draws draws, List<NaiveIntervention> interventions) {
        this.model = model;
        this.draws = draws;
        this.interventions = interventions;
    }

    /** Returns the product of weight, layer factor and closures. */
    double computeStrength(Contact contact) {
        double strength = (model.path("weight_attribute").asBoolean(true) ? contact.weight() : 1)
                * model.path("weight_scale").asDouble(1);
        for (JsonNode entry : model.path("layer_factors")) {
            strength *= getFactor(entry, contact);
        }
        for (NaiveIntervention closure : interventions) {
            if (Stream.of(contact.sender(), contact.recipient())
                    .anyMatch(person -> closure.isActiveAs("closure", person) && closure.includesPerson(person))) {
                strength *= getFactor(closure.keys, contact);
            }
        }
        return strength;
    }

    boolean isSusceptible(Person person) {
        return Keys.listElements(model.path("transmissions")).stream()
                .anyMatch(entry -> Keys.allowsName(entry.get("from"), person.state));
    }

    /** {@code contacts} ascend by sender. */
    void sendSignals(List<Contact> contacts, int tick) {
        signalsByRecipient.clear();
        for (Contact contact : contacts) {
            Person recipient = contact.recipient();
            var outcomes = new ArrayList<Outcome>();
            for (JsonNode target : model.get("states")) {
                for (JsonNode entry : model.path("transmissions")) {
                    if (entry.get("to").equals(target)
                            && Keys.allowsName(entry.get("contact"), contact.sender().state)
                            && Keys.allowsName(entry.get("from"), recipient.state)
                            && Keys.allowsName(entry.path("layers"), contact.layer())) {
                        outcomes.add(new Outcome(
                                target.asText(),
                                -Math.log(1 - entry.get("probability").asDouble()) * computeMultiplier(contact, tick)));
                    }
                }
            }
            signalsByRecipient
                    .computeIfAbsent(recipient, _ -> new ArrayList<>())
                    .add(new Signal(contact.sender().id, outcomes));
        }
    }

    Optional<Infection> drawInfection(Person person, int tick) {
        List<Signal> signals = signalsByRecipient.getOrDefault(person, List.of());
        if (draws.drawUniform("infection", person, tick)
                >= 1
                        - Math.exp(-signals.stream()
                                .mapToDouble(Signal::sumHazards)
                                .sum())) {
            return Optional.empty();
        }
        Signal signal = Draws.selectByWeight(signals, Signal::sumHazards, draws.drawUniform("infector", person, tick));
        Outcome outcome =
                Draws.selectByWeight(signal.outcomes, Outcome::hazard, draws.drawUniform("outcome", person, tick));
        return Optional.of(new Infection(signal.senderId, outcome.state));
    }

    private double computeMultiplier(Contact contact, int tick) {
        Person recipient = contact.recipient();
        boolean isIsolated = tick < Math.max(contact.sender().isolatedUntil, recipient.isolatedUntil);
        return computeStrength(contact)
                * (isIsolated ? getFactor(model.path("isolation"), contact) : 1)
                * recipient.selectValue(model.path("susceptibility")).asDouble(1)
                * (1 - recipient.efficacy);
    }

    private static double getFactor(JsonNode table, Contact contact) {
        return Keys.allowsName(table.path("layers"), contact.layer())
                ? table.path("factor").asDouble()
                : 1;
    }
}
