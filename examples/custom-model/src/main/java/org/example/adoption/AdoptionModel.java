package org.example.adoption;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;

/** A person adopts a behaviour a random number of ticks after enough neighbours have adopted it. */
public final class AdoptionModel implements Model {
    @Override
    public String getName() {
        return "adoption";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        Parameter parameters = builder.getParameters();
        return new Program(
                parameters.get("initial_fraction").asDoubleIn(0, 1),
                parameters.get("required_neighbors").asIntIn(1, 1000),
                parameters.get("max_delay").asIntIn(1, 1000, 1),
                builder.addField("adopted", FieldType.UINT8),
                builder.addField("adopting_neighbors", FieldType.INT32),
                builder.addTimer("adoption_tick"),
                builder.addSignalType("adoption", 0).deliverToWakingOnly().buildCombined(),
                builder.addRandomStream("initial"),
                builder.addRandomStream("delay"),
                builder.addGauge("adopters"));
    }

    private record Program(
            double initialFraction,
            int requiredNeighborCount,
            int maxDelayTicks,
            Field adopted,
            Field adoptingNeighbors,
            Timer adoptionTick,
            SignalType adoption,
            RandomStream initialStream,
            RandomStream delayStream,
            Counter adopters)
            implements VertexProgram {
        @Override
        public void initialize(Vertex person) {
            if (person.drawDouble(initialStream) < initialFraction) {
                person.setWakeOnSignal(adoption, false);
                adoptBehavior(person);
            }
        }

        @Override
        public void update(Vertex person) {
            if (person.getTimer(adoptionTick) == person.getTick()) {
                adoptBehavior(person);
                return;
            }
            int neighborCount = person.getInt(adoptingNeighbors) + person.getSignalCount(adoption);
            person.setLong(adoptingNeighbors, neighborCount);
            if (neighborCount >= requiredNeighborCount) {
                int delayTicks = 1 + (int) (person.drawDouble(delayStream) * maxDelayTicks);
                person.setTimer(adoptionTick, person.getTick() + delayTicks);
                person.setWakeOnSignal(adoption, false);
            }
        }

        private void adoptBehavior(Vertex person) {
            person.setLong(adopted, 1);
            person.addToCounter(adopters, 1);
            person.broadcast(adoption);
        }
    }
}
