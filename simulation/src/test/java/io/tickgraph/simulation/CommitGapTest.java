package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.RunEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With spare resources, a silent worker costs the failure timeout and one commit, and no executor is rebuilt for that commit. */
class CommitGapTest {
    /** {@code signal-audit} in one shard, which never sleeps. */
    private static final Workload ONE_SHARD = Workload.getDefaultModeVariant(0);

    private static final int SEED_COUNT = 2;
    private static final int MEMBER_COUNT = 3;

    /** The detection takes 160 ms, and a task up to 30 ms. */
    private static final long MAX_GAP_NANOS = 400 * MILLISECOND_NANOS;

    enum Fault {
        PAUSE,
        POWER_LOSS,
        PARTITION
    }

    /** The members are the primary, the standby and the reserve, in any order. */
    @ParameterizedTest
    @EnumSource
    void boundsGapAtFaultAndAtReturnOfEachMember(Fault fault) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            for (int memberIndex = 0; memberIndex < MEMBER_COUNT; memberIndex++) {
                try (var script = startRun(seed)) {
                    Runnable repair = injectFault(script, fault, findMember(script, memberIndex));
                    assertBoundedGaps(script, 2 * SECOND_NANOS);
                    repair.run();
                    assertBoundedGaps(script, SECOND_NANOS);
                    finishWithoutDeferral(script);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void commitsAfterPauseWithoutLoadingAnExecutor(int memberIndex) {
        try (var script = startRun(SEED_COUNT)) {
            script.cluster.workers.forEach(worker -> worker.cannotStartExecutors = true);
            injectFault(script, Fault.PAUSE, findMember(script, memberIndex));
            assertBoundedGaps(script, 2 * SECOND_NANOS);
            script.cluster.workers.forEach(worker -> worker.cannotStartExecutors = false);
            finishWithoutDeferral(script);
        }
    }

    @Test
    void boundsGapAtPauseOfTheNewPrimary() {
        try (var script = startRun(SEED_COUNT)) {
            for (int pauseIndex = 0; pauseIndex < 2; pauseIndex++) {
                injectFault(
                        script,
                        Fault.PAUSE,
                        findWorker(script, getLayout(script).worker()));
                assertBoundedGaps(script, 2500 * MILLISECOND_NANOS);
            }
            finishWithoutDeferral(script);
        }
    }

    /** The workload would end before the raised failure timeout of a starting run has decayed, so the run waits for that. */
    private static ScriptedRun startRun(long seed) {
        var script = new ScriptedRun(seed, ONE_SHARD, 4, SimulatedCluster.AMPLE_MEMORY_BYTES);
        script.runUntilTick(30);
        script.pauseRun();
        script.runFor(20 * SECOND_NANOS);
        script.resumeRun();
        script.runUntilTick(50);
        return script;
    }

    /** Returns the action that ends the fault. */
    private static Runnable injectFault(ScriptedRun script, Fault fault, Host worker) {
        SimulatedProcess process = Objects.requireNonNull(worker.process);
        return switch (fault) {
            case PAUSE -> {
                process.setPaused(true);
                yield () -> process.setPaused(false);
            }
            case POWER_LOSS -> {
                // The simulated network would refuse the messages to a host without a process.
                process.setPaused(true);
                yield () -> {
                    worker.cutPower();
                    worker.start();
                };
            }
            case PARTITION -> {
                var routes = new ArrayList<SimulatedNetwork.Route>();
                for (Host host : script.cluster.getHosts()) {
                    routes.add(new SimulatedNetwork.Route(worker.name, host.name));
                    routes.add(new SimulatedNetwork.Route(host.name, worker.name));
                }
                yield script.cluster.network.cutRoutes(routes);
            }
        };
    }

    /** Starts at a commit, and returns at the first commit after {@code durationNanos}. */
    private static void assertBoundedGaps(ScriptedRun script, long durationNanos) {
        long startNanos = script.world.queue.getNanos();
        while (script.world.queue.getNanos() - startNanos < durationNanos) {
            int tick = script.getRun(1).getCommittedTick();
            assertTrue(
                    script.world.queue.runUntil(() -> script.getRun(1).getCommittedTick() > tick, MAX_GAP_NANOS),
                    "No commit after committedTick=" + tick + " within " + MAX_GAP_NANOS + " ns");
        }
    }

    private static void finishWithoutDeferral(ScriptedRun script) {
        script.finishRuns();
        assertEquals(ONE_SHARD.spec.finalTick(), script.getRun(1).getVerifiedTick());
        assertEquals(List.of(), script.listEvents(1, RunEvent.Type.VERIFICATION));
    }

    private static Activity.ShardLayout getLayout(ScriptedRun script) {
        return script.getRun(1).activity().shards().getFirst();
    }

    private static Host findMember(ScriptedRun script, int memberIndex) {
        return findWorker(script, getLayout(script).replicas().get(memberIndex));
    }

    private static Host findWorker(ScriptedRun script, String name) {
        return script.cluster.workers.stream()
                .filter(worker -> worker.name.equals(name))
                .findFirst()
                .orElseThrow();
    }
}
