package io.tickgraph.engine.results;

import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.tickgraph.engine.results.TableColumn.SqlType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class CsvEncoderTest {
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
