package io.tickgraph.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.Column;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.scenario.OutputFormat;
import io.tickgraph.scenario.OutputSink;
import io.tickgraph.scenario.StateView;
import io.tickgraph.scenario.StoredSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultFilesTest {
    private static final ResultSelection ALL = ResultSelection.selectAll(List.of(OutputFormat.values()));
    private static final List<String> STATES = List.of("S", "E", "I", "R", "V");
    private static final RowTable TRANSITIONS = new RowTable(
            0,
            "transitions",
            "pid",
            List.of(Column.ofCategory("exit_state", STATES), Column.ofInteger("contact_pid")),
            new CaseDefinition(List.of("E", "I"), List.of(new CaseDefinition.Progression("E", "I"))));

    @TempDir
    Path directory;

    /** Each row holds a vertex id, then the bits of each field. */
    private record Rows(long[]... rows) implements StateView {
        @Override
        public int getVertexCount() {
            return rows.length;
        }

        @Override
        public long getVertexId(int index) {
            return rows[index][0];
        }

        @Override
        public long getFieldBits(int index, int fieldIndex) {
            return rows[index][1 + fieldIndex];
        }
    }

    /** Accepts output in any order of ticks. */
    private static final class RecordedOutput {
        private final NavigableMap<Integer, List<Consumer<OutputSink>>> callsByTick = new TreeMap<>();

        void addRow(int tick, RowTable table, long vertexId, long... values) {
            getCalls(tick).add(sink -> sink.acceptRow(tick, table, vertexId, values));
        }

        void addDeltas(int tick, CounterTable table, long group, long... deltas) {
            getCalls(tick).add(sink -> sink.acceptCounterDeltas(tick, table, new long[] {group}, deltas));
        }

        void writeTables(
                Path directory,
                List<RowTable> rowTables,
                List<CounterTable> counterTables,
                ResultSelection selection,
                int lastTick)
                throws IOException {
            var schema = new StoredSchema(List.of(), List.of(), rowTables, counterTables, null);
            try (var tables = new OutputTables(
                    directory, new TreeMap<>(Map.of(0, schema)), selection, IdDictionary.EMPTY, 10_000)) {
                for (int tick : callsByTick.headMap(lastTick, true).keySet()) {
                    tables.appendTick(tick, sink -> getCalls(tick).forEach(call -> call.accept(sink)));
                }
                tables.commitFiles(lastTick);
            }
        }

        private List<Consumer<OutputSink>> getCalls(int tick) {
            return callsByTick.computeIfAbsent(tick, _ -> new ArrayList<>());
        }
    }

    @Test
    void uncommittedTicksLeaveTheExistingFileUnchanged() throws IOException {
        try (var writer = new TicksWriter(directory, List.of("a,b"))) {
            writer.writeTick(0, 255, new long[] {-1});
            writer.commitFile(directory.resolve("ticks.csv"));
        }
        try (var writer = new TicksWriter(directory, List.of())) {
            writer.writeTick(0, 0, new long[0]);
            assertThrows(IllegalArgumentException.class, () -> writer.writeTick(2, 0, new long[0]));
        }
        assertEquals("tick,digest,\"a,b\"\n0,00000000000000ff,-1\n", Files.readString(directory.resolve("ticks.csv")));
        assertEquals(List.of("ticks.csv"), listFileNames());
    }

    @Test
    void stateIsMergedByIdAndFormattedByType() throws IOException, SQLException {
        var fields = List.of(
                new Field(0, "state", FieldType.UINT8, STATES),
                new Field(1, "signed", FieldType.INT32, List.of()),
                new Field(2, "unsigned", FieldType.UINT64, List.of()),
                new Field(3, "real", FieldType.DOUBLE, List.of()));
        var first = new Rows(
                new long[] {1, 2, 0xFFFFFFFFL, -1, Double.doubleToLongBits(1e-5)},
                new long[] {Long.MAX_VALUE, 0, 0, 0, 0});
        var second = new Rows(new long[] {5, 1, 7, 8, Double.doubleToLongBits(Double.POSITIVE_INFINITY)});
        StateFile.writeViews(
                directory.resolve("state.csv"), fields, List.of(second, new Rows(), first), IdDictionary.EMPTY);
        StateFile.writeViews(directory.resolve("state.parquet"), fields, List.of(first, second), IdDictionary.EMPTY);

        var expected = List.of(
                "id,state,signed,unsigned,real",
                "1,I,-1,18446744073709551615,1.0E-5",
                "5,E,7,8,Infinity",
                "9223372036854775807,S,0,0,0.0");
        assertEquals(expected, Files.readAllLines(directory.resolve("state.csv")));
        assertEquals(expected.subList(1, 4), readParquet(directory.resolve("state.parquet")));
        assertThrows(
                IOException.class,
                () -> StateFile.writeViews(
                        directory.resolve("twice.csv"), fields, List.of(first, first), IdDictionary.EMPTY));
        assertEquals(List.of("state.csv", "state.parquet"), listFileNames());
    }

    @Test
    void rowFilesDoNotDependOnArrivalOrder() throws IOException {
        int rowCount = 300_007;
        for (long stride : new long[] {1, 7919}) {
            var output = new RecordedOutput();
            for (int position = 0; position < rowCount; position++) {
                int row = (int) (position * stride % rowCount);
                long infectorId = Math.floorMod(Hashing.mix64(row), 10_000);
                output.addRow(row / 10_000, TRANSITIONS, row % 10_000, row % 5, infectorId);
            }
            output.writeTables(directory.resolve("stride" + stride), List.of(TRANSITIONS), List.of(), ALL, 29);
        }
        for (String name : List.of("transitions.csv", "transitions.parquet", "rt.csv", "rt.parquet")) {
            assertEquals(
                    -1,
                    Files.mismatch(directory.resolve("stride1", name), directory.resolve("stride7919", name)),
                    name);
        }
        List<String> lines = Files.readAllLines(directory.resolve("stride1/transitions.csv"));
        assertEquals(300_001, lines.size());
        assertEquals(List.of("tick,pid,exit_state,contact_pid", "0,0,S,0"), lines.subList(0, 2));
    }

    @Test
    void labelsStayTextInCsvAndAreExactInParquet() throws IOException, SQLException {
        var labels = List.of("", "a,\"b\"", "=1+1", "'=1", "-1", "x\r\ny", "é'); --");
        var table = new RowTable(0, "rows", "c0", List.of(Column.ofCategory("la\"bel'", labels), Column.ofReal("x")));
        Path output = directory.resolve("it's \\[a]; c0=1%");
        var rows = new RecordedOutput();
        for (long value : new long[] {6, 5, 4, 3, 2, 1, 0, Column.NULL}) {
            rows.addRow(0, table, 9, value, Double.doubleToLongBits(-0.0));
        }
        rows.writeTables(output, List.of(table), List.of(), ALL, 0);
        var csvFields = List.of("é'); --", "\"x\r\ny\"", "-1", "''=1", "'=1+1", "\"a,\"\"b\"\"\"", "\"\"", "");
        assertEquals(
                "tick,c0,\"la\"\"bel'\",x\n0,9," + String.join(",-0.0\n0,9,", csvFields) + ",-0.0\n",
                Files.readString(output.resolve("rows.csv")));
        var expected = new ArrayList<>(labels.reversed());
        expected.add("null");
        expected.replaceAll(label -> "0,9," + label + ",-0.0");
        assertEquals(
                expected, readParquet(Files.move(output.resolve("rows.parquet"), directory.resolve("rows.parquet"))));
    }

    @Test
    void namesThatDifferOnlyInCaseGetASuffixExceptInTheCsvOfCounters() throws IOException, SQLException {
        var rows = new RowTable(
                0,
                "rows",
                "",
                Stream.of("x", "X", "x_1", "é", "É").map(Column::ofInteger).toList());
        var counts =
                new CounterTable(0, "counts", List.of(), List.of(new Counter(0, "s", true), new Counter(1, "S", true)));
        new RecordedOutput().writeTables(directory, List.of(rows), List.of(counts), ALL, 0);

        assertEquals("tick,x,X_1,x_1_1,é,É\n", Files.readString(directory.resolve("rows.csv")));
        assertEquals("tick,s,S\n", Files.readString(directory.resolve("counts.csv")));
        assertEquals(
                List.of("schema", "tick", "s", "S_1"),
                TableWriterTest.queryFile("SELECT name FROM parquet_schema(%s)", directory.resolve("counts.parquet")));
    }

    @Test
    void gaugesCarryForwardThroughTicksWithoutOutput() throws IOException {
        var region = new VertexAttribute(0, "region", ValueType.CATEGORY, List.of("east", "north", "west"));
        var table = new CounterTable(
                0, "counts", List.of(region), List.of(new Counter(0, "I", true), new Counter(1, "new_I", false)));
        var output = new RecordedOutput();
        long[][] updates = {{2, 0, 1, 1}, {0, 2, 2, 2}, {0, 2, 3, 3}, {1, 1, 4, 0}, {1, 1, -4, 0}, {3, 2, 9, 9}};
        for (long[] update : updates) {
            output.addDeltas((int) update[0], table, update[1], update[2], update[3]);
        }
        output.writeTables(
                directory, List.of(), List.of(table), ResultSelection.selectAll(List.of(OutputFormat.CSV)), 2);
        assertEquals(
                List.of("tick,region,I,new_I", "0,west,5,5", "1,west,5,0", "2,east,1,1", "2,west,5,0"),
                Files.readAllLines(directory.resolve("counts.csv")));
        assertEquals(List.of("counts.csv"), listFileNames());
    }

    @Test
    void rangeHasExactlyTheRowsOfTheWholeTables() throws IOException {
        var region = new VertexAttribute(0, "region", ValueType.INTEGER, List.of());
        var counters = List.of(new Counter(0, "I", true), new Counter(1, "new_I", false));
        var counterTables = List.of(
                new CounterTable(0, "daily", List.of(region), counters),
                new CounterTable(1, "weekly", List.of(region), counters, List.of(), new CounterTable.Period(7, 2)));
        var random = new Random(1);
        var output = new RecordedOutput();
        for (int index = 0; index < 400; index++) {
            int tick = 2 * random.nextInt(15);
            output.addRow(tick, TRANSITIONS, random.nextInt(50), random.nextInt(5), random.nextInt(-50, 50));
            output.addDeltas(tick, counterTables.get(index % 2), random.nextInt(20), random.nextInt(-3, 4), 1);
        }
        output.writeTables(directory, List.of(TRANSITIONS), counterTables, ALL, 31);

        for (int[] range : new int[][] {{0, 0}, {5, 17}, {8, 8}, {9, 30}, {30, 31}, {20, 99}}) {
            Path selected = directory.resolve(Arrays.toString(range));
            var selection = new ResultSelection(null, List.of(OutputFormat.CSV), range[0], range[1]);
            output.writeTables(selected, List.of(TRANSITIONS), counterTables, selection, 31);
            for (String name : List.of("transitions.csv", "rt.csv", "daily.csv", "weekly.csv")) {
                assertEquals(
                        Files.readAllLines(directory.resolve(name)).stream()
                                .filter(line -> line.startsWith("tick,")
                                        || selection.containsTick(Integer.parseInt(line.split(",", -1)[0])))
                                .toList(),
                        Files.readAllLines(selected.resolve(name)),
                        selected + " " + name);
            }
        }
    }

    /** The ids are indexes, partly indexes, or all in the hash table. */
    @ParameterizedTest
    @ValueSource(longs = {1, 5_000, 1L << 58})
    void rtCountsSeedsAndReinfectionsButNotVaccination(long idFactor) throws IOException {
        String history = "0 1 I -1,0 9 V -1,1 2 E 1,2 2 I -1,2 3 E 1,3 1 R -1,4 1 S -1,4 3 R -1,5 1 E 2,5 3 S -1,"
                + "6 1 I -1,7 3 I -1,7 4 E 1,8 5 E 3,8 1 R -1,9 1 I -1,9 9 E -1";
        var output = new RecordedOutput();
        for (String row : history.split(",", -1)) {
            String[] fields = row.split(" ", -1);
            output.addRow(
                    Integer.parseInt(fields[0]),
                    TRANSITIONS,
                    idFactor * Long.parseLong(fields[1]),
                    STATES.indexOf(fields[2]),
                    idFactor * Long.parseLong(fields[3]));
        }
        output.writeTables(directory, List.of(TRANSITIONS), List.of(), ALL, 9);
        assertEquals(
                List.of(
                        "tick,cases,secondary_cases,rt",
                        "0,1,2,2.0",
                        "1,1,1,1.0",
                        "2,1,0,0.0",
                        "5,1,1,1.0",
                        "7,2,1,0.5",
                        "8,1,0,0.0",
                        "9,2,0,0.0"),
                Files.readAllLines(directory.resolve("rt.csv")));
    }

    @Test
    void tableWithoutRowsHasAHeader() throws IOException, SQLException {
        new RecordedOutput().writeTables(directory, List.of(TRANSITIONS), List.of(), ALL, 3);
        assertEquals("tick,pid,exit_state,contact_pid\n", Files.readString(directory.resolve("transitions.csv")));
        assertEquals(List.of(), readParquet(directory.resolve("rt.parquet")));
    }

    private List<String> listFileNames() throws IOException {
        try (var files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    private static List<String> readParquet(Path file) throws SQLException {
        return TableWriterTest.queryFile("FROM %s", file);
    }
}
