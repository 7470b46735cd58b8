package io.tickgraph.benchmarks;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;

/**
 * A dose model for a jar, in which nothing can be kept between ticks: every edge of an infectious person draws whether
 * a contact occurs, three words are summed, and every recipient is updated.
 */
public final class EdgeDrawModel implements Model {
    private static final int SUSCEPTIBLE = 0;
    private static final int INFECTIOUS = 1;
    private static final int RECOVERED = 2;
    private static final double CONTACT_PROBABILITY = 0.5;
    private static final double HAZARD_PER_DOSE = 0.0003;

    @Override
    public String getName() {
        return "edge-draw";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        Combiner sum = Combiner.of(Reduction.SUM);
        return new Program(
                builder.addField("state", FieldType.UINT8),
                builder.addField("contact_minutes", FieldType.INT64),
                builder.addTimer("exit"),
                builder.addSignalType("contact", 1)
                        .withEdgeFunction(new Contact(builder.addRandomStream("contact")))
                        .buildCombined(sum, sum, sum),
                builder.addRandomStream("infection"),
                builder.addRandomStream("dwell"));
    }

    /** Delivers a dose, a duration, and 1 for a close contact. */
    private record Contact(RandomStream stream) implements EdgeFunction {
        @Override
        public boolean apply(EdgeSignal signal) {
            long bits = signal.drawLong(stream);
            if (RandomStream.toUnitInterval(bits) >= CONTACT_PROBABILITY) {
                return false;
            }
            signal.setWord(0, signal.getPayload(0));
            signal.setWord(1, bits & 63);
            signal.setWord(2, (bits >>> 6) & 1);
            return true;
        }
    }

    private record Program(
            Field state,
            Field contactMinutes,
            Timer exit,
            SignalType contact,
            RandomStream infectionStream,
            RandomStream dwellStream)
            implements VertexProgram {
        @Override
        public void initialize(Vertex person) {
            if (person.drawDouble(infectionStream) < 0.01) {
                infectPerson(person);
            }
        }

        @Override
        public void update(Vertex person) {
            person.setLong(contactMinutes, person.getLong(contactMinutes) + person.getCombined(contact, 1));
            long current = person.getLong(state);
            if (current == SUSCEPTIBLE) {
                long dose = person.getCombined(contact, 0) + 50 * person.getCombined(contact, 2);
                if (person.drawDouble(infectionStream) < (double) dose * HAZARD_PER_DOSE) {
                    infectPerson(person);
                }
            } else if (person.getTimer(exit) == person.getTick()) {
                person.setLong(state, current == INFECTIOUS ? RECOVERED : SUSCEPTIBLE);
                if (current == INFECTIOUS) {
                    person.stopBroadcast(contact);
                    scheduleExit(person, 120);
                }
            }
        }

        private void infectPerson(Vertex person) {
            person.setLong(state, INFECTIOUS);
            person.startBroadcast(contact, 50 + (person.drawLong(dwellStream) & 127));
            scheduleExit(person, 11);
        }

        private void scheduleExit(Vertex person, int maxDwellTicks) {
            person.setTimer(exit, person.getTick() + 1 + (int) (person.drawDouble(dwellStream) * maxDwellTicks));
        }
    }
}
