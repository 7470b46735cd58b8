package io.tickgraph.cli.run;

import io.tickgraph.api.Column;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import java.util.List;

/** At the vertex {@code person}, emits the id {@code partner} and a number that is no id, or fails. */
public final class PartnerModel implements Model {
    record Program(long personId, long partnerId, RowTable partners, boolean fails) implements VertexProgram {
        @Override
        public void initialize(Vertex vertex) {
            if (vertex.getId() != personId) {
                return;
            }
            if (fails) {
                throw new IllegalStateException("fails=true");
            }
            vertex.emitRow(partners, partnerId);
            vertex.emitRow(partners, -1);
        }

        @Override
        public void update(Vertex vertex) {}
    }

    @Override
    public String getName() {
        return "partner";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        if (builder.getParameters().get("prints").asBooleanOr(false)) {
            System.out.println("Configured the model");
        }
        return new Program(
                builder.requireVertexId(builder.getParameters().get("person")),
                builder.requireVertexId(builder.getParameters().get("partner")),
                builder.addRowTable("partners", "id", List.of(Column.ofVertexId("partner"))),
                builder.getParameters().get("fails").asBooleanOr(false));
    }
}
