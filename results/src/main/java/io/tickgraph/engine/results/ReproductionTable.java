package io.tickgraph.engine.results;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.engine.results.TableColumn.SqlType;
import io.tickgraph.graph.table.FormulaEscape;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;

/** The case reproduction number: for each tick, the mean number of people infected by those infected in that tick. */
record ReproductionTable(ScratchDatabase database, RowResultTable transitions) implements ResultTable {
    static final String NAME = "rt";
    static final String SOURCE_NAME = "transitions";

    /** Selects the cases by a {@link CaseDefinition}, and attributes each infection to the infector's latest earlier case. */
    private static final String QUERY = """
            WITH changes AS MATERIALIZED (
                SELECT c0 AS tick, c1 AS pid, c2 AS state, coalesce(c3, -1) AS infector,
                    lag(c2) OVER (PARTITION BY c1 ORDER BY c0, c4) AS previous_state
                FROM transitions),
            infections AS (SELECT * FROM changes WHERE infector >= 0),
            cases AS (
                SELECT tick, pid FROM changes
                LEFT JOIN progressions ON previous_state = from_state AND state = to_state
                WHERE infector >= 0 OR (state IN (FROM infected_states) AND to_state IS NULL)),
            events AS (
                SELECT tick, false AS is_secondary FROM cases
                UNION ALL SELECT cases.tick, true FROM infections
                ASOF JOIN cases ON infections.infector = cases.pid AND infections.tick > cases.tick)
            SELECT tick, count(*) FILTER (NOT is_secondary), count(*) FILTER (is_secondary)
            FROM events GROUP BY tick ORDER BY tick
            """;

    @Override
    public List<TableColumn> listColumns() {
        return List.of(
                TableColumn.TICK,
                TableColumn.ofLong("cases"),
                TableColumn.ofLong("secondary_cases"),
                new TableColumn("rt", SqlType.DOUBLE));
    }

    @Override
    public void writeCsv(Path file, int lastTick, DateColumn dates) throws IOException, SQLException {
        database.executeSql("CREATE VIEW transitions AS FROM " + transitions.flushRows() + " WHERE c0 <= " + lastTick);
        declareCases(Objects.requireNonNull(transitions.getDeclaration().cases()));
        try (var csv = new CsvWriter(file, TableColumn.listNames(dates.appendColumn(listColumns())));
                Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery(QUERY)) {
            while (rows.next()) {
                long caseCount = rows.getLong(2);
                long secondaryCaseCount = rows.getLong(3);
                csv.writeLong(rows.getInt(1));
                csv.writeLong(caseCount);
                csv.writeLong(secondaryCaseCount);
                csv.writeEncoded(Double.toString((double) secondaryCaseCount / caseCount));
                dates.writeDate(csv, rows.getInt(1));
                csv.endRow();
            }
        }
    }

    private void declareCases(CaseDefinition cases) throws SQLException {
        createView("infected_states(state)", 1, cases.infectedStates().stream().map(List::of));
        createView(
                "progressions(from_state, to_state)",
                2,
                cases.progressions().stream().map(change -> List.of(change.from(), change.to())));
    }

    private void createView(String signature, int columnCount, Stream<List<String>> rows) throws SQLException {
        String sqlName = database.createTable(Collections.nCopies(columnCount, SqlType.VARCHAR));
        DuckDBAppender appender = database.createAppender(sqlName);
        for (List<String> states : rows.distinct().toList()) {
            appender.beginRow();
            for (String state : states) {
                appender.append(FormulaEscape.escapeText(state));
            }
            appender.endRow();
        }
        appender.flush();
        database.executeSql("CREATE VIEW " + signature + " AS FROM " + sqlName);
    }
}
