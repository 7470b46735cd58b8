package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.run.CommandRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code verify = "all"} for a built-in model, without a cluster. */
@Timeout(300)
class LocalVerificationTest {
    @TempDir
    Path directory;

    private CommandRunner runner;

    @BeforeEach
    void createInputs() throws Exception {
        runner = new CommandRunner(directory);
        runner.assertSuccess("graph generate --people 2000 --shards 2 --output graph");
        Files.writeString(
                directory.resolve("audit.toml"), "ticks = 5\nverify = 'all'\n[model]\nname = 'signal-audit'\n");
    }

    @Test
    void runCompletes() throws Exception {
        runner.assertSuccess("run audit.toml --graph graph --output results");
        runner.assertSuccess("verify results --graph graph");
    }

    @Test
    void sweepRepeatsRunsInASecondProcess() throws Exception {
        Files.writeString(directory.resolve("sweep.toml"), "scenario = 'audit.toml'\nreplicates = 2\n");
        CommandRunner.Execution sweep = runner.startCommand("sweep sweep.toml --graph graph --output results");
        boolean hasReplayProcess = false;
        while (sweep.process().isAlive() && !hasReplayProcess) {
            hasReplayProcess = sweep.process()
                    .descendants()
                    .anyMatch(child -> child.info().command().orElse("").endsWith("/java"));
            Thread.sleep(2);
        }

        sweep.assertExitStatus(0);
        assertTrue(hasReplayProcess);
    }
}
