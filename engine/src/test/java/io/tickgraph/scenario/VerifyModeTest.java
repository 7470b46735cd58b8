package io.tickgraph.scenario;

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
        assertTrue(Scenario.parseJson(JAR.toJson()).getVerificationPolicy().checksDeterminism());
        assertTrue(
                JAR.withOverrides(List.of("verify=all")).getVerificationPolicy().checksDeterminism());
        assertFalse(JAR.withOverrides(List.of("verify=sampled"))
                .getVerificationPolicy()
                .checksDeterminism());
        assertFalse(BUILT_IN.getVerificationPolicy().checksDeterminism());
    }

    @Test
    void replaysForkOfJarThatEarlierReleaseStored() {
        Scenario trusted = JAR.withOverrides(List.of("verify=sampled"));
        Scenario stored =
                Scenario.parseJson(trusted.toJson().replaceFirst("\"format_version\":\\d+", "\"format_version\":2"));

        assertFalse(stored.getVerificationPolicy().checksDeterminism());
        assertTrue(stored.asNewRun().asForkOf(stored, 0).getVerificationPolicy().checksDeterminism());
        Scenario trustedFork = stored.asNewRun().withOverrides(List.of("verify=sampled"));
        assertFalse(Scenario.parseJson(trustedFork.toJson())
                .asNewRun()
                .getVerificationPolicy()
                .checksDeterminism());
    }

    @Test
    void prefersStandbysForBuiltInModelUnlessAnotherModeIsChosen() {
        assertTrue(Scenario.parseJson(BUILT_IN.toJson()).getVerificationPolicy().allowsDeferral());
        assertFalse(JAR.getVerificationPolicy().allowsDeferral());
        for (String mode : List.of("sampled", "all")) {
            String json = BUILT_IN.withOverrides(List.of("verify=" + mode)).toJson();
            assertFalse(
                    Scenario.parseJson(json).asNewRun().getVerificationPolicy().allowsDeferral());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void prefersStandbysOnlyInForksOfStoredRun(int formatVersion) {
        Scenario stored = parseAsStored(BUILT_IN, "sampled", formatVersion);

        assertFalse(stored.getVerificationPolicy().allowsDeferral());
        assertTrue(stored.asNewRun().asForkOf(stored, 0).getVerificationPolicy().allowsDeferral());
        assertEquals(stored.formatInputs(), BUILT_IN.formatInputs());
        assertTrue(parseAsStored(BUILT_IN, "all", formatVersion)
                .asNewRun()
                .getVerificationPolicy()
                .requiresTwoMachines());
    }

    @Test
    void appliesDefaultOfTheModelThatAnOverrideSelects() {
        assertTrue(Scenario.parseJson(BUILT_IN.toJson())
                .asNewRun()
                .withOverrides(List.of("model.jar_sha256='00'"))
                .getVerificationPolicy()
                .checksDeterminism());
        assertTrue(Scenario.parseJson(JAR.toJson())
                .asNewRun()
                .withOverrides(List.of("model={name='wcc'}"))
                .getVerificationPolicy()
                .allowsDeferral());
    }

    @Test
    void keepsTrustInJarOfThirdFormatVersion() {
        assertFalse(parseAsStored(JAR, "sampled", 3)
                .asNewRun()
                .getVerificationPolicy()
                .checksDeterminism());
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
