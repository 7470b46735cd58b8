package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Stall;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetricsReportTest {
    @ParameterizedTest
    @CsvSource({
        "RUNNING, false, , NONE, ",
        "RUNNING, false, COMMIT_LOG, NONE, commit_log",
        "RUNNING, true, DISK, NONE, user",
        "RUNNING, false, , EXECUTORS, preemption",
        "CANCELLED, true, , NONE, ",
        "CANCELLED, true, DISK, NONE, disk"
    })
    void namesPauseReason(
            RunState phase,
            boolean isPausedByUser,
            Stall.@Nullable Resource resource,
            Lifecycle.Suspension suspension,
            @Nullable String expected) {
        Optional<Stall> stall = Optional.ofNullable(resource).map(lacking -> new Stall(lacking, ""));
        var lifecycle = new Lifecycle(phase, "", isPausedByUser, stall, false, OptionalInt.empty(), suspension);

        assertEquals(Optional.ofNullable(expected), MetricsReport.findPauseReason(lifecycle));
    }
}
