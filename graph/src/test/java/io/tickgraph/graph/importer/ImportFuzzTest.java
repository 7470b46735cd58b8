package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A mutated file yields a valid graph or an {@link InvalidInputException}. -Dfuzz.iterations lengthens the test. */
final class ImportFuzzTest extends ImportFixture {
    private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 60);
    private static final String PEOPLE = "id,age,risk,town\n1,30,0.5,\"a, b\"\n2,4,1e-3,007\n3,70,2,c\n";
    private static final List<String> TOKENS = List.of(
            "\"",
            ",",
            ";",
            "\t",
            " ",
            "\n",
            "\r",
            "#",
            "%",
            "-",
            ".",
            "e",
            "0",
            "1",
            "{",
            "|",
            "\0",
            "\u00ff",
            "NA",
            "1e999",
            "9223372036854775807",
            "99999999999999999999");

    static Stream<Arguments> listSamples() {
        return Stream.of(
                Arguments.of(ImportFormat.CSV, "source,target,weight,layer\n1,2,0.5,\"a,b\"\n2,3,1,c\n"),
                Arguments.of(ImportFormat.SNAP, FormatImportTest.SNAP),
                Arguments.of(ImportFormat.GRAPHALYTICS, "1 2 0.5\n2 3 1\n"),
                Arguments.of(ImportFormat.SOCIOPATTERNS, FormatImportTest.SOCIOPATTERNS),
                Arguments.of(ImportFormat.EPIHIPER, FormatImportTest.EPIHIPER),
                Arguments.of(ImportFormat.MATRIX_MARKET, FormatImportTest.MATRIX_MARKET),
                Arguments.of(ImportFormat.METIS, FormatImportTest.METIS));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listSamples")
    void handlesMutatedEdges(ImportFormat format, String sample) throws IOException {
        checkMutations(sample, file -> {
            ImportOptions options = createOptions(file);
            options.format = format;
            options.directed = false;
            return options;
        });
    }

    @Test
    void handlesMutatedPeople() throws IOException {
        ImportOptions options = createOptions("edges.csv", "1,2\n");
        options.missingValue = 0L;
        checkMutations(PEOPLE, file -> {
            options.peoplePaths = List.of(file);
            return options;
        });
    }

    private void checkMutations(String sample, Function<Path, ImportOptions> optionsFactory) throws IOException {
        int rejectionCount = 0;
        for (int seed = 0; seed < ITERATION_COUNT; seed++) {
            String content = mutateText(sample, new SplittableRandom(seed));
            ImportOptions options =
                    optionsFactory.apply(writeFile("mutated", content.getBytes(StandardCharsets.ISO_8859_1)));
            options.shardCount = 1 + seed % 3;
            try {
                runImport(options);
            } catch (InvalidInputException exception) {
                assertContains(exception.toString(), "mutated");
                rejectionCount++;
                continue;
            } catch (IOException | RuntimeException exception) {
                throw new AssertionError("Unexpected exception for seed=" + seed + ", content:\n" + content, exception);
            }
            Graph.open(options.outputDirectory).close();
        }
        assertTrue(rejectionCount > 0 && rejectionCount < ITERATION_COUNT, "rejectionCount=" + rejectionCount);
    }

    private static String mutateText(String sample, SplittableRandom random) {
        var text = new StringBuilder(sample);
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            int offset = random.nextInt(text.length() + 1);
            switch (random.nextInt(6)) {
                case 0 -> text.setLength(offset);
                case 1 -> text.delete(offset, offset + random.nextInt(1, 8));
                case 2 -> text.replace(offset, offset + 1, Character.toString(random.nextInt(256)));
                default -> text.insert(offset, TOKENS.get(random.nextInt(TOKENS.size())));
            }
        }
        return text.toString();
    }
}
