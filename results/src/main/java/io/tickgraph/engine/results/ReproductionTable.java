package io.tickgraph.engine.results;

import io.tickgraph.engine.results.TableColumn.SqlType;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** The case reproduction number: for each tick, the mean number of people infected by those infected in that tick. */
record ReproductionTable(ScratchDatabase database, RowResultTable transitions) implements ResultTable {
    static final String NAME = "rt";
    static final String SOURCE_NAME = "transitions";
    static final List<TableColumn> SOURCE_COLUMNS = List.of(
            TableColumn.TICK,
            TableColumn.ofLong("pid"),
            new TableColumn("exit_state", SqlType.VARCHAR),
            TableColumn.ofLong("contact_pid"));

    /**
     * A seeded case has no infector, like progression and vaccination. It is recognised as a change from a susceptible
     * state to an infected one. Each infection is attributed to the infector's latest earlier case.
     */
    private static final String QUERY = """
            WITH changes AS MATERIALIZED (
                SELECT c0 AS tick, c1 AS pid, c2 AS state, coalesce(c3, -1) AS infector,
                    lag(c2) OVER history AS previous_state, lead(c0) OVER history AS next_tick
                FROM transitions WINDOW history AS (PARTITION BY c1 ORDER BY c0, c4)),
            infections AS (SELECT * FROM changes WHERE infector >= 0),
            infected_states AS (
                SELECT state FROM infections
                UNION SELECT source.state FROM infections
                ASOF JOIN (SELECT * FROM changes WHERE next_tick IS DISTINCT FROM tick) source
                    ON infections.infector = source.pid AND infections.tick > source.tick),
            susceptible_states AS (SELECT previous_state FROM infections EXCEPT FROM infected_states),
            cases AS (
                SELECT tick, pid FROM changes
                WHERE infector >= 0 OR (state IN (FROM infected_states)
                    AND (previous_state IS NULL OR previous_state IN (FROM susceptible_states)))),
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
    public void writeCsv(Path file, int lastTick) throws IOException, SQLException {
        database.executeSql("CREATE VIEW transitions AS FROM " + transitions.flushRows() + " WHERE c0 <= " + lastTick);
        try (var csv = new CsvWriter(file, TableColumn.listNames(listColumns()));
                Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery(QUERY)) {
            while (rows.next()) {
                long caseCount = rows.getLong(2);
                long secondaryCaseCount = rows.getLong(3);
                csv.writeLong(rows.getInt(1));
                csv.writeLong(caseCount);
                csv.writeLong(secondaryCaseCount);
                csv.writeEncoded(Double.toString((double) secondaryCaseCount / caseCount));
                csv.endRow();
            }
        }
    }
}
