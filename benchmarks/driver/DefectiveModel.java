import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import java.util.ArrayList;
import java.util.List;

/** The model jar of sharing.py. The parameter {@code defect} is {@code none}, {@code loop} or {@code leak}. */
public final class DefectiveModel implements Model {
    private static final int FIRST_DEFECTIVE_TICK = 3;
    private static final ThreadLocal<List<byte[]>> LEAKED_ARRAYS = ThreadLocal.withInitial(ArrayList::new);

    @Override
    public String getName() {
        return "defective";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        builder.addField("unused", FieldType.INT32);
        return new Program(builder.getParameters().get("defect").asString());
    }

    private record Program(String defect) implements VertexProgram {
        @Override
        public void initialize(Vertex vertex) {
            vertex.stayActive();
        }

        @Override
        public void update(Vertex vertex) {
            vertex.stayActive();
            if (vertex.getTick() < FIRST_DEFECTIVE_TICK) {
                return;
            }
            while (defect.equals("loop")) {
                Thread.onSpinWait();
            }
            if (defect.equals("leak")) {
                LEAKED_ARRAYS.get().add(new byte[64 << 10]);
            }
        }
    }
}
