package io.tickgraph.scenario;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexProgram;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpectedTrafficTest {
    @ParameterizedTest
    @CsvSource({"-1, 1", "NaN, 1", "1, 0"})
    void refusesInvalidExpectedTraffic(double bytesPerEdge, int tickCount) {
        var model = new Model() {
            @Override
            public String getName() {
                return "invalid";
            }

            @Override
            public VertexProgram configure(ModelBuilder builder) {
                builder.setExpectedTraffic(bytesPerEdge, tickCount);
                throw new AssertionError("The traffic was accepted");
            }
        };
        Parameter parameters =
                Scenario.parseToml("ticks = 0\nmodel.name = 'invalid'").createModelParameters();
        var graph = new GraphSchema(1, 0, false, 0, List.of(), List.of());
        InvalidInputException exception =
                assertThrows(InvalidInputException.class, () -> ModelDefinition.configure(model, parameters, graph, 1));
        assertTrue(String.valueOf(exception.getMessage())
                .contains("bytesPerEdge=" + bytesPerEdge + " and tickCount=" + tickCount));
    }
}
