package io.tickgraph.simulation;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers that cannot start the process of a model. */
class ExecutorStartTest {
    /** Variant 19 has {@code verify = "all"}, and variant 6 a heavy shard. */
    @ParameterizedTest
    @CsvSource({"20, 2", "20, 3", "20, 4", "19, 3", "19, 5", "6, 3"})
    void completesRunOnOtherWorkers(int variant, int machineCount) {
        try (var run = new ScriptedRun(1, variant, machineCount)) {
            run.cluster.workers.getFirst().cannotStartExecutors = true;
            run.finishRuns();
        }
    }

    @Test
    void namesCauseAndResumesOnOnlyWorker() {
        try (var run = new ScriptedRun(1, 20, 1)) {
            Host worker = run.cluster.workers.getFirst();
            worker.cannotStartExecutors = true;
            run.runUntil(
                    "the cause in the status",
                    () -> run.getRun(1).activity().waitReason().contains("On worker-0: Cannot create a socket"));
            worker.cannotStartExecutors = false;
            run.finishRuns();
        }
    }
}
