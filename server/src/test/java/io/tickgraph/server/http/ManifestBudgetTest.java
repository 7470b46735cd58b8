package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.state.GraphRecord;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ManifestBudgetTest {
    @Test
    void largeManifestDelaysOnlyOtherLargeOnes() throws Exception {
        var budget = new ManifestBudget();
        GraphRecord large = createGraph(2 * ManifestBudget.TOTAL_CHARACTERS);
        var second = new FutureTask<>(() -> budget.executeTask(large, () -> "second"));
        String result = budget.executeTask(large, () -> {
            Thread thread = Thread.ofPlatform().daemon().start(second);
            while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            assertFalse(second.isDone());
            return budget.executeTask(createGraph(1000), () -> "small");
        });
        assertEquals("small", result);
        assertEquals("second", second.get());
    }

    private static GraphRecord createGraph(int manifestLength) {
        return new GraphRecord("graph", " ".repeat(manifestLength), List.of(), List.of());
    }
}
