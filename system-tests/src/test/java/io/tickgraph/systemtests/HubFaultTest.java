package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.server.api.CommittedTick;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A star whose hub receives from and sends to every other vertex in every tick, so that each fault interrupts both. */
class HubFaultTest extends SystemTestBase {
    private static final int HUB_DEGREE = 10_000;
    private static final int HUB_SHARD = 0;

    @ParameterizedTest(name = "combines={0}")
    @ValueSource(booleans = {true, false})
    void deliversEverySignalOnceWhileHubAndSendersFail(boolean combines) throws Exception {
        cluster.createCluster(1, 4);
        TestRun run = submitRun(
                loadExample("hub", generateGraph(HUB_DEGREE + 1, 8, "--mean-degree", 0, "--hub-degree", HUB_DEGREE))
                        .withOverrides(UNREACHABLE_TICK_COUNT, "model.period=1", "model.combine=" + combines));
        for (boolean isHub : new boolean[] {true, false}) {
            String pausedWorker = selectWorker(run, isHub);
            cluster.sendSignal("STOP", List.of(pausedWorker));
            waitForTakeover(run, pausedWorker);
            cluster.sendSignal("CONT", List.of(pausedWorker));

            String killedWorker = selectWorker(run, isHub);
            cluster.killProcesses(List.of(killedWorker));
            waitForTakeover(run, killedWorker);
            cluster.startProcesses(List.of(killedWorker));
        }
        assertRunContinues(run);
        for (CommittedTick tick : cluster.getClient().getTicks(run.id(), 1, run.getCommittedTick())) {
            assertEquals(2 * HUB_DEGREE, tick.signalsSent(), tick::toString);
            assertEquals(2 * HUB_DEGREE, tick.signalsApplied(), tick::toString);
        }
    }

    /** Returns the hub's worker, or another that executes some of its neighbours. */
    private static String selectWorker(TestRun run, boolean isHub) throws Exception {
        run.waitForProgress();
        return Polling.waitUntil(
                        "a worker with isHub=" + isHub,
                        () -> {
                            var shards = run.getShards();
                            String hubWorker = shards.get(HUB_SHARD).worker();
                            return shards.stream()
                                    .filter(shard -> !shard.worker().isEmpty()
                                            && shard.worker().equals(hubWorker) == isHub)
                                    .toList();
                        },
                        shards -> !shards.isEmpty())
                .getFirst()
                .worker();
    }

    private static void waitForTakeover(TestRun run, String worker) throws Exception {
        run.waitForShards("no shard on " + worker, shard -> !shard.worker().equals(worker));
        run.waitForProgress();
    }
}
