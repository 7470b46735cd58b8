package io.tickgraph.engine.models.naive;

import java.util.ArrayList;
import java.util.List;

/** Detection, isolation and tracing. */
final class NaiveCaseResponse {
    private record Notice(Person recipient, NaiveIntervention rule) {}

    private final Draws draws;
    private final List<NaiveIntervention> interventions;
    private final List<Contact> contacts;
    private final NaiveTransmission transmission;
    private final List<Notice> notices = new ArrayList<>();

    NaiveCaseResponse(
            Draws draws,
            List<NaiveIntervention> interventions,
            List<Contact> contacts,
            NaiveTransmission transmission) {
        this.draws = draws;
        this.interventions = interventions;
        this.contacts = contacts;
        this.transmission = transmission;
    }

    void handleEntries(List<Person> changedPeople, int tick) {
        notices.forEach(notice -> isolatePerson(notice.recipient, notice.rule, tick));
        notices.clear();
        for (Person person : changedPeople) {
            for (NaiveIntervention rule : interventions) {
                if (Keys.allowsName(rule.keys.path("states"), person.state)
                        && draws.drawUniform("detection", person, tick)
                                < rule.keys.path("probability").asDouble(1)) {
                    handleDetection(person, rule, tick);
                }
            }
        }
    }

    private void handleDetection(Person person, NaiveIntervention rule, int tick) {
        if (rule.isActiveAs("isolation")) {
            isolatePerson(person, rule, tick);
        } else if (rule.isActiveAs("tracing")) {
            contacts.stream()
                    .filter(contact -> contact.sender().id == person.id && contact.recipient().id != person.id)
                    .filter(contact -> Keys.allowsName(rule.keys.path("layers"), contact.layer())
                            && transmission.computeStrength(contact) > 0)
                    .filter(contact -> draws.drawForEdge(rule.name + ".contact", contact, tick)
                            < rule.keys.path("contact_probability").asDouble(1))
                    .forEach(contact -> notices.add(new Notice(contact.recipient(), rule)));
        }
    }

    private static void isolatePerson(Person person, NaiveIntervention rule, int tick) {
        if (rule.includesPerson(person)) {
            person.isolatedUntil = Math.max(
                    person.isolatedUntil, tick + rule.keys.get("duration").asInt());
        }
    }
}
