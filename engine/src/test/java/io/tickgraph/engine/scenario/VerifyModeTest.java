package io.tickgraph.engine.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifyModeTest {
    private static final Scenario JAR = Scenario.parseToml("ticks = 1\nmodel.jar_sha256 = '00'");
    private static final Scenario BUILT_IN = Scenario.parseToml("ticks = 1\nmodel.name = 'wcc'");

    @Test
    void replaysJarUnlessItIsTrusted() {
        assertTrue(Scenario.parseJson(JAR.toJson()).replaysAll());
        assertTrue(JAR.withOverrides(List.of("verify=all")).replaysAll());
        assertFalse(JAR.withOverrides(List.of("verify=sampled")).replaysAll());
        assertFalse(BUILT_IN.replaysAll());
    }

    @Test
    void replaysForkOfJarThatEarlierReleaseStored() {
        Scenario trusted = JAR.withOverrides(List.of("verify=sampled"));
        Scenario stored =
                Scenario.parseJson(trusted.toJson().replaceFirst("\"format_version\":\\d+", "\"format_version\":2"));

        assertFalse(stored.replaysAll());
        assertTrue(stored.asNewRun().asForkOf(stored, 0).replaysAll());
        Scenario trustedFork = stored.asNewRun().withOverrides(List.of("verify=sampled"));
        assertFalse(Scenario.parseJson(trustedFork.toJson()).asNewRun().replaysAll());
    }

    @Test
    void prefersStandbysForBuiltInModelUnlessAnotherModeIsChosen() {
        assertTrue(Scenario.parseJson(BUILT_IN.toJson()).prefersStandbys());
        assertFalse(JAR.prefersStandbys());
        for (String mode : List.of("sampled", "all")) {
            String json = BUILT_IN.withOverrides(List.of("verify=" + mode)).toJson();
            assertFalse(Scenario.parseJson(json).asNewRun().prefersStandbys());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void prefersStandbysOnlyInForksOfStoredRun(int formatVersion) {
        Scenario stored = parseAsStored(BUILT_IN, "sampled", formatVersion);

        assertFalse(stored.prefersStandbys());
        assertTrue(stored.asNewRun().asForkOf(stored, 0).prefersStandbys());
        assertEquals(stored.formatInputs(), BUILT_IN.formatInputs());
        assertTrue(parseAsStored(BUILT_IN, "all", formatVersion).asNewRun().verifiesAll());
    }

    @Test
    void appliesDefaultOfTheModelThatAnOverrideSelects() {
        assertTrue(Scenario.parseJson(BUILT_IN.toJson())
                .asNewRun()
                .withOverrides(List.of("model.jar_sha256='00'"))
                .replaysAll());
        assertTrue(Scenario.parseJson(JAR.toJson())
                .asNewRun()
                .withOverrides(List.of("model={name='wcc'}"))
                .prefersStandbys());
    }

    @Test
    void keepsTrustInJarOfThirdFormatVersion() {
        assertFalse(parseAsStored(JAR, "sampled", 3).asNewRun().replaysAll());
    }

    private static Scenario parseAsStored(Scenario scenario, String mode, int formatVersion) {
        return Scenario.parseJson(scenario.withOverrides(List.of("verify=" + mode))
                .toJson()
                .replaceFirst("\"format_version\":\\d+", "\"format_version\":" + formatVersion));
    }

    @Test
    void refusesStandbyModeForJar() {
        var error = assertThrows(InvalidInputException.class, () -> JAR.withOverrides(List.of("verify=standby")));
        assertTrue(String.valueOf(error.getMessage()).contains("applies to a built-in model"));
    }

    @Test
    void refusesReplayOfBuiltInModel() {
        var error = assertThrows(InvalidInputException.class, () -> BUILT_IN.withOverrides(List.of("verify=replay")));
        assertTrue(String.valueOf(error.getMessage()).contains("applies to a model jar"));
    }

    @Test
    void identifiesInputsOfJarAsEarlierReleasesDid() {
        assertEquals(JAR.withOverrides(List.of("verify=sampled")).formatInputs(), JAR.formatInputs());
    }
}
