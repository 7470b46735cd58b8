package io.tickgraph.cli.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.graph.Graph;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportTimeZoneTest {
    @TempDir
    Path directory;

    /** DuckDB reads the time zone of its process once, so the import runs as a subprocess. */
    @Test
    void importsTimestampsInUtc() throws Exception {
        try (var connection = DriverManager.getConnection("jdbc:duckdb:");
                var statement = connection.createStatement()) {
            statement.execute("COPY (SELECT 1 AS id, TIMESTAMPTZ '2020-03-01 23:30:00+00' AS onset) TO '"
                    + directory.resolve("people.parquet") + "'");
        }
        Files.writeString(directory.resolve("edges.csv"), "source,target\n1,1\n");
        new CommandRunner(directory, Map.of("TZ", "Asia/Tokyo"))
                .assertSuccess("graph import edges.csv --people people.parquet --output graph");
        try (Graph graph = Graph.open(directory.resolve("graph"))) {
            assertEquals(
                    List.of("2020-03-01 23:30:00+00"),
                    graph.getManifest().schema().vertexAttributes().getFirst().categories());
        }
    }
}
