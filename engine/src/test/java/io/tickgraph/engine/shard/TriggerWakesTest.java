package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.Counter;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Timer;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The updates that {@code deferTriggerWakes} skips. */
final class TriggerWakesTest {
    private static final int VERTEX_COUNT = 77;

    @TempDir
    Path directory;

    /** Returns overlapping vaccinations, one of which makes people eligible for another. */
    static String formatRolloutTable(int seedPeriodTicks) {
        return """
                name = 'epidemic'
                transmission_method = 'per_tick'
                states = ['S', 'I', 'V', 'W']
                weight_attribute = false
                transmissions = [{from = 'S', to = 'I', contact = 'I', probability = 0.05}]
                transitions = [
                  {from = 'I', to = 'S', dwell = {distribution = 'geometric', mean = 4}},
                  {from = 'W', to = 'S', dwell = {distribution = 'geometric', mean = 9}}]
                seeds = [
                  {tick = 1, every = %d, state = 'I', fraction = 0.2},
                  {tick = 3, every = 1, end = 60, state = 'W', fraction = 0.02}]
                interventions = [
                  {type = 'vaccination', from = 'S', efficacy = 0.5, rollout = 290, compliance = 0.9},
                  {type = 'vaccination', from = 'V', to = 'W', start = 2, repeat = true},
                  {type = 'vaccination', from = 'S', to = 'V', probability = 0.03, end = 100, repeat = true},
                  {type = 'vaccination', efficacy = 0.7, start = 5, end = 30, rollout = 60, weekdays = ['mon', 'tue']}]
                """.formatted(seedPeriodTicks);
    }

    /** A restore discards the deferrals, so the restored run updates everyone in every tick. */
    @ParameterizedTest(name = "seedPeriodTicks={0}")
    @ValueSource(ints = {1, 2, 1000})
    void deferralsChangeNoOutputOrCapture(int seedPeriodTicks) throws IOException {
        try (TestGraph graph = TestGraph.createRandom(directory, 2, 700, 1)) {
            ShardProgram program = graph.createProgram(graph.loadModel(1, formatRolloutTable(seedPeriodTicks)));
            try (var deferring = new LocalRun(program, graph.shardFiles(), 1);
                    var restored = new LocalRun(program, graph.shardFiles(), 1)) {
                for (int tick = 0; tick < 300; tick++) {
                    assertEquals(
                            ReferenceEquivalenceTest.describeTick(restored.executeNextTick()),
                            ReferenceEquivalenceTest.describeTick(deferring.executeNextTick()));
                    restored.reloadShard(0, program);
                }
                assertArrayEquals(
                        CaptureTest.writeCapture(restored, false), CaptureTest.writeCapture(deferring, false));
            }
        }
    }

    /** Vertex 0 has a timer for tick 5, so its update in that tick is early. */
    @Test
    void firstDeferralInEarlyUpdateSkipsNoOtherVertex() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 1);
                LocalRun run = graph.startRun(defineModel(graph.graph(), builder -> {
                    builder.addTrigger("always", TriggerRule.ALWAYS.withWake(TriggerRule.Wake.WHILE_ACTIVE));
                    Counter updates = builder.addCounter("updates");
                    Timer timer = builder.addTimer("due");
                    return vertex -> {
                        if (vertex.getId() != 0) {
                            vertex.addToCounter(updates, 1);
                        } else if (vertex.getTick() == 0) {
                            vertex.setTimer(timer, 5);
                        } else if (vertex.getTick() >= 5) {
                            vertex.deferTriggerWakes(Integer.MAX_VALUE);
                        }
                    };
                }))) {
            for (int tick = 0; tick < 8; tick++) {
                assertEquals(VERTEX_COUNT - 1, run.executeNextTick().counters()[0], "tick=" + tick);
            }
        }
    }

    /** The model counts its updates, which a correct one must not do while it defers them. */
    @Test
    void skipsUpdatesUntilDeferralEnds() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                builder.addTrigger("always", TriggerRule.ALWAYS.withWake(TriggerRule.Wake.WHILE_ACTIVE));
                builder.addTrigger("short", TriggerRule.ALWAYS.withTicks(30, 34).withWake(TriggerRule.Wake.ON_CHANGE));
                Counter updates = builder.addCounter("updates");
                Timer timer = builder.addTimer("due");
                return vertex -> {
                    vertex.addToCounter(updates, 1);
                    if (vertex.getTick() < 10) {
                        vertex.setTimer(timer, 20);
                        vertex.deferTriggerWakes(10);
                    } else if (vertex.getTick() != 20) {
                        vertex.deferTriggerWakes(Integer.MAX_VALUE);
                    }
                };
            });
            Set<Integer> expectedTicks = Set.of(0, 1, 10, 20, 21, 30, 35, 40, 40 + 255);
            try (LocalRun run = graph.startRun(model)) {
                for (int tick = 0; tick < 300; tick++) {
                    if (tick == 40) {
                        run.reloadShard(0, graph.createProgram(model));
                    }
                    assertEquals(
                            expectedTicks.contains(tick) ? VERTEX_COUNT : 0,
                            run.executeNextTick().counters()[0],
                            "tick=" + tick);
                }
            }
        }
    }
}
