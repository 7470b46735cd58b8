package io.tickgraph.cli.calibration;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.cli.sweep.CounterSeries;
import io.tickgraph.scenario.ObservationModel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of one {@code [observed]} table.
 *
 * @param counterSeries reads the simulated values; its intervals ascend
 * @param description says which rows of the file are used
 */
record ObservedData(
        Parameter source,
        ObservationModel observationModel,
        CounterSeries counterSeries,
        @Nullable TickCalendar calendar,
        List<Series> series,
        String description) {
    /** The values of one group, and the ascending indexes of their intervals in {@code counterSeries}. */
    record Series(List<String> group, int[] intervalIndexes, double[] values) {}

    /** Returns the simulated values of each series in each run, indexed by series, run and observation. */
    double[][][] readSimulatedValues(List<Path> runDirectories) throws IOException {
        double[][][] values = new double[series.size()][runDirectories.size()][];
        boolean[] isRecorded = new boolean[series.size()];
        double[] zeros = new double[counterSeries.intervals().size()];
        for (int run = 0; run < runDirectories.size(); run++) {
            Map<List<String>, double[]> valuesByGroup = counterSeries.readValues(runDirectories.get(run));
            for (int index = 0; index < series.size(); index++) {
                isRecorded[index] |= valuesByGroup.containsKey(series.get(index).group);
                double[] groupValues = valuesByGroup.getOrDefault(series.get(index).group, zeros);
                values[index][run] = Arrays.stream(series.get(index).intervalIndexes)
                        .mapToDouble(interval -> groupValues[interval])
                        .toArray();
            }
        }
        for (int index = 0; index < series.size(); index++) {
            // The values of an integer attribute are unknown before the runs.
            if (!isRecorded[index] && Arrays.stream(series.get(index).values).anyMatch(value -> value != 0)) {
                throw source.createError("the file has values for " + formatLabel(series.get(index))
                        + ", but none of " + runDirectories.size() + " runs counted anyone there. Skip its rows with"
                        + " 'exclude' if the graph lacks it; otherwise change the scenario or the priors.");
            }
        }
        return values;
    }

    /** Returns the last tick of each observation of {@code element}. */
    int[] listTicks(Series element) {
        return Arrays.stream(element.intervalIndexes)
                .map(index -> counterSeries.intervals().get(index).lastTick())
                .toArray();
    }

    String formatLabel(Series element) {
        return counterSeries.counter().name()
                + IntStream.range(0, element.group.size())
                        .mapToObj(index -> ", "
                                + counterSeries.groupColumns().get(index).name() + " = " + element.group.get(index))
                        .collect(Collectors.joining());
    }
}
