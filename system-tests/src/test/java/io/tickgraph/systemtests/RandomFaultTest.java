package io.tickgraph.systemtests;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Overlapping faults under two concurrent runs. {@code -Dseed} and {@code -DroundCount} select another schedule. */
class RandomFaultTest extends SystemTestBase {
    private enum Fault {
        PAUSE,
        CRASH,
        OLD_DISK,
        EMPTY_DISK
    }

    private final Random random = new Random(Long.getLong("seed", 1));

    @Test
    void keepsPromisesUnderRandomFaults() throws Exception {
        TestRun audit = startAuditRun(4, 4);
        TestRun endemic = submitRun(loadExample("endemic", generateGraph(5000, 7, "--profile", "regional"))
                .withOverrides(UNREACHABLE_TICK_COUNT, "model.outputs.transitions=true"));
        for (int round = 0; round < Integer.getInteger("roundCount", 4); round++) {
            List<String> workers = new ArrayList<>(cluster.listWorkers());
            Collections.shuffle(workers, random);
            String coordinator = cluster.listCoordinators().get(random.nextInt(4));
            Map<String, Fault> faults = new LinkedHashMap<>();
            for (String name : List.of(workers.get(0), coordinator, workers.get(1))) {
                Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
                faults.put(name, fault);
                injectFault(name, fault, audit);
                Thread.sleep(random.nextInt(500));
            }
            audit.waitForProgress();
            endemic.waitForProgress();
            for (Map.Entry<String, Fault> fault : faults.entrySet()) {
                if (fault.getValue() == Fault.PAUSE) {
                    cluster.sendSignal("CONT", List.of(fault.getKey()));
                } else {
                    cluster.rejoinProcess(fault.getKey());
                }
            }
        }
        endemic.waitForProgress();
        cluster.getClient().setPaused(endemic.id(), true);
        assertRunContinues(audit);
        cancelAndCheckRun(endemic);
    }

    private void injectFault(String name, Fault fault, TestRun run) throws Exception {
        switch (fault) {
            case PAUSE -> cluster.sendSignal("STOP", List.of(name));
            case CRASH -> cluster.killProcesses(List.of(name));
            case EMPTY_DISK -> cluster.destroyProcesses(List.of(name));
            case OLD_DISK -> {
                cluster.backUpDisk(name);
                run.waitForProgress();
                cluster.killProcesses(List.of(name));
                cluster.restoreDisk(name);
            }
        }
    }
}
