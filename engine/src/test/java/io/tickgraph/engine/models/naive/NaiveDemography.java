package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;

/** Birthdays, deaths and births, with the dead state D. */
record NaiveDemography(JsonNode model, Draws draws, List<NaiveIntervention> interventions) {
    void initializePerson(Person person) {
        if (model.has("demography")) {
            double age = person.getNumber("age");
            person.birthTick = -countTicks(age)
                    - (int) (draws.drawUniform("demography", person, 0, 1) * (countTicks(age + 1) - countTicks(age)));
            drawDeath(person, 0);
        }
    }

    /** Returns the state after a birth or a death. */
    Optional<String> advanceLife(Person person, int tick) {
        if (!model.has("demography") || (person.isDead() && tick != person.birthTick)) {
            return Optional.empty();
        }
        if (isDeathDue(person, tick)) {
            return Optional.of("D");
        }
        int age = (int) ((tick - person.birthTick) / getTicksPerYear());
        if (age != person.getNumber("age") || person.isDead()) {
            person.attributes.put("age", age);
            drawDeath(person, tick);
        }
        return person.isDead() ? Optional.of(model.at("/demography/birth_state").asText("S")) : Optional.empty();
    }

    boolean isDeathDue(Person person, int tick) {
        return model.has("demography")
                && !person.isDead()
                && tick == person.deathTick
                && tick - person.birthTick < countTicks(person.getNumber("age") + 1);
    }

    void handleDeath(Person person, int tick) {
        JsonNode delay = model.at("/demography/birth_delay");
        int delayTicks = delay.isMissingNode()
                ? 1
                : NaiveProgression.computeDwell(delay, draws.drawUniform("demography", person, tick));
        person.birthTick = model.at("/demography/births").asBoolean(true) ? tick + delayTicks : -1;
        person.isolatedUntil = 0;
        person.efficacy = 0;
        person.resultTick = -1;
        person.isDiagnosed = false;
        person.variant = "";
        person.immunityTicks.clear();
        interventions.forEach(intervention -> intervention.reachedPeople.remove(person));
    }

    private void drawDeath(Person person, int tick) {
        double hazardPerTick = -Math.log(1
                        - person.selectValue(model.at("/demography/mortality")).asDouble())
                / (getTicksPerYear() - 1);
        person.deathTick =
                tick + 1 + (int) (-Math.log(1 - draws.drawUniform("demography", person, tick)) / hazardPerTick);
    }

    private int countTicks(double yearCount) {
        return (int) Math.ceil(yearCount * getTicksPerYear());
    }

    private double getTicksPerYear() {
        return 365.25 * new NaiveSchedules(model).getTicksPerDay();
    }
}
