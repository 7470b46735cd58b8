package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.LogLineage;
import io.tickgraph.protocol.LogPosition;
import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class RollbackGuardTest {
    private static final Command COMMAND = new Command.CancelRun(1);

    private final FakeServices environment = new FakeServices();
    private final FakeLog log = new FakeLog();
    private final RollbackGuard guard = new RollbackGuard(environment, log);

    /** A log whose local state catches up with {@code unappliedCount} entries at the next read. */
    private static final class FakeLog implements CommitLog<ClusterState, Command> {
        ClusterState state = ClusterState.INITIAL;
        LogLineage lineage = LogLineage.EMPTY;
        long leaderId = 1;
        int unappliedCount;
        boolean isReachable = true;

        void appendEntries(int count) {
            for (int index = 0; index < count; index++) {
                state = new ClusterStateMachine().apply(state, COMMAND);
                lineage = lineage.appendEntry(lineage.lastIndex() + 1, leaderId);
            }
        }

        @Override
        public ClusterState getLocalState() {
            return state;
        }

        @Override
        public LogLineage getLocalLineage() {
            return lineage;
        }

        @Override
        public void setListener(Runnable listener) {}

        @Override
        public void propose(Command command, Consumer<Optional<ClusterState>> callback) {
            unappliedCount++;
            readLinearizable(callback);
        }

        @Override
        public void readLinearizable(Consumer<Optional<ClusterState>> callback) {
            appendEntries(unappliedCount);
            unappliedCount = 0;
            callback.accept(Optional.of(state).filter(_ -> isReachable));
        }

        @Override
        public Optional<String> getLeaderName() {
            return Optional.empty();
        }
    }

    @BeforeEach
    void commitEntries() {
        log.appendEntries(10);
        environment.runFor(10 * SECOND_NANOS);
    }

    @Test
    void proposesNothingToALogThatIsBehindAWitness() {
        guard.observeWorker("worker-1", new LogWitness(11, LogPosition.NONE));

        assertHalts(() -> guard.propose(COMMAND, _ -> {}));
        assertEquals(10, log.state.sequence());
    }

    @Test
    void haltsIfAWitnessArrivesAfterTheOutdatedLogHasOvertakenIt() {
        LogWitness witness = createWitnessOf(15);
        log.leaderId = 2;
        log.appendEntries(20);

        assertHalts(() -> guard.observeWorker("worker-1", witness));
    }

    @Test
    void haltsWithoutARequestIfTheOutdatedLogOvertakesAWitness() {
        guard.observeCoordinator("coordinator-1", createWitnessOf(15));
        log.leaderId = 2;
        log.unappliedCount = 20;

        assertHalts(guard::verifyWitnesses);
    }

    @Test
    void acceptsTheWitnessOfEntriesThatAreNotYetApplied() {
        guard.observeWorker("worker-1", createWitnessOf(15));
        log.unappliedCount = 5;
        var sequences = new ArrayList<Long>();

        guard.propose(COMMAND, state -> sequences.add(state.orElseThrow().sequence()));
        log.leaderId = 2;
        log.appendEntries(3);
        guard.observeWorker("worker-2", createWitnessOf(12));
        guard.readLinearizable(state -> sequences.add(state.orElseThrow().sequence()));

        assertEquals("[16, 19]", sequences.toString());
    }

    @Test
    void logIsUnreachableFromRepeatedFailuresUntilAProbeSucceeds() {
        log.isReachable = false;
        guard.propose(COMMAND, _ -> {});
        environment.runFor(5 * SECOND_NANOS);
        assertTrue(guard.isReachable());

        guard.verifyWitnesses();
        assertFalse(guard.isReachable());

        log.isReachable = true;
        guard.verifyWitnesses();
        assertTrue(guard.isReachable());
    }

    private static LogWitness createWitnessOf(int entryCount) {
        var original = new FakeLog();
        original.appendEntries(entryCount);
        return new LogWitness(entryCount, original.lineage.getLastPosition());
    }

    private static void assertHalts(Executable operation) {
        String reason =
                String.valueOf(assertThrows(AssertionError.class, operation).getMessage());
        assertTrue(reason.contains("rolled back"), reason);
    }
}
