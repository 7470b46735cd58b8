package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators reach no worker for a time. */
class LostContactTest {
    /** Seven shards whose vertices all send in every tick. */
    private static final int DENSE_VARIANT = 20;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void takesOverNoShardOfHealthyWorkersThatAnswerAgainOneByOne(int seed) {
        try (var script = new ScriptedRun(seed, DENSE_VARIANT, 4)) {
            script.runUntilTick(20);
            List<Runnable> healActions = script.cluster.workers.stream()
                    .map(worker -> cutOffWorker(script, worker))
                    .toList();
            script.runFor(800 * MILLISECOND_NANOS);
            for (Runnable healAction : healActions) {
                healAction.run();
                script.runFor(200 * MILLISECOND_NANOS);
            }
            script.finishRuns();

            assertEquals(
                    List.of(),
                    script.getRun(1).activity().events().stream()
                            .filter(event -> event.type() == RunEvent.Type.TAKEOVER)
                            .toList());
        }
    }

    @Test
    void takesOverShardsOfAWorkerThatFailedDuringTheOutage() {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 4)) {
            script.runUntilTick(20);
            List<Runnable> healActions = script.cluster.workers.stream()
                    .map(worker -> cutOffWorker(script, worker))
                    .toList();
            script.cluster.workers.getFirst().cutPower();
            script.runFor(SECOND_NANOS);
            healActions.forEach(Runnable::run);
            int tick = script.getRun(1).getCommittedTick();

            script.runFor(4 * SECOND_NANOS);

            assertTrue(script.getRun(1).getCommittedTick() > tick + 10);
        }
    }

    @Test
    void takesOverShardsOfAnAbsentWorkerAlthoughTheOutageRecurs() {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 4)) {
            script.runUntilTick(20);
            for (int outageCount = 0; outageCount < 3; outageCount++) {
                List<Runnable> healActions = script.cluster.workers.stream()
                        .map(worker -> cutOffWorker(script, worker))
                        .toList();
                script.cluster.workers.getFirst().cutPower();
                script.runFor(4 * SECOND_NANOS);
                healActions.forEach(Runnable::run);
                script.runFor(3 * SECOND_NANOS);
            }

            assertTrue(script.getRun(1).activity().events().stream()
                    .anyMatch(event -> event.type() == RunEvent.Type.TAKEOVER));
        }
    }

    @Test
    void pausesRunWhoseCoordinatorRestartsWithoutWorkers() {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 4)) {
            script.runUntilTick(20);
            script.cluster.getHosts().forEach(Host::kill);
            int epoch = script.getRun(1).ownership().epoch();
            script.cluster.coordinators.forEach(Host::start);
            script.runUntil("a new epoch", () -> script.getRun(1).ownership().epoch() > epoch);

            script.runFor(1500 * MILLISECOND_NANOS);

            assertEquals(RunState.PAUSED, script.getRun(1).lifecycle().getState());
            script.cluster.workers.forEach(Host::start);
            script.finishRuns();
        }
    }

    /** Returns the action that heals the links. */
    private static Runnable cutOffWorker(ScriptedRun script, Host worker) {
        return script.cluster.network.cutRoutes(script.cluster.coordinators.stream()
                .flatMap(coordinator -> Stream.of(
                        new SimulatedNetwork.Route(coordinator.name, worker.name),
                        new SimulatedNetwork.Route(worker.name, coordinator.name)))
                .toList());
    }
}
