package io.tickgraph.cli.check;

import io.tickgraph.api.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The result of one tick, as a row of {@code ticks.csv} gives it. */
record ReferenceTick(String digest, List<Long> counters) {
    /** Reads {@code path}, which is a {@code ticks.csv} or its directory. The index of an element is its tick. */
    static List<ReferenceTick> readFile(Path path) throws IOException {
        Path file = Files.isDirectory(path) ? path.resolve("ticks.csv") : path;
        List<ReferenceTick> ticks = new ArrayList<>();
        try (BufferedReader lines = Files.newBufferedReader(file)) {
            if (!Objects.requireNonNullElse(lines.readLine(), "").matches("\uFEFF?tick,digest(,.*)?")) {
                throw new InvalidInputException(
                        file + ":1: expected the header 'tick,digest,...' as 'tickgraph reference' writes it");
            }
            int lineNumber = 1;
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                lineNumber++;
                if (!line.isBlank()) {
                    ticks.add(parseRow(line, ticks.size(), file + ":" + lineNumber));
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

    private static ReferenceTick parseRow(String line, int tick, String location) {
        String[] fields = line.replaceFirst(",[0-9]{4}-[0-9]{2}-[0-9]{2}$", "").split(",", -1);
        String message =
                location + ": expected tick " + tick + ", a digest of 16 hexadecimal digits and integer counters";
        if (fields.length < 2 || !fields[0].equals(Integer.toString(tick)) || !fields[1].matches("[0-9a-f]{16}")) {
            throw new InvalidInputException(message);
        }
        try {
            return new ReferenceTick(
                    fields[1], Arrays.stream(fields).skip(2).map(Long::valueOf).toList());
        } catch (NumberFormatException exception) {
            throw new InvalidInputException(message, exception);
        }
    }
}
