package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.CpuShare;
import io.tickgraph.protocol.Environment;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RunPrecedenceTest {
    private final RunPrecedence precedence = new RunPrecedence();

    @Test
    void selectsOnlyMuchSmallerRunsThatFollow() {
        precedence.setRuns(List.of(
                createActiveShare(1, 10),
                createActiveShare(2, 400),
                createActiveShare(3, 101),
                createActiveShare(4, 100)));
        assertEquals(Set.of(4L), precedence.listDeprioritizedRuns());
    }

    @Test
    void stalledRunOutweighsNoOther() {
        List<CpuShare> shares = List.of(createActiveShare(1, 400), createActiveShare(2, 10));
        precedence.setRuns(shares);
        assertEquals(Set.of(2L), precedence.listDeprioritizedRuns());
        precedence.setRuns(shares);
        assertEquals(Set.of(), precedence.listDeprioritizedRuns());
    }

    @Test
    void newRunFollowsOthersUntilTheLeaderListsIt() {
        CpuShare forecast = createActiveShare(2, 10);
        precedence.setRuns(List.of(createActiveShare(1, 400)));
        precedence.addRun(forecast);
        assertEquals(Set.of(2L), precedence.listDeprioritizedRuns());
        precedence.setRuns(List.of(forecast, createActiveShare(1, 400)));
        precedence.addRun(forecast);
        assertEquals(Set.of(), precedence.listDeprioritizedRuns());
    }

    private static CpuShare createActiveShare(long runId, long weight) {
        var share = new CpuShare(new ScriptedEnvironment(), runId, weight);
        share.submit(Environment.Lane.COMPUTE, () -> 0, _ -> {}, _ -> {});
        return share;
    }
}
