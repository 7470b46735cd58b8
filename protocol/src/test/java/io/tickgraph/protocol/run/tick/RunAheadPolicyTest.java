package io.tickgraph.protocol.run.tick;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.Progress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunAheadPolicyTest {
    @Test
    void requestsFromTickOfLastFaultUntilFinalTickIsReleased() {
        var policy = new RunAheadPolicy(true, 9, List.of(new Progress.Discard(1, 5)));
        assertEquals(List.of(5, 6, 7), listRequestedTicks(policy, 0));
        assertEquals(List.of(), listRequestedTicks(new RunAheadPolicy(false, 9, List.of()), 0));
    }

    @Test
    void backsOffWhileRequestsFail() {
        assertEquals(List.of(0, 1, 4, 11, 26, 27, 28), listRequestedTicks(new RunAheadPolicy(true, 30, List.of()), 20));
    }

    private static List<Integer> listRequestedTicks(RunAheadPolicy policy, int firstSuccessfulTick) {
        var ticks = new ArrayList<Integer>();
        for (int tick = 0; tick <= 30; tick++) {
            if (policy.requestsEarlyFrames(tick)) {
                ticks.add(tick);
                policy.recordOutcome(tick, tick >= firstSuccessfulTick);
            }
        }
        return ticks;
    }
}
