package io.tickgraph.cli.check;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.results.CsvWriter;
import io.tickgraph.server.api.CommittedTick;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** The result of one tick, as a row of {@code ticks.csv} gives it. The counters' names are encoded as in that file. */
record ReferenceTick(String digest, Map<String, Long> counters) {
    private static final Pattern HEADER_FIELD = Pattern.compile(",((?:\"[^\"]*\")+|[^,]*)");

    /** The shared ticks of a fork have its parent's counters: one that it adds is 0, and one that it drops is ignored. */
    boolean matchesTick(CommittedTick tick) {
        var values = new HashMap<String, Long>();
        tick.counters().forEach((name, value) -> values.put(CsvWriter.encodeText(name), value));
        return digest.equals(tick.digest())
                && counters.entrySet().stream()
                        .allMatch(counter -> counter.getValue().equals(values.getOrDefault(counter.getKey(), 0L)));
    }

    /** Returns the counters of {@code tick} that this row lacks. A row with only a digest lacks none. */
    List<String> listMissingCounters(CommittedTick tick) {
        return tick.counters().keySet().stream()
                .filter(name -> !counters.isEmpty() && !counters.containsKey(CsvWriter.encodeText(name)))
                .sorted()
                .toList();
    }

    /** Reads {@code path}, which is a {@code ticks.csv} or its directory. The index of an element is its tick. */
    static List<ReferenceTick> readFile(Path path) throws IOException {
        Path file = Files.isDirectory(path) ? path.resolve("ticks.csv") : path;
        List<ReferenceTick> ticks = new ArrayList<>();
        try (BufferedReader lines = Files.newBufferedReader(file)) {
            String header = Objects.requireNonNullElse(lines.readLine(), "");
            if (!header.matches("\uFEFF?tick,digest(,.*)?")) {
                throw new InvalidInputException(
                        file + ":1: expected the header 'tick,digest,...' as 'tickgraph reference' writes it");
            }
            List<String> names = HEADER_FIELD
                    .matcher(header)
                    .results()
                    .skip(1)
                    .map(field -> field.group(1))
                    .toList();
            int lineNumber = 1;
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                lineNumber++;
                if (!line.isBlank()) {
                    ticks.add(parseRow(line, names, ticks.size(), file + ":" + lineNumber));
                }
            }
        } catch (CharacterCodingException exception) {
            throw new InvalidInputException(file + ": the reference is not UTF-8 text", exception);
        }
        if (ticks.isEmpty()) {
            throw new InvalidInputException(file + ": the reference has no tick");
        }
        return ticks;
    }

    private static ReferenceTick parseRow(String line, List<String> names, int tick, String location) {
        String[] fields = line.replaceFirst(",[0-9]{4}-[0-9]{2}-[0-9]{2}$", "").split(",", -1);
        String message =
                location + ": expected tick " + tick + ", a digest of 16 hexadecimal digits and integer counters";
        if (fields.length < 2
                || fields.length > 2 + names.size()
                || !fields[0].equals(Integer.toString(tick))
                || !fields[1].matches("[0-9a-f]{16}")) {
            throw new InvalidInputException(message);
        }
        try {
            var counters = new LinkedHashMap<String, Long>();
            for (int index = 2; index < fields.length; index++) {
                counters.put(names.get(index - 2), Long.valueOf(fields[index]));
            }
            return new ReferenceTick(fields[1], counters);
        } catch (NumberFormatException exception) {
            throw new InvalidInputException(message, exception);
        }
    }
}
