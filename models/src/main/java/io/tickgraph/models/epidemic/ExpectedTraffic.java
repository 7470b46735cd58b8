package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.api.event.EventProgram;
import java.util.BitSet;
import java.util.List;

/** The traffic of an epidemic, for the estimate of a run's disk; see journal/admission.md. */
final class ExpectedTraffic {
    /** Measured as 0.02 to 0.07 under {@code per_tick}, with 3 to 7% of the people infectious. It also covers attempts with a payload. */
    private static final double BYTES_PER_EDGE = 0.04;

    /** Measured as 0.005 for attempts without a payload. */
    private static final double UNIFORM_ATTEMPT_BYTES_PER_EDGE = 0.006;

    /** At that prevalence, every person is infected about once in this many ticks. */
    private static final int SINGLE_OUTBREAK_TICK_COUNT = 120;

    private ExpectedTraffic() {}

    static void declareTraffic(ModelBuilder builder, Stage stage, VertexProgram program) {
        boolean hasUniformAttempts =
                program instanceof EventProgram events && events.getTables().uniformHazards() != null;
        boolean hasDemography = stage.model().get("demography").isPresent();
        builder.setExpectedTraffic(
                hasUniformAttempts ? UNIFORM_ATTEMPT_BYTES_PER_EDGE : BYTES_PER_EDGE,
                hasDemography || allowsReinfection(stage) ? Integer.MAX_VALUE : SINGLE_OUTBREAK_TICK_COUNT);
    }

    private static boolean allowsReinfection(Stage stage) {
        List<Disease.Transmission> transmissions = stage.disease().transmissions();
        var graph = new StateGraph();
        graph.addTransmissions(stage);
        stage.disease().transitions().forEach(transition -> graph.addChange(transition.from(), transition.to()));
        BitSet laterStates = graph.findReachable(transmissions.stream().mapToInt(Disease.Transmission::to));
        return transmissions.stream()
                .anyMatch(transmission -> transmission.from().intersects(laterStates));
    }
}
