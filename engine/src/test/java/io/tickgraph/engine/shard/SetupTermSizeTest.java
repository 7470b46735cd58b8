package io.tickgraph.engine.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.local.LocalRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of a setup round is bounded by the plan's estimate, so that must cover each kind of summand. */
class SetupTermSizeTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "seeds = [{ state = 'I', count = 3 }]",
                "interventions = [{ type = 'vaccination', efficacy = 1, doses_per_day = 3, priority = [{ age = 1 }, {}] }]"
            })
    void estimateEqualsTheSummandsOfEveryRound(String entry, @TempDir Path directory) throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 5000, 1)) {
            var model = graph.loadModel(1, """
                    name = 'epidemic'
                    states = ['S', 'I']
                    """ + entry);
            ShardProgram program =
                    new ShardedEngine().createProgram(model, graph.graph().getManifest());
            GlobalPlan plan = program.getGlobalPlan();
            int roundCount = 0;
            try (LocalRun run = graph.startRun(model)) {
                ShardExecutor executor = run.getExecutor(0);
                long[] globals = plan.createInitialGlobals();
                for (int tick = 0; tick < 2; tick++) {
                    for (; plan.needsSetup(globals); roundCount++) {
                        long[] term = executor.computeSetup(globals);
                        long summandCount = term.length - 1L - SetupTerm.copyItems(term).length;
                        assertEquals(Long.BYTES * summandCount, plan.estimateSetupTermBytes(globals));
                        globals = plan.applySetup(globals, term);
                    }
                    TickResult result = executor.executeTick(tick, globals, BatchSet.EMPTY);
                    globals = plan.advanceGlobals(tick, globals, List.of(result.contributions()));
                }
            }
            assertTrue(roundCount > 0, "expected a setup round");
        }
    }
}
