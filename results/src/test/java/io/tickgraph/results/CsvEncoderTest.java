package io.tickgraph.results;

import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.tickgraph.results.TableColumn.SqlType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class CsvEncoderTest {
    /** {@code verify} compares the bytes of the state files that earlier releases wrote. */
    @Test
    void quotesLeadingPercentSignOnlyOnRequest() throws IOException {
        var format = ColumnFormat.ofLabels(new TableColumn("id", SqlType.VARCHAR), List.of("%C3"));
        var output = new ByteArrayOutputStream();
        new CsvEncoder(List.of(format, format.withQuotedComments()), output)
                .encodeBlock(new long[2], 2)
                .run();
        new CsvEncoder(List.of(format.withQuotedComments(), format), output)
                .encodeBlock(new long[2], 2)
                .run();

        assertIterableEquals(
                List.of("id,id", "%C3,\"%C3\"", "id,id", "\"%C3\",%C3"),
                output.toString(StandardCharsets.UTF_8).lines().toList());
    }

    @Test
    void formatsDoublesLikeTheJdk() throws IOException {
        var random = new Random(1);
        DoubleStream decimals = DoubleStream.generate(() ->
                random.nextLong((long) Math.pow(10, random.nextInt(1, 18))) / Math.pow(10, random.nextInt(11)));
        double[] values = DoubleStream.concat(
                        DoubleStream.of(0, 1e-3, 1e7, 9_999_999.99999999, Double.NaN, Double.POSITIVE_INFINITY),
                        decimals.limit(200_000))
                .flatMap(value -> DoubleStream.of(value, -value, Math.nextUp(value), Math.nextDown(value)))
                .toArray();
        long[] bits =
                DoubleStream.of(values).mapToLong(Double::doubleToLongBits).toArray();

        var output = new ByteArrayOutputStream();
        new CsvEncoder(List.of(ColumnFormat.ofNumbers(new TableColumn("x", SqlType.DOUBLE))), output)
                .encodeBlock(bits, bits.length)
                .run();

        assertIterableEquals(
                DoubleStream.of(values).mapToObj(Double::toString).toList(),
                output.toString(StandardCharsets.UTF_8).lines().skip(1).toList());
    }
}
