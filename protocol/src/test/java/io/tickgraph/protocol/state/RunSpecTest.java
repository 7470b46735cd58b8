package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.VerificationPolicy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RunSpecTest {
    @Test
    void restoresAncestorSeedsOfForkThatSecondReleaseStored() {
        Scenario parent =
                Scenario.parseJson("{\"format_version\":2,\"seed\":1,\"ticks\":9,\"model\":{\"name\":\"m\"}}");
        var origin = new RunSpec.Origin(createSpec(parent.toJson(), Optional.empty()), 4, 1, 1);
        String sameSeedJson = parent.asForkOf(parent, 4).toJson();
        assertEquals(sameSeedJson, createSpec(sameSeedJson, Optional.of(origin)).resolveScenarioJson());

        String storedJson = sameSeedJson.replace("\"seed\":1", "\"seed\":2");
        String expectedJson =
                parent.withOverrides(List.of("seed=2")).asForkOf(parent, 4).toJson();
        assertNotEquals(storedJson, expectedJson);
        assertEquals(expectedJson, createSpec(storedJson, Optional.of(origin)).resolveScenarioJson());
    }

    private static RunSpec createSpec(String scenarioJson, Optional<RunSpec.Origin> origin) {
        return new RunSpec(
                "graph",
                scenarioJson,
                Optional.empty(),
                new byte[0],
                9,
                List.of(),
                VerificationPolicy.SAMPLED,
                new long[1],
                new long[1],
                origin);
    }
}
