package io.tickgraph.systemtests;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Verifies the result directories that each release wrote in {@code system-tests/create-results-fixture}. */
class StoredResultsTest extends SystemTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "6347b605", "0.3.0"})
    void comparesEveryTable(String release) throws Exception {
        Path results = extractResults(release, "plain");
        assertMatches(
                "0\\.\\.20: .*rt.csv.*state-7.parquet.*transitions.parquet",
                verifyResults(results, 0).stdout());

        Path table = results.resolve("transitions.csv");
        Files.writeString(table, Files.readString(table).replaceFirst("\n9,.*", ""));
        Files.write(
                results.resolve("transitions.parquet"),
                Files.readAllBytes(results.resolveSibling("fork/transitions.parquet")));
        assertMatches(
                "(?s)transitions.csv first differs at tick 9,.*transitions.parquet first differs at tick 6,",
                verifyResults(results, 1).stderr());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void asksForTheJar(String release) throws Exception {
        Path results = extractResults(release, "jar");
        String requestedPath = Pattern.compile("Copy the jar with SHA-256 \\w{64} to (.*\\.jar)")
                .matcher(verifyResults(results, 2).stderr())
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);

        Files.copy(results.resolveSibling("model.jar"), Path.of(requestedPath));
        assertMatches("0\\.\\.9: ticks.csv", verifyResults(results, 0).stdout());
    }

    @Test
    void confirmsForkOnlyIfItsParentIsRecorded() throws Exception {
        assertMatches(
                "0\\.\\.20", verifyResults(extractResults("0.2.0", "fork"), 0).stdout());
        assertMatches(
                "0.1.0 did not record a fork's parent",
                verifyResults(extractResults("0.1.0", "fork"), 1).stderr());
    }

    @ParameterizedTest
    @ValueSource(strings = {"fork", "jar"})
    void confirmsResultsOfFormatVersionThree(String name) throws Exception {
        assertMatches(
                "0\\.\\.\\d+: .*ticks.csv",
                verifyResults(extractResults("6347b605", name), 0).stdout());
    }

    private Path extractResults(String release, String name) throws Exception {
        return extractFixture(CompatibilityTest.FIXTURE_DIRECTORY.resolve("results-" + release + ".zip"))
                .resolve(name);
    }

    private Cli.Result verifyResults(Path results, int expectedStatus) throws Exception {
        return cli.startCommand("verify", results, "--graph", results.resolveSibling("graph"), "--execute-jar")
                .waitForExit(expectedStatus);
    }
}
