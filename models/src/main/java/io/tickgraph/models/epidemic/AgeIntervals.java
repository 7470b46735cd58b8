package io.tickgraph.models.epidemic;

import io.tickgraph.api.ScenarioHistory;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The rows of one group of a life table. In an abridged table, {@code qx} covers all years up to the next row.
 *
 * @param ages ascending, one for each of {@code rows}
 */
record AgeIntervals(
        InputTable table, int ageColumn, int probabilityColumn, List<Double> ages, List<InputTable.Row> rows) {
    private static final Set<Double> ABRIDGED_WIDTHS_YEARS = Set.of(5.0, 10.0);

    /** With this many intervals of five or ten years, a table has the form in which abridged ones are published. */
    private static final int MIN_ABRIDGED_INTERVAL_COUNT = 4;

    /** From this age, {@code qx} = 1 is how actuarial tables end, and no open interval. */
    private static final int MIN_TERMINAL_AGE = 110;

    /** What the other columns state about the period of {@code qx}. */
    private enum Period {
        YEAR,
        INTERVAL,
        UNKNOWN
    }

    /** Returns the probability of dying within one year, by the age from which it holds. */
    NavigableMap<Double, Double> computeAnnualProbabilities() {
        Period period = findPeriod();
        if (period == Period.UNKNOWN && table.refusesAmbiguity() && hasAbridgedAges()) {
            throw rows.getFirst()
                    .createError("the ages have the intervals of an abridged life table, so qx could cover one year or"
                            + " a whole interval. Add a column 'n' with the years that it covers: 1, or those up to the"
                            + " next age.");
        }
        boolean isAbridged = period == Period.INTERVAL
                && table.builder()
                        .requireCorrectedRule("the qx of an abridged life table", ScenarioHistory.SECOND_VERSION);
        var probabilities = new TreeMap<Double, Double>();
        for (int index = 0; index < rows.size(); index++) {
            probabilities.put(ages.get(index), isAbridged ? convertToAnnual(index) : getProbability(index));
        }
        if (!isAbridged && endsInOpenInterval() && readsOpenInterval()) {
            probabilities.put(ages.getLast(), convertToAnnual(rows.size() - 1));
        }
        double lastWidth = findLastWidth();
        if (lastWidth > 0) {
            double probability = getProbability(rows.size() - 1);
            probabilities.put(
                    ages.getLast(),
                    !isAbridged && lastWidth == 1 ? probability : computeAnnualProbability(probability, lastWidth));
        }
        return probabilities;
    }

    /** Returns whether a last {@code qx} of 1 is that of a published table, and no maximum age in a table of annual values. */
    private boolean endsInOpenInterval() {
        InputTable.Row lastRow = rows.getLast();
        if (getProbability(rows.size() - 1) < 1) {
            return false;
        }
        int widthColumn = table.findOptionalColumn("n");
        boolean isDeclaredAnnual = widthColumn >= 0 && lastRow.getNumber(widthColumn) == 1;
        boolean followsSingleYear =
                rows.size() > 1 && getWidth(rows.size() - 2) <= 1 && ages.getLast() < MIN_TERMINAL_AGE;
        return lastRow.getText(ageColumn).endsWith("+")
                || (!isDeclaredAnnual && (followsSingleYear || table.findOptionalColumn("mx", "nmx", "ex") >= 0));
    }

    /** Returns false for a stored run up to scenario version 4, which took that {@code qx} as annual. */
    private boolean readsOpenInterval() {
        Stage stage = table.stage();
        if (stage.findVersionIn(stage.firstTick()) <= ScenarioHistory.FOURTH_VERSION) {
            return false;
        }
        if (stage.findVersionIn(findTableTick()) <= ScenarioHistory.FOURTH_VERSION) {
            throw rows.getLast()
                    .createError("in the parent of this fork, an earlier release took qx = 1 of the open interval as"
                            + " annual, so everyone of that age died at once. Repeat the parent as a new run.");
        }
        return true;
    }

    /** Returns the first tick since which the lineage has had this table. */
    private int findTableTick() {
        return table.stage().findChangeTick(model -> Parameters.describeKeys(model.get("demography"), "life_table"));
    }

    /** Returns the years that the last row's {@code n} gives its {@code qx}; no positive number if it gives none. */
    private double findLastWidth() {
        Stage stage = table.stage();
        int widthColumn = table.findOptionalColumn("n");
        // In a table of single years, a column of that name may have another meaning.
        boolean hasWidths = widthColumn >= 0
                && IntStream.range(0, rows.size() - 1)
                        .allMatch(index ->
                                getWidth(index) > 1 || rows.get(index).getNumber(widthColumn) == getWidth(index));
        if (!stage.hasFourthVersionIn(findTableTick()) || !hasWidths || getProbability(rows.size() - 1) == 1) {
            return 0;
        }
        double width = rows.getLast().getNumber(widthColumn);
        return Double.isFinite(width) ? width : 0;
    }

    private static double computeAnnualProbability(double probability, double widthYears) {
        return -StrictMath.expm1(StrictMath.log1p(-probability) / widthYears);
    }

    private Period findPeriod() {
        int[] wideRows = IntStream.range(0, rows.size() - 1)
                .filter(index -> getWidth(index) > 1)
                .toArray();
        if (wideRows.length == 0) {
            return Period.YEAR;
        }
        int widthColumn = table.findOptionalColumn("n");
        if (widthColumn >= 0) {
            if (IntStream.of(wideRows).allMatch(index -> rows.get(index).getNumber(widthColumn) == 1)) {
                return Period.YEAR;
            }
            int[] otherRows = IntStream.of(wideRows)
                    .filter(index -> rows.get(index).getNumber(widthColumn) != getWidth(index))
                    .toArray();
            if (otherRows.length == 0) {
                return Period.INTERVAL;
            }
            if (table.refusesAmbiguity()) {
                throw rows.get(otherRows[0])
                        .createNumberError(
                                widthColumn,
                                "n = " + getWidth(otherRows[0])
                                        + ", the years up to the next age, or n = 1 in all rows");
            }
        }
        return table.header().get(probabilityColumn).equalsIgnoreCase("nqx")
                ? Period.INTERVAL
                : compareWithSurvivors(wideRows);
    }

    /** Returns the period under which the fall of {@code lx} is closer to what {@code qx} predicts. */
    private Period compareWithSurvivors(int[] wideRows) {
        int survivorColumn = table.findOptionalColumn("lx");
        if (survivorColumn < 0) {
            return Period.UNKNOWN;
        }
        double annualError = 0;
        double intervalError = 0;
        for (int index : wideRows) {
            double survivorCount = rows.get(index).getNumber(survivorColumn);
            if (survivorCount != 0) {
                double survival = rows.get(index + 1).getNumber(survivorColumn) / survivorCount;
                annualError += Math.abs(survival - StrictMath.pow(1 - getProbability(index), getWidth(index)));
                intervalError += Math.abs(survival - (1 - getProbability(index)));
            }
        }
        if (Double.isNaN(annualError)) {
            return Period.UNKNOWN;
        }
        return intervalError < annualError ? Period.INTERVAL : Period.YEAR;
    }

    private boolean hasAbridgedAges() {
        return IntStream.range(0, rows.size() - 1)
                        .filter(index -> ABRIDGED_WIDTHS_YEARS.contains(getWidth(index)))
                        .count()
                >= MIN_ABRIDGED_INTERVAL_COUNT;
    }

    /** Assumes a constant hazard within the interval. */
    private double convertToAnnual(int index) {
        double probability = getProbability(index);
        boolean isLast = index == rows.size() - 1;
        return isLast && probability == 1
                ? -StrictMath.expm1(-parseOpenIntervalHazard(rows.getLast()))
                : computeAnnualProbability(probability, getWidth(isLast ? index - 1 : index));
    }

    /** Everyone dies in the open interval, so its {@code qx} says nothing about one year. */
    private double parseOpenIntervalHazard(InputTable.Row row) {
        int rateColumn = table.findOptionalColumn("mx", "nmx");
        int expectancyColumn = table.findOptionalColumn("ex");
        if (rateColumn >= 0) {
            return row.parseNumber(rateColumn, Demography.MAX_INITIAL_AGE);
        }
        if (expectancyColumn >= 0) {
            return 1 / row.parseNumber(expectancyColumn, Demography.MAX_INITIAL_AGE);
        }
        throw row.createError("qx = 1 in the open interval of a life table gives no annual probability. Add a column"
                + " 'mx' with its death rate, or 'ex' with its life expectancy; the other rows may be empty. For a"
                + " maximum age, write it without '+', and add a column 'n' with 1 in all rows.");
    }

    private double getWidth(int index) {
        return ages.get(index + 1) - ages.get(index);
    }

    private double getProbability(int index) {
        return rows.get(index).parseNumber(probabilityColumn, 1);
    }
}
