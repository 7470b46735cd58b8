package io.tickgraph.models.epidemic;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Vertex;

/** Evaluates a person's random trials of later ticks, which is far cheaper than an update in each of them. */
final class DrawLookahead {
    /** Bounds the draws that every update of a person repeats. */
    private static final int MAX_LOOKAHEAD_TICKS = 16;

    private DrawLookahead() {}

    /** Returns a lower bound on the first future tick from {@code firstTick} whose draw is below {@code probability}. */
    static int findSuccessTick(Vertex person, RandomStream stream, double probability, int firstTick) {
        int tick = Math.max(PersonFields.addTicks(person.getTick(), 1), firstTick);
        int endTick = PersonFields.addTicks(person.getTick(), MAX_LOOKAHEAD_TICKS);
        while (tick < endTick && RandomStream.toUnitInterval(stream.draw(person.getId(), tick, 0)) >= probability) {
            tick++;
        }
        return tick;
    }
}
