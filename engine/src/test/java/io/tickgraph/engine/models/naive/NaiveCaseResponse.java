package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** Testing, detection, isolation and tracing. */
final class NaiveCaseResponse {
    record Notice(Person recipient, NaiveIntervention rule) {}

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

    List<Notice> takeNotices() {
        List<Notice> taken = List.copyOf(notices);
        notices.clear();
        return taken;
    }

    void deliverNotices(List<Notice> sentNotices, Person person, int tick) {
        for (Notice notice : sentNotices) {
            if (notice.recipient.id == person.id && !person.isDead() && notice.rule.includesPerson(notice.recipient)) {
                addEventOnce(notice.recipient, "traced");
                isolatePerson(notice.recipient, notice.rule, tick);
            }
        }
    }

    void respondToCases(List<Person> people, int tick) {
        for (Person person : people) {
            testPerson(person, tick);
            interventions.stream()
                    .filter(rule -> rule.keys.has("duration") && !person.isDead())
                    .forEach(rule -> applyRule(person, rule, tick));
        }
    }

    private void testPerson(Person person, int tick) {
        for (NaiveIntervention testing : interventions) {
            if (testing.isActiveAs("testing", person) && testing.hasSelected(person)) {
                person.events.add("tests");
                JsonNode keys = testing.keys;
                boolean isInfected = keys.has("states")
                        ? Keys.allowsName(keys.get("states"), person.state)
                        : NaiveVariants.isInfected(person.state);
                double probability = isInfected
                        ? keys.path("sensitivity").asDouble(1)
                        : 1 - keys.path("specificity").asDouble(1);
                if (!person.isDiagnosed && draws.drawUniform(testing.name + ".result", person, tick) < probability) {
                    person.isDiagnosed = true;
                    person.resultTick = tick + keys.path("delay").asInt();
                }
            }
        }
        person.isDiagnosed &= !transmission.isSusceptible(person);
        if (person.resultTick == tick && !person.isDead()) {
            person.events.add("detected");
        }
    }

    private void applyRule(Person person, NaiveIntervention rule, int tick) {
        boolean isCase = rule.keys.has("source")
                ? person.resultTick == tick
                : person.events.contains("new_" + person.state)
                        && Keys.allowsName(rule.keys.get("states"), person.state);
        boolean isTracing = rule.isActiveAs("tracing", person);
        boolean isDetected = isCase
                && (isTracing || rule.isActiveAs("isolation", person))
                && draws.drawUniform("detection", person, tick)
                        < rule.keys.path("probability").asDouble(1);
        rule.reachedPeople.remove(person);
        if (isDetected && (isTracing || person.matchesFilter(rule.keys.path("where")))) {
            addEventOnce(person, "detected");
            if (isTracing || rule.includesPerson(person)) {
                rule.reachedPeople.add(person);
            }
        }
        if (rule.keys.has("cases_per_day") ? rule.hasSelected(person) : rule.reachedPeople.contains(person)) {
            handleCase(person, rule, tick);
        }
    }

    private static void addEventOnce(Person person, String counter) {
        person.events.remove(counter);
        person.events.add(counter);
    }

    private void handleCase(Person person, NaiveIntervention rule, int tick) {
        if (rule.isActiveAs("isolation", person)) {
            isolatePerson(person, rule, tick);
        } else if (rule.isActiveAs("tracing", person)) {
            contacts.stream()
                    .filter(contact -> contact.sender().id == person.id && contact.recipient().id != person.id)
                    .filter(contact -> Keys.allowsName(rule.keys.path("layers"), contact.layer())
                            && transmission.computeStrength(contact, tick, false) > 0)
                    .filter(contact -> draws.drawForEdge(rule.name + ".contact", contact, tick)
                            < rule.keys.path("contact_probability").asDouble(1))
                    .forEach(contact -> notices.add(new Notice(contact.recipient(), rule)));
        }
    }

    private static void isolatePerson(Person person, NaiveIntervention rule, int tick) {
        if (person.isolatedUntil <= tick) {
            person.events.add("isolated");
        }
        person.isolatedUntil =
                Math.max(person.isolatedUntil, tick + rule.keys.get("duration").asInt());
    }
}
