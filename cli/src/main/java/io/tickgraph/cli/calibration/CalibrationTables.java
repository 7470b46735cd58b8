package io.tickgraph.cli.calibration;

import io.tickgraph.api.TickCalendar;
import io.tickgraph.cli.sweep.TableFile;
import io.tickgraph.results.CsvWriter;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.TableColumn;
import io.tickgraph.results.TableColumn.SqlType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.math3.stat.StatUtils;

/** Writes the CSV files of a calibration. */
final class CalibrationTables {
    static final String SAMPLES_FILE_NAME = "posterior.csv";
    static final String MARGINALS_FILE_NAME = "marginals.csv";
    static final String FIT_FILE_NAME = "fit.csv";

    private static final List<String> QUANTILE_NAMES = List.of("q05", "q25", "median", "q75", "q95");
    private static final int SIGNIFICANT_DIGITS = 10;

    private CalibrationTables() {}

    static void writeTables(Posterior posterior, Path directory, ManifestFile manifest) throws IOException {
        writeSamples(posterior, directory.resolve(SAMPLES_FILE_NAME), manifest);
        writeMarginals(posterior, directory.resolve(MARGINALS_FILE_NAME), manifest);
        writeFit(posterior, directory.resolve(FIT_FILE_NAME), manifest);
    }

    static String formatNumber(double value, int significantDigits) {
        return new BigDecimal(value, new MathContext(significantDigits))
                .stripTrailingZeros()
                .toPlainString();
    }

    private static void writeSamples(Posterior posterior, Path path, ManifestFile manifest) throws IOException {
        List<Prior> priors = posterior.priors();
        var columns = new ArrayList<>(List.of(TableColumn.ofLong("seed")));
        priors.forEach(prior ->
                columns.add(new TableColumn(prior.key(), prior.isInteger() ? SqlType.BIGINT : SqlType.DOUBLE)));
        TableFile.writeTable(path, columns, manifest, csv -> {
            for (Posterior.Member member : posterior.members()) {
                member.formatValues(priors).values().forEach(csv::writeEncoded);
                csv.endRow();
            }
        });
    }

    private static void writeMarginals(Posterior posterior, Path path, ManifestFile manifest) throws IOException {
        var columns = listColumns(List.of(new TableColumn("key", SqlType.VARCHAR)), "mean", "sd");
        TableFile.writeTable(path, columns, manifest, csv -> {
            for (int index = 0; index < posterior.priors().size(); index++) {
                double[] values = posterior.listValues(index);
                csv.writeEncoded(
                        CsvWriter.encodeText(posterior.priors().get(index).key()));
                writeNumbers(csv, StatUtils.mean(values), Math.sqrt(StatUtils.variance(values)));
                writeNumbers(csv, Posterior.computeQuantiles(values));
                csv.endRow();
            }
        });
    }

    private static void writeFit(Posterior posterior, Path path, ManifestFile manifest) throws IOException {
        var columns = listColumns(
                List.of(
                        new TableColumn("counter", SqlType.VARCHAR),
                        new TableColumn("group", SqlType.VARCHAR, true),
                        TableColumn.TICK,
                        new TableColumn("date", SqlType.VARCHAR, true)),
                "observed");
        TableFile.writeTable(path, columns, manifest, csv -> {
            for (Posterior.FittedSeries fitted : posterior.fittedSeries()) {
                int[] ticks = fitted.data().listTicks(fitted.series());
                TickCalendar calendar = fitted.data().calendar();
                List<String> group = fitted.series().group();
                for (int index = 0; index < ticks.length; index++) {
                    csv.writeEncoded(CsvWriter.encodeText(
                            fitted.data().counterSeries().counter().name()));
                    csv.writeEncoded(group.isEmpty() ? "" : CsvWriter.encodeText(String.join(", ", group)));
                    csv.writeLong(ticks[index]);
                    csv.writeEncoded(
                            calendar == null
                                    ? ""
                                    : calendar.getDate(ticks[index]).toString());
                    writeNumbers(csv, fitted.series().values()[index]);
                    writeNumbers(csv, fitted.quantiles().get(index));
                    csv.endRow();
                }
            }
        });
    }

    /** Returns {@code keyColumns}, then {@code numberNames} and the quantiles. */
    private static List<TableColumn> listColumns(List<TableColumn> keyColumns, String... numberNames) {
        return Stream.concat(
                        keyColumns.stream(),
                        Stream.concat(Stream.of(numberNames), QUANTILE_NAMES.stream())
                                .map(name -> new TableColumn(name, SqlType.DOUBLE)))
                .toList();
    }

    private static void writeNumbers(CsvWriter csv, double... values) {
        for (double value : values) {
            csv.writeEncoded(formatNumber(value, SIGNIFICANT_DIGITS));
        }
    }
}
