package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.results.member.LocalExecution;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.Sweep;
import io.tickgraph.scenario.SweepFile;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A local sweep of a built-in model on a processor that computes one tick wrongly. No checksum reveals that. */
@Timeout(300)
class MiscalculatedSweepTest {
    private static final int FAULT_TICK = 6;
    private static final String SCENARIO = """
            ticks = 12
            output_formats = ["csv"]
            [model]
            name = "epidemic"
            states = ["S", "I", "R"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.02 }]
            transitions = [{ from = "I", to = "R", dwell = { distribution = "geometric", mean = 6 } }]
            seeds = [{ tick = 0, state = "I", fraction = 0.05 }]
            outputs = { transitions = true }
            """;

    @TempDir
    static Path directory;

    enum Fault {
        WRONG_DIGEST,
        WRONG_COUNTERS,
        LOST_ROWS,
        EXCEPTION;

        TickResult alterResult(TickResult result) {
            if (this == EXCEPTION) {
                throw new ArrayIndexOutOfBoundsException("injected");
            }
            return new TickResult(
                    result.outbox(),
                    result.digest() + (this == WRONG_DIGEST ? 1 : 0),
                    result.auxiliaryHash(),
                    this == WRONG_COUNTERS ? new long[result.contributions().length] : result.contributions(),
                    result.nextWakeTick(),
                    result.signalsSent(),
                    result.signalsApplied(),
                    this == LOST_ROWS ? new byte[0] : result.output());
        }
    }

    /** Alters {@code FAULT_TICK} in the executions, counted from 1, that {@code isFaulty} accepts. */
    private static final class FaultyPrograms implements LocalExecution.ProgramFactory {
        private final Fault fault;
        private final IntPredicate isFaulty;
        private final AtomicInteger executionCount = new AtomicInteger();
        private final AtomicInteger openExecutorCount = new AtomicInteger();
        private final AtomicInteger peakExecutorCount = new AtomicInteger();

        FaultyPrograms(Fault fault, IntPredicate isFaulty) {
            this.fault = fault;
            this.isFaulty = isFaulty;
        }

