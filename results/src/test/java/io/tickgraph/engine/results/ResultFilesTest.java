package io.tickgraph.engine.results;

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
import io.tickgraph.engine.scenario.OutputFormat;
import io.tickgraph.engine.scenario.StateView;
import io.tickgraph.graph.IdDictionary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultFilesTest {
    private static final List<OutputFormat> ALL_FORMATS = List.of(OutputFormat.values());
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
            try (var tables = new OutputTables(
                    directory.resolve("stride" + stride),
                    List.of(TRANSITIONS),
                    List.of(),
                    ALL_FORMATS,
                    IdDictionary.EMPTY)) {
                for (int position = 0; position < rowCount; position++) {
                    int row = (int) (position * stride % rowCount);
                    long infectorId = Math.floorMod(Hashing.mix64(row), 10_000);
                    tables.acceptRow(row / 10_000, TRANSITIONS, row % 10_000, new long[] {row % 5, infectorId});
                }
                tables.commitFiles(29);
            }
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
        Path output = directory.resolve("it's [a]; c0=1%");
        try (var tables = new OutputTables(output, List.of(table), List.of(), ALL_FORMATS, IdDictionary.EMPTY)) {
            for (long value : new long[] {6, 5, 4, 3, 2, 1, 0, Column.NULL}) {
                tables.acceptRow(0, table, 9, new long[] {value, Double.doubleToLongBits(-0.0)});
            }
            tables.commitFiles(0);
        }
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
    void gaugesCarryForwardThroughTicksWithoutOutput() throws IOException {
        var region = new VertexAttribute(0, "region", ValueType.CATEGORY, List.of("east", "north", "west"));
        var table = new CounterTable(
                0, "counts", List.of(region), List.of(new Counter(0, "I", true), new Counter(1, "new_I", false)));
        try (var tables =
                new OutputTables(directory, List.of(), List.of(table), List.of(OutputFormat.CSV), IdDictionary.EMPTY)) {
            long[][] updates = {{2, 0, 1, 1}, {0, 2, 2, 2}, {0, 2, 3, 3}, {1, 1, 4, 0}, {1, 1, -4, 0}, {3, 2, 9, 9}};
            for (long[] update : updates) {
                tables.acceptCounterDeltas(
                        (int) update[0], table, new long[] {update[1]}, new long[] {update[2], update[3]});
            }
            tables.commitFiles(2);
        }
        assertEquals(
                List.of("tick,region,I,new_I", "0,west,5,5", "1,west,5,0", "2,east,1,1", "2,west,5,0"),
                Files.readAllLines(directory.resolve("counts.csv")));
        assertEquals(List.of("counts.csv"), listFileNames());
    }

    @Test
    void rtCountsSeedsAndReinfectionsButNotVaccination() throws IOException {
        String history = "0 1 I -1,0 9 V -1,1 2 E 1,2 2 I -1,2 3 E 1,3 1 R -1,4 1 S -1,4 3 R -1,5 1 E 2,5 3 S -1,"
                + "6 1 I -1,7 3 I -1,7 4 E 1,8 5 E 3,8 1 R -1,9 1 I -1,9 9 E -1";
        try (var tables =
                new OutputTables(directory, List.of(TRANSITIONS), List.of(), ALL_FORMATS, IdDictionary.EMPTY)) {
            for (String row : history.split(",", -1)) {
                String[] fields = row.split(" ", -1);
                long[] values = {STATES.indexOf(fields[2]), Long.parseLong(fields[3])};
                tables.acceptRow(Integer.parseInt(fields[0]), TRANSITIONS, Long.parseLong(fields[1]), values);
            }
            tables.commitFiles(9);
        }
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
        try (var tables =
                new OutputTables(directory, List.of(TRANSITIONS), List.of(), ALL_FORMATS, IdDictionary.EMPTY)) {
            tables.commitFiles(3);
        }
        assertEquals("tick,pid,exit_state,contact_pid\n", Files.readString(directory.resolve("transitions.csv")));
        assertEquals(List.of(), readParquet(directory.resolve("rt.parquet")));
    }

    private List<String> listFileNames() throws IOException {
        try (var files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    private static List<String> readParquet(Path file) throws SQLException {
        var lines = new ArrayList<String>();
        try (var connection = DriverManager.getConnection("jdbc:duckdb:");
                var statement = connection.createStatement();
                var rows = statement.executeQuery("FROM " + ScratchDatabase.quoteLiteral(file))) {
            while (rows.next()) {
                var values = new ArrayList<String>();
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    values.add(String.valueOf(rows.getObject(column)));
                }
                lines.add(String.join(",", values));
            }
        }
        return lines;
    }
}
