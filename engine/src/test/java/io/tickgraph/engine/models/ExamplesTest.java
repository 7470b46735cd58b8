package io.tickgraph.engine.models;

import static io.tickgraph.engine.testing.JdkTools.runTool;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Model;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExamplesTest extends ModelTestBase {
    static final Path EXAMPLES = Path.of("../examples");

    @ParameterizedTest
    @CsvSource({
        "endemic, R",
        "wavefront, R",
        "realistic, R",
        "covid, R",
        "cross-engine, R",
        "dense, updated",
        "hub, updated",
        "heavy, updated"
    })
    void runsScenario(String name, String counterName) throws IOException {
        ModelRun run = ModelRun.runScenario(
                generateRegionalGraph(10_000),
                Scenario.readFile(EXAMPLES.resolve(name + ".toml"), List.of("ticks=41")));
        assertTrue(run.getFinalCount(counterName) > 200, counterName + "=" + run.getFinalCount(counterName));
    }

    @Test
    void reducesMeaslesByInfantVaccinationOverDecades() throws IOException {
        ModelRun run = ModelRun.runScenario(
                generateRegionalGraph(3000, false),
                Scenario.readFile(EXAMPLES.resolve("measles.toml"), List.of("model.seeds.1.every=365")));
        long[] cases = run.getSeries("new_I");
        assertEquals(20_089, cases.length);
        assertTrue(Arrays.stream(cases, 0, 7305).sum()
                > 3 * Arrays.stream(cases, cases.length - 7305, cases.length).sum());
        assertEquals(
                Arrays.stream(run.getSeries("new_D")).sum(),
                Arrays.stream(run.getSeries("new_M")).sum() + run.getFinalCount("D"));
    }

    @Test
    void lowersPeakBySchoolClosure() throws IOException {
        Graph graph = generateRegionalGraph(30_000);
        Scenario scenario = Scenario.readFile(EXAMPLES.resolve("school-closure.toml"), List.of("ticks=80"));
        ModelRun closure = ModelRun.runScenario(graph, scenario);
        ModelRun baseline = ModelRun.runScenario(graph, scenario.withOverrides(List.of("model.interventions=[]")));

        int thresholdTick = (int) Arrays.stream(baseline.getSeries("I"))
                .takeWhile(count -> count < 500)
                .count();
        assertEquals(
                thresholdTick + 2,
                Arrays.mismatch(
                        baseline.listDigests().toArray(), closure.listDigests().toArray()));
        assertTrue(Arrays.stream(closure.getSeries("I")).max().orElseThrow()
                < Arrays.stream(baseline.getSeries("I")).max().orElseThrow());
    }

    @Test
    void compilesCustomModelAgainstApiAlone() throws Exception {
        Path project = EXAMPLES.resolve("custom-model");
        String classes = directory.resolve("classes").toString();
        Path api = Path.of(
                Model.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        Path jar = Files.createDirectory(directory.resolve("target")).resolve("adoption.jar");
        runTool(
                "javac",
                "-cp",
                api.toString(),
                "-d",
                classes,
                project.resolve("src/main/java/org/example/adoption/AdoptionModel.java")
                        .toString());
        runTool(
                "jar",
                "cf",
                jar.toString(),
                "-C",
                classes,
                ".",
                "-C",
                project.resolve("src/main/resources").toString(),
                ".");
        Path scenario = Files.copy(project.resolve("scenario.toml"), directory.resolve("scenario.toml"));

        ModelRun run = ModelRun.runScenario(generateRegionalGraph(10_000), Scenario.readFile(scenario, List.of()));
        long[] adopters = run.getSeries("adopters");

        assertEquals("4b1bf8a4b39877c2", ReleaseDigestsTest.formatSum(run.listDigests()), "digests of release 0.1.0");

        assertBinomial(10_000, 0.02, adopters[0]);
        assertEquals(adopters[0], adopters[1]);
        assertTrue(adopters[100] > 9000 && adopters[100] <= 10_000, "adopters=" + adopters[100]);
    }
}
