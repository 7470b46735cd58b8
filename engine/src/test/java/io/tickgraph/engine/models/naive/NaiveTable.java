package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads a comma-separated table with a header. Its only age bands are {@code <40} and {@code 40+}. */
final class NaiveTable {
    private NaiveTable() {}

    static List<Map<String, String>> parseRows(JsonNode table) {
        List<String[]> lines =
                table.asText().lines().map(line -> line.split(",", -1)).toList();
        String[] header = lines.getFirst();
        return lines.stream()
                .skip(1)
                .map(line -> IntStream.range(0, header.length)
                        .boxed()
                        .collect(Collectors.toMap(column -> header[column], column -> line[column])))
                .toList();
    }

    static int getInteger(Map<String, String> row, String column) {
        return Integer.parseInt(row.getOrDefault(column, ""));
    }

    /** Returns the rows that apply to {@code person}. */
    static List<Map<String, String>> selectRows(List<Map<String, String>> rows, Person person) {
        Map<String, String> labels = Map.of(
                "region", person.getLabel("region"),
                "sex", person.getLabel("sex"),
                "age", person.getNumber("age") < 40 ? "<40" : "40+");
        return rows.stream()
                .filter(row -> labels.entrySet().stream()
                        .allMatch(label -> label.getValue().equals(row.getOrDefault(label.getKey(), label.getValue()))))
                .toList();
    }
}
