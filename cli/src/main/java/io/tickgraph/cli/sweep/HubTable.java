package io.tickgraph.cli.sweep;

import io.tickgraph.api.TickCalendar;
import io.tickgraph.results.CsvWriter;
import io.tickgraph.results.ManifestFile;
import io.tickgraph.results.TableColumn;
import io.tickgraph.results.TableColumn.SqlType;
import io.tickgraph.scenario.HubSettings;
import io.tickgraph.scenario.Sweep;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.random.MersenneTwister;
import org.jspecify.annotations.Nullable;

/** Writes {@code hub.csv} in the model output format of the hubverse. */
final class HubTable {
    static final String FILE_NAME = "hub.csv";

    private final HubSettings settings;
    private final RunPool pool;

    /** Indexed by variant and target. */
    private final List<List<CounterSeries>> series;

    /** Refuses settings for which the runs would not have the values. */
    HubTable(HubSettings settings, Sweep sweep, SweepModels models) {
        this.settings = settings;
        if (!sweep.outputs().pooledKeys().containsAll(sweep.gridKinds().keySet())) {
            throw settings.source()
                    .createError("hub.csv has no column for a grid value or a sample. Replace each grid with named"
                            + " scenarios, and set pool_samples = true for samples.");
        }
        pool = RunPool.listPools(sweep).getFirst();
        series = pool.getVariants().stream()
                .map(variant -> {
                    CounterSeries.Source source = models.describeCounters(sweep, pool.firstGroup(), variant);
                    var intervals = listIntervals(models.getCalendar(pool.firstGroup(), variant), source.finalTick());
                    return settings.targets().stream()
                            .map(target -> source.selectSeries(
                                    target.counter().asString(),
                                    settings.by(),
                                    intervals,
                                    target.counter()::createError))
                            .toList();
                })
                .toList();
        if (series.getFirst().getFirst().groupColumns().stream()
                        .anyMatch(column -> column.labels().contains(settings.totalLocation()))
                && !settings.totalLocation().isEmpty()) {
            throw settings.source().get("total_location").createError("a value of 'by' has this name");
        }
    }

    /** {@code runs} is indexed by group, variant and replicate. */
    void writeTable(Path directory, List<List<List<SweepRun>>> runs, ManifestFile manifest) throws IOException {
        List<TableColumn> columns = Stream.concat(settings.columns().stream(), HubSettings.OUTPUT_COLUMN_NAMES.stream())
                .map(name -> new TableColumn(
                        name,
                        switch (name) {
                            case "horizon" -> SqlType.BIGINT;
                            case "output_type_id", "value" -> SqlType.DOUBLE;
                            default -> SqlType.VARCHAR;
                        }))
                .toList();
        List<List<String>> groups = settings.by().isEmpty() ? List.of(List.of()) : List.of();
        for (int variant = 0; variant < series.size(); variant++) {
            for (CounterSeries targetSeries : series.get(variant)) {
                groups = targetSeries.addGroups(groups, pool.listRuns(runs, variant));
            }
        }
        List<List<String>> allGroups = groups;
        TableFile.writeTable(directory.resolve(FILE_NAME), columns, manifest, csv -> {
            for (int variant = 0; variant < series.size(); variant++) {
                for (int target = 0; target < settings.targets().size(); target++) {
                    writeTarget(
                            csv, variant, target, drawValues(variant, target, allGroups, pool.listRuns(runs, variant)));
                }
            }
        });
    }

    private List<CounterSeries.Interval> listIntervals(@Nullable TickCalendar calendar, int finalTick) {
        if (calendar == null) {
            throw settings.source().createError("the scenario has no dates; set model.start_date");
        }
        return IntStream.rangeClosed(settings.firstHorizon(), settings.lastHorizon())
                .mapToObj(horizon -> {
                    LocalDate endDate = settings.getEndDate(horizon);
                    long lastTick =
                            TickCalendar.parseLastTick(endDate.toString(), calendar, settings.source()::createError);
                    long firstTick = lastTick + 1 - (long) settings.periodDays() * calendar.ticksPerDay();
                    if (firstTick < 0 || lastTick > finalTick) {
                        throw settings.source()
                                .get("horizons")
                                .createError(
                                        "horizon " + horizon + " ends on " + endDate + " and is not within the runs, "
                                                + calendar.startDate() + " to " + calendar.getDate(finalTick));
                    }
                    return new CounterSeries.Interval((int) firstTick, (int) lastTick);
                })
                .toList();
    }

