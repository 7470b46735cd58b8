import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import java.util.concurrent.atomic.AtomicLong;

/** Irreproducible in tick {@code irreproducible_tick} alone, in which it reads a static counter. */
public final class StaticCounterModel implements Model {
    private static final AtomicLong CALL_COUNT = new AtomicLong();

    @Override
    public String getName() {
        return "static-counter";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        int irreproducibleTick =
                builder.getParameters().get("irreproducible_tick").asIntIn(1, 1_000_000);
        Field sum = builder.addField("sum", FieldType.INT64);
        return new VertexProgram() {
            @Override
            public void initialize(Vertex vertex) {
                vertex.stayActive();
            }

            @Override
            public void update(Vertex vertex) {
                long term = vertex.getTick() == irreproducibleTick ? CALL_COUNT.incrementAndGet() : vertex.getTick();
                vertex.setLong(sum, vertex.getLong(sum) + term);
                vertex.stayActive();
            }
        };
    }
}
