package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.results.CsvWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergedCsvWriterTest {
    private static final List<String> TEXTS = List.of("", "12", "a,b", "\"", "two\nlines", "\",\n\"", "Zoë😀", "\r");

    @TempDir
    Path directory;

    @Test
    void copiesQuotedFieldsAcrossBuffers() throws IOException {
        var random = new Random(1);
        var input = new StringBuilder("\"a\nb\",c\n");
        var expectedCopy = new StringBuilder();
        var expectedReordering = new StringBuilder();
        for (int row = 0; row < 100_000; row++) {
            String first = row == 500
                    ? CsvWriter.encodeText("x\n".repeat(2 * MergedCsvWriter.BUFFER_BYTES))
                    : generateField(random);
            String second = generateField(random);
            input.append(first + "," + second + "\n");
            expectedCopy.append("é," + first + "," + second + "\n");
            expectedReordering.append("1,2," + second + ",," + first + ",\n");
        }
        Path inputFile = Files.writeString(directory.resolve("input.csv"), input);
        Path emptyFile = Files.writeString(directory.resolve("empty.csv"), "a,c\n");
        Path mergedFile = directory.resolve("merged.csv");

        String sha256;
        try (var writer = new MergedCsvWriter(mergedFile, List.of("key", "a,b"), _ -> {})) {
            writer.appendFile(inputFile, 2, "é", new int[] {0, 1});
            writer.appendFile(emptyFile, 2, "0", new int[] {0, 1});
            writer.appendFile(inputFile, 2, "1,2", new int[] {1, -1, 0, -1});
            sha256 = writer.finishFile();
        }

        assertEquals(DigestUtils.sha256Hex("key,\"a,b\"\n" + expectedCopy + expectedReordering), sha256);
        assertEquals(sha256, DigestUtils.sha256Hex(Files.readAllBytes(mergedFile)));
    }

    @Test
    void refusesAnIncompleteRow() throws IOException {
        Path inputFile = Files.writeString(directory.resolve("input.csv"), "a\n\"1\n");
        try (var writer = new MergedCsvWriter(directory.resolve("merged.csv"), List.of("key", "a"), _ -> {})) {
            var error = assertThrows(IOException.class, () -> writer.appendFile(inputFile, 1, "0", new int[] {0}));
            assertEquals(inputFile + " ends within a row", error.getMessage());
        }
    }

    private static String generateField(Random random) {
        int index = random.nextInt(TEXTS.size() + 1);
        return index == TEXTS.size() ? "" : CsvWriter.encodeText(TEXTS.get(index));
    }
}
