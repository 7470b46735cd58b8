package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;

/** Draws the timed transition of a person who enters a state. */
record NaiveProgression(JsonNode model, Draws draws) {
    void enterState(Person person, String state, int tick) {
        person.state = state;
        person.exitTick = -1;
        int stateIndex = Keys.listElements(model.get("states")).stream()
                .map(JsonNode::asText)
                .toList()
                .indexOf(state);
        person.episode += stateIndex <= person.stateIndex ? 1 : 0;
        person.stateIndex = stateIndex;
        person.entryTick = tick;
        double quantile = drawUniform("branch", person, tick);
        var variants = new NaiveVariants(model);
        double severity = variants.getProperty(person.variant, "severity")
                * (1 - variants.computeProtection(person, "severe_protection", person.variant, tick));
        JsonNode selected = null;
        for (JsonNode transition : model.path("transitions")) {
            if (transition.get("from").asText().equals(state) && quantile >= 0) {
                quantile -= person.selectValue(transition.path("probability")).asDouble()
                        * (transition.has("severe") ? severity : 1);
                selected = quantile < 0 || !transition.has("probability") ? transition : selected;
            }
        }
        if (selected != null) {
            person.nextState = selected.get("to").asText();
            person.exitTick =
                    tick + computeDwell(person.selectValue(selected.get("dwell")), drawUniform("dwell", person, tick));
        }
    }

    private double drawUniform(String purpose, Person person, int tick) {
        return NaiveTransmission.usesEvents(model)
                ? Draws.toUniform(draws.drawForEpisode(purpose, person, person.stateIndex + 1L, tick))
                : draws.drawUniform(purpose, person, tick);
    }

    static int computeDwell(JsonNode dwell, double quantile) {
        return switch (dwell.get("distribution").asText()) {
            case "fixed" -> dwell.get("ticks").asInt();
            case "uniform" ->
                dwell.get("min").asInt()
                        + (int) (quantile
                                * (dwell.get("max").asInt() - dwell.get("min").asInt() + 1));
            case "geometric" ->
                1
                        + (int) (Math.log(1 - quantile)
                                / Math.log(1 - 1 / dwell.get("mean").asDouble()));
            default -> throw new IllegalArgumentException("unsupported dwell=" + dwell);
        };
    }
}