        @Override
        public ShardProgram createProgram(ModelDefinition model, GraphManifest graph) {
            ShardProgram program = new ShardedEngine().createProgram(model, graph);
            return (ShardProgram) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ShardProgram.class}, (_, method, arguments) -> {
                        Object result = method.invoke(program, arguments);
                        return result instanceof ShardExecutor executor ? wrapExecutor(executor) : result;
                    });
        }

        private Object wrapExecutor(ShardExecutor executor) {
            peakExecutorCount.accumulateAndGet(openExecutorCount.incrementAndGet(), Math::max);
            return Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ShardExecutor.class}, (_, method, arguments) -> {
                        if (method.getName().equals("close")) {
                            openExecutorCount.decrementAndGet();
                        }
                        Object result = method.invoke(executor, arguments);
                        return result instanceof TickResult tickResult
                                        && arguments[0].equals(FAULT_TICK)
                                        && isFaulty.test(executionCount.incrementAndGet())
                                ? fault.alterResult(tickResult)
                                : result;
                    });
        }
    }

    @BeforeAll
    static void createInputs() throws Exception {
        new CommandRunner(directory).assertSuccess("graph generate --people 2000 --shards 1 --output graph");
        Files.writeString(directory.resolve("scenario.toml"), SCENARIO);
        Files.writeString(directory.resolve("sweep.toml"), "scenario = 'scenario.toml'\n");
    }

    @ParameterizedTest
    @CsvSource({"WRONG_DIGEST, 1", "WRONG_COUNTERS, 1", "LOST_ROWS, 1", "WRONG_DIGEST, 2", "EXCEPTION, 2"})
    void repeatsARunWhoseExecutionsDiffer(Fault fault, int faultyExecution, @TempDir Path output) throws IOException {
        var programs = new FaultyPrograms(fault, execution -> execution == faultyExecution);

        assertEquals(computeExpectedResults(-1), executeRun(programs, List.of(), -1, output));
        assertEquals(4, programs.executionCount.get());
        assertEquals(1, programs.peakExecutorCount.get(), "executors in memory at one time");
    }

    @ParameterizedTest
    @CsvSource({"3", "9"})
    void verifiesBothPartsOfAFork(int forkTick, @TempDir Path output) throws IOException {
        var programs = new FaultyPrograms(Fault.WRONG_DIGEST, execution -> execution == 1);

        assertEquals(computeExpectedResults(forkTick), executeRun(programs, List.of(), forkTick, output));
    }

    @Test
    void forkStartsFromTheStatesOfItsParent(@TempDir Path output) throws IOException {
        var programs = new FaultyPrograms(Fault.WRONG_DIGEST, _ -> false);

        assertEquals(computeExpectedResults(9), executeRun(programs, List.of(), 9, output, _ -> {}));
        assertEquals(2, programs.executionCount.get(), "the executions of a shared tick");
    }

    @Test
    void forkDiscardsAWrongStateWithAValidChecksum(@TempDir Path output, @TempDir Path otherOutput) throws IOException {
        var programs = new FaultyPrograms(Fault.WRONG_DIGEST, _ -> false);
        Path otherState = otherOutput.resolve("other.state");
        var _ = executeRun(programs, List.of("seed=5"), 9, otherOutput, state -> Files.copy(state, otherState));

        String results = executeRun(
                programs,
                List.of(),
                9,
                output,
                state -> Files.copy(otherState, state, StandardCopyOption.REPLACE_EXISTING));

        assertEquals(computeExpectedResults(9), results);
        assertEquals(6, programs.executionCount.get());
    }

    @Test
    void childJvmRevealsAMiscalculation(@TempDir Path output) throws IOException {
        var programs = new FaultyPrograms(Fault.LOST_ROWS, execution -> execution == 1);

        assertEquals(computeExpectedResults(-1), executeRun(programs, List.of("verify=all"), -1, output));
        assertEquals(2, programs.executionCount.get());
    }

    @Test
    void publishesNothingIfEveryAttemptDiffers(@TempDir Path output) throws IOException {
        var programs = new FaultyPrograms(Fault.WRONG_DIGEST, execution -> execution % 2 == 1);

        var failure = assertThrows(IOException.class, () -> executeRun(programs, List.of(), -1, output));

        assertTrue(String.valueOf(failure.getMessage()).contains("at tick " + FAULT_TICK), failure.getMessage());
        try (Stream<Path> files = Files.walk(output)) {
            assertFalse(files.anyMatch(file -> file.toString().matches(".*\\.(csv|json|partial)")));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WRONG_DIGEST", "WRONG_COUNTERS", "LOST_ROWS"})
    void sampledRunIsExecutedOnce(Fault fault, @TempDir Path output) throws IOException {
        var programs = new FaultyPrograms(fault, _ -> true);

        assertNotEquals(computeExpectedResults(-1), executeRun(programs, List.of("verify=sampled"), -1, output));
        assertEquals(1, programs.executionCount.get());
    }

    private static String computeExpectedResults(int forkTick) throws IOException {
        return executeRun(
                new ShardedEngine()::createProgram,
                List.of("verify=sampled"),
                forkTick,
                Files.createTempDirectory(directory, "expected-"));
    }

    /** Returns the published ticks and transitions. {@code forkTick} is -1 for a run without a parent. */
    private static String executeRun(
            LocalExecution.ProgramFactory programs, List<String> overrides, int forkTick, Path output)
            throws IOException {
        return executeRun(programs, overrides, forkTick, output, null);
    }

    /** With {@code stateListener}, the parent is executed first, and that receives the state of its first execution. */
    private static String executeRun(
            LocalExecution.ProgramFactory programs,
            List<String> overrides,
            int forkTick,
            Path output,
            @Nullable IOConsumer<Path> stateListener)
            throws IOException {
        Path graphDirectory = directory.resolve("graph");
        GraphManifest graph = GraphDirectory.readManifest(graphDirectory);
        Sweep sweep = SweepFile.readSweep(directory.resolve("sweep.toml"));
        Scenario scenario = sweep.groups().getFirst().parent().withOverrides(overrides);
        var store = new RunStore(output, graph.contentHash());
        RunTask task = store.createTask(scenario, Optional.empty(), ScenarioSource.NONE);
        if (forkTick >= 0) {
            task = store.createTask(
                    scenario.withOverrides(List.of("model.transmissions.0.probability=0.04"))
                            .asForkOf(scenario, forkTick),
                    Optional.of(new RunTask.ForkPoint(task, forkTick)),
                    ScenarioSource.NONE);
        }
        SweepModels models = SweepModels.validateSweep(sweep, graph);
        try (var states = new StateStore(output, graph.contentHash(), false, Optional.empty());
                var backend = new LocalBackend(
                        programs, graphDirectory, output.resolve("merged"), states, models, RunLabels.NONE, 1, 1)) {
            if (stateListener != null) {
                backend.executeRun(
                        task.forkPoint().orElseThrow().parent().withForkCondition(totals -> totals.tick() == forkTick));
                try (var files = Files.newDirectoryStream(output.resolve("runs/.states"), "*-1.state")) {
                    stateListener.accept(files.iterator().next());
                }
            }
            backend.executeRun(task);
        }
        return Files.readString(task.directory().resolve("ticks.csv"))
                + Files.readString(task.directory().resolve("transitions.csv"));
    }
}
