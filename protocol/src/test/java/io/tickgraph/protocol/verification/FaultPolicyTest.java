package io.tickgraph.protocol.verification;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.verification.FaultHistory.Attempts;
import io.tickgraph.protocol.verification.FaultHistory.TickStatus;
import io.tickgraph.scenario.VerificationPolicy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultPolicyTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            PREFERRED,         CORRUPT_MEMORY,   UNCOMMITTED,            false, DISCARD_AS_CORRUPT
            JAR_TWO_PROCESSES, CORRUPT_MEMORY,   UNCOMMITTED,            false, DISCARD_AS_CORRUPT
            PREFERRED,         PERMANENT,        UNCOMMITTED,            false, FAIL
            PREFERRED,         DIFFERENCE,       UNCOMMITTED,            false, DISCARD_AS_CORRUPT
            TWO_MACHINES,      REPLAY_EXCEPTION, UNCOMMITTED,            false, DISCARD_AS_CORRUPT
            PREFERRED,         EXCEPTION,        UNCOMMITTED,            true,  EXECUTE_AGAIN
            PREFERRED,         DIFFERENCE,       COMMITTED,              false, REPLAY_AGAIN
            PREFERRED,         DIFFERENCE,       COMMITTED,              true,  MARK_SUSPECT
            PREFERRED,         REPLAY_EXCEPTION, COMMITTED,              true,  FAIL
            PREFERRED,         DIFFERENCE,       AGREED_BY_TWO_MACHINES, true,  DISCARD_AS_CORRUPT
            SAMPLED,           DIFFERENCE,       UNCOMMITTED,            false, REPLAY_AGAIN
            SAMPLED,           DIFFERENCE,       UNCOMMITTED,            true,  EXECUTE_AGAIN
            SAMPLED,           DIFFERENCE,       COMMITTED,              true,  MARK_SUSPECT
            SAMPLED,           DIFFERENCE,       NOT_COMPARABLE,         true,  FAIL
            JAR_TWO_PROCESSES, DIFFERENCE,       UNCOMMITTED,            false, FAIL
            JAR_TWO_PROCESSES, EXCEPTION,        UNCOMMITTED,            false, FAIL
            JAR_TWO_MACHINES,  DIFFERENCE,       COMMITTED,              false, MARK_SUSPECT
            JAR_TWO_MACHINES,  REPLAY_EXCEPTION, COMMITTED,              false, FAIL
            """)
    void selectsActionForFirstDiscard(
            VerificationPolicy policy, FaultKind kind, TickStatus tick, boolean isRepeated, FaultAction expected) {
        assertEquals(
                expected, FaultPolicy.selectAction(policy, kind, new FaultHistory(tick, isRepeated, Attempts.NONE)));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            DIFFERENCE, 19, 9, 9, 9, DISCARD_AS_CORRUPT
            DIFFERENCE, 20, 0, 0, 0, FAIL
            EXCEPTION,  20, 3, 1, 0, EXECUTE_AGAIN
            EXCEPTION,  0,  1, 1, 1, FAIL
            EXCEPTION,  0,  2, 2, 0, FAIL
            EXCEPTION,  0,  4, 0, 0, FAIL
            """)
    void limitsAttemptsAtUncommittedTicks(
            FaultKind kind,
            int corruptCount,
            int uncommittedCount,
            int tickCount,
            int shardCount,
            FaultAction expected) {
        var attempts = new Attempts(corruptCount, uncommittedCount, tickCount, shardCount);
        var history = new FaultHistory(TickStatus.UNCOMMITTED, true, attempts);

        assertEquals(expected, FaultPolicy.selectAction(VerificationPolicy.PREFERRED, kind, history));
    }
}
