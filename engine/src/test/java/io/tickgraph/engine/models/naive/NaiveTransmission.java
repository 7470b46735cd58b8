package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Computes the hazards at the end of one tick, and the infections that they cause in the next. */
final class NaiveTransmission {
    record Infection(long infectorId, String state, String variant) {}

    private record Outcome(String state, double hazard) {}

    private record Signal(long senderId, String variant, List<Outcome> outcomes, double threshold) {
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

    static boolean usesEvents(JsonNode model) {
        return model.path("transmission_method").asText().equals("event");
    }

    /** Returns the product of weight, layer factor, schedules and closures. */
    double computeStrength(Contact contact, int tick, boolean includesWeek) {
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
        return strength * new NaiveSchedules(model).computeFactor(contact, tick, includesWeek);
    }

    boolean isSusceptible(Person person) {
        return new NaiveVariants(model).isSusceptible(person.state);
    }

    /** {@code contacts} ascend by sender. */
    void sendSignals(List<Contact> contacts, int tick) {
        signalsByRecipient.clear();
        var edgeCounts = new HashMap<Person, Integer>();
        for (Contact contact : contacts.stream()
                .sorted(Comparator.comparingLong(other -> other.recipient().id))
                .toList()) {
            Person sender = contact.sender();
            Person recipient = contact.recipient();
            int edgeIndex = edgeCounts.merge(sender, 1, Integer::sum) - 1;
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
            double threshold = usesEvents(model) && !outcomes.isEmpty()
                    ? new NaiveThresholds(draws).computeThreshold(sender, sender.stateIndex, edgeIndex, tick)
                    : Double.POSITIVE_INFINITY;
            signalsByRecipient
                    .computeIfAbsent(recipient, _ -> new ArrayList<>())
                    .add(new Signal(sender.id, sender.variant, outcomes, threshold));
        }
    }

    Optional<Infection> drawInfection(Person person, int tick) {
        List<Signal> signals = signalsByRecipient.getOrDefault(person, List.of());
        return (usesEvents(model) ? findSuccessfulAttempt(signals) : drawSignal(signals, person, tick))
                .map(signal -> new Infection(
                        signal.senderId,
                        Draws.selectByWeight(
                                        signal.outcomes, Outcome::hazard, draws.drawUniform("outcome", person, tick))
                                .state,
                        signal.variant));
    }

    private static Optional<Signal> findSuccessfulAttempt(List<Signal> signals) {
        return signals.stream()
                .filter(signal -> signal.threshold < signal.sumHazards())
                .min(Comparator.comparingDouble(signal -> signal.threshold / signal.sumHazards()));
    }

    private Optional<Signal> drawSignal(List<Signal> signals, Person person, int tick) {
        double hazard = signals.stream().mapToDouble(Signal::sumHazards).sum();
        return draws.drawUniform("infection", person, tick) >= 1 - Math.exp(-hazard)
                ? Optional.empty()
                : Optional.of(
                        Draws.selectByWeight(signals, Signal::sumHazards, draws.drawUniform("infector", person, tick)));
    }

    private double computeMultiplier(Contact contact, int tick) {
        Person recipient = contact.recipient();
        boolean isIsolated = tick < Math.max(contact.sender().isolatedUntil, recipient.isolatedUntil);
        var variants = new NaiveVariants(model);
        String variant = contact.sender().variant;
        double infectivity = computePersonFactor(contact.sender(), model.path("infectivity"), "infectivity")
                * variants.getProperty(variant, "transmissibility");
        double unit = Math.scalb(1.0, Math.getExponent(infectivity) - 10);
        return computeStrength(contact, tick, true)
                * (Math.floor(infectivity / unit + 0.5) * unit)
                * (1 - variants.computeProtection(recipient, "protection", variant, tick + 1))
                * (isIsolated ? getFactor(model.path("isolation"), contact) : 1)
                * computePersonFactor(recipient, model.path("susceptibility"), "susceptibility")
                * (1 - recipient.efficacy);
    }

    /** The only supported distribution is the exponential one. */
    private double computePersonFactor(Person person, JsonNode factor, String purpose) {
        if (factor.isArray()) {
            return IntStream.range(0, factor.size())
                    .mapToDouble(index -> computePersonFactor(person, factor.get(index), purpose + "." + index))
                    .reduce(1, (left, right) -> left * right);
        }
        if (factor.has("distribution")) {
            return -factor.get("mean").asDouble()
                    * Math.log(1
                            - (Math.floor(draws.fixSeedAt(0).drawUniform(purpose, person, Math.max(0, person.birthTick))
                                                    * 4096)
                                            + 0.5)
                                    / 4096);
        }
        return factor.has("attribute")
                ? person.getNumber(factor.get("attribute").asText())
                : person.selectValue(factor).asDouble(1);
    }

    private static double getFactor(JsonNode table, Contact contact) {
        return Keys.allowsName(table.path("layers"), contact.layer())
                ? table.path("factor").asDouble()
                : 1;
    }
}
