package io.tickgraph.cli.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The verified tick with which {@code run} without a cluster ends. */
@Timeout(300)
class LocalRunVerificationTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "'' | Run 1 is COMPLETED at tick 40",
                "verify = \"sampled\" | Run 1 is COMPLETED at tick 40, verified_tick=-1 (41 ticks UNVERIFIED)"
            })
    void verifiesEveryTickUnlessSampled(String setting, String expectedOutcome, @TempDir Path directory)
            throws Exception {
        var cli = new CommandRunner(directory);
        cli.assertSuccess("graph generate --people 2000 --shards 2 --output graph");
        Files.writeString(directory.resolve("audit.toml"), setting + "\nticks = 40\nmodel.name = 'signal-audit'\n");

        CommandRunner.Execution run = cli.startCommand("run audit.toml --graph graph --output results");

        run.assertExitStatus(0);
        assertEquals(
                List.of(expectedOutcome),
                run.readErrors()
                        .lines()
                        .filter(line -> line.contains("COMPLETED"))
                        .toList());
    }
}