    /** Returns the reported values by location, horizon and run. The total is the sum of the other locations. */
    private Map<String, double[][]> drawValues(int variant, int target, List<List<String>> groups, List<SweepRun> runs)
            throws IOException {
        CounterSeries targetSeries = series.get(variant).get(target);
        int horizonCount = targetSeries.intervals().size();
        var valuesByLocation = new LinkedHashMap<String, double[][]>();
        double[][] totals = new double[horizonCount][runs.size()];
        for (int run = 0; run < runs.size(); run++) {
            Map<List<String>, double[]> simulated =
                    targetSeries.readValues(runs.get(run).directory());
            var random =
                    new MersenneTwister(new int[] {Long.hashCode(runs.get(run).seed()), target, run});
            for (List<String> group : groups) {
                double[] values = simulated.getOrDefault(group, new double[horizonCount]);
                for (int horizon = 0; horizon < horizonCount; horizon++) {
                    double value = ObservationNoise.drawValue(
                            settings.targets().get(target).observationModel(), values[horizon], random);
                    // A hub refuses a negative incidence, which only a normal error gives to a non-negative count.
                    value = values[horizon] < 0 ? value : Math.max(0, value);
                    totals[horizon][run] += value;
                    if (!group.isEmpty()) {
                        valuesByLocation
                                .computeIfAbsent(group.getFirst(), _ -> new double[horizonCount][runs.size()])[horizon][
                                run] = value;
                    }
                }
            }
        }
        if (settings.by().isEmpty() || !settings.totalLocation().isEmpty()) {
            valuesByLocation.put(settings.totalLocation(), totals);
        }
        return valuesByLocation;
    }

    private void writeTarget(CsvWriter csv, int variant, int target, Map<String, double[][]> valuesByLocation)
            throws IOException {
        double[] levels =
                settings.quantileLevels().stream().mapToDouble(level -> level).toArray();
        for (var entry : valuesByLocation.entrySet()) {
            for (int index = 0; index < entry.getValue().length; index++) {
                String taskFields = encodeTaskFields(variant, target, entry.getKey(), settings.firstHorizon() + index);
                double[] values = entry.getValue()[index];
                double[] quantiles = Statistics.computeQuantiles(values, levels);
                for (int level = 0; level < levels.length; level++) {
                    writeRow(
                            csv,
                            taskFields + ",quantile," + SummaryTable.formatNumber(levels[level], 10),
                            quantiles[level]);
                }
                for (int run = 0; settings.hasSamples() && run < values.length; run++) {
                    writeRow(csv, taskFields + ",sample," + (run + 1), values[run]);
                }
            }
        }
    }

    private void writeRow(CsvWriter csv, String keyFields, double value) throws IOException {
        csv.writeEncoded(keyFields);
        csv.writeEncoded(SummaryTable.formatNumber(value, settings.fractionDigits()));
        csv.endRow();
    }

    private String encodeTaskFields(int variant, int target, String location, int horizon) {
        return settings.columns().stream()
                .map(column -> switch (column) {
                    case "origin_date", "reference_date" ->
                        settings.originDate().toString();
                    case "scenario_id" -> pool.getVariants().get(variant).name();
                    case "target" -> settings.targets().get(target).name();
                    case "horizon" -> Integer.toString(horizon);
                    case "target_end_date" -> settings.getEndDate(horizon).toString();
                    case "location" -> location;
                    default -> Objects.requireNonNull(settings.constants().get(column));
                })
                .map(CsvWriter::encodeText)
                .collect(Collectors.joining(","));
    }
}
