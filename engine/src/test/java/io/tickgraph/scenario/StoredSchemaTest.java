package io.tickgraph.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.Column;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredSchemaTest {
    private static final Scenario SCENARIO = Scenario.parseToml("""
            ticks = 1
            [model]
            name = "epidemic"
            start_date = 2020-03-01
            states = ["S", "I"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.02 }]
            seeds = [{ state = "I", fraction = 0.1 }]
            outputs.transitions = true
            outputs.counts = [{ by = ["sex", { attribute = "age", breaks = [18] }], period = "week" }]
            """);

    @TempDir
    Path directory;

    @Test
    void restoresTheDeclarationsOfAModel() throws IOException {
        GraphManifest graph = generateGraph();
        ModelDefinition model = ModelLoader.loadModel(SCENARIO, graph, new byte[0]);
        CounterTable table = model.counterTables().getFirst();
        var expectedTable =
                new CounterTable(0, table.name(), table.groupBy(), table.counters(), List.of(), table.period());
        byte[] encoded = StoredSchema.encodeSchema(model, graph);
        assertEquals(
                new StoredSchema(
                        model.fields(), model.counters(), model.rowTables(), List.of(expectedTable), model.calendar()),
                StoredSchema.decodeSchema(encoded, graph));

        try (var input = new InflaterInputStream(new ByteArrayInputStream(encoded))) {
            String json = new String(input.readAllBytes(), StandardCharsets.UTF_8);
            assertFalse(json.contains('"' + table.groupBy().getFirst().labels().getFirst() + '"'), json);
            assertTrue(json.contains('"' + table.groupBy().getLast().labels().getFirst() + '"'), json);
        }
    }

    /** Fails if a record of the API renames or removes a component, which stored runs still have. */
    @Test
    void decodesTheFirstFormat() throws IOException {
        var encoded = new ByteArrayOutputStream();
        try (var output = new DeflaterOutputStream(encoded)) {
            output.write("""
                    {"fields": [{"index": 0, "name": "f", "type": "INT64", "labels": [], "holdsVertexId": true}],
                     "counters": [{"index": 0, "name": "c", "gauge": true}],
                     "rowTables": [{"index": 0, "name": "r", "idColumnName": "id",
                       "columns": [{"name": "v", "type": "CATEGORY", "labels": ["x"], "holdsVertexId": false}],
                       "cases": {"infectedStates": ["E", "I"], "progressions": [{"from": "E", "to": "I"}]}}],
                     "counterTables": [{"index": 0, "name": "t",
                       "groupBy": [{"index": 1, "name": "age", "type": "INTEGER", "labels": null}],
                       "counters": [{"index": 0, "name": "c", "gauge": true}], "period": {"tickCount": 7, "firstTick": 1}}],
                     "startDate": "2020-03-01", "ticksPerDay": 2}
                    """.getBytes(StandardCharsets.UTF_8));
        }
        List<Counter> counters = List.of(new Counter(0, "c", true));
        var cases = new CaseDefinition(List.of("E", "I"), List.of(new CaseDefinition.Progression("E", "I")));
        var age = new VertexAttribute(1, "age", ValueType.INTEGER, List.of());
        assertEquals(
                new StoredSchema(
                        List.of(new Field(0, "f", FieldType.INT64, List.of(), true)),
                        counters,
                        List.of(new RowTable(0, "r", "id", List.of(Column.ofCategory("v", List.of("x"))), cases)),
                        List.of(new CounterTable(
                                0, "t", List.of(age), counters, List.of(), new CounterTable.Period(7, 1))),
                        new TickCalendar(LocalDate.of(2020, 3, 1), 2)),
                StoredSchema.decodeSchema(encoded.toByteArray(), generateGraph()));
    }

    private GraphManifest generateGraph() throws IOException {
        var generator = new GraphGenerator(GeneratorSpec.of(Profile.REGIONAL, 200, 1, 1));
        List<Attribute> attributes =
                List.of(Attribute.ofCategories("sex", List.of("female", "male")), Attribute.ofInteger("age"));
        return GraphManifest.assembleFromShards(
                new GraphSchema(false, attributes, List.of()),
                generator.writeGraph(directory.resolve("graph")).shards());
    }
}
