package io.tickgraph.graph.importer;

import io.tickgraph.graph.table.Numbers;
import io.tickgraph.graph.table.Row;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Finds ids of an undeclared type that are valid alone, but probably damaged given all the others. Thread-safe. */
final class IdPlausibility {
    /** {@code %g} writes all integers below this value in full. */
    private static final long FIRST_ABBREVIATED_ID = 1_000_000;

    private static final int MIN_NUMBERS_PER_MISTYPED_ID = 10;

    private record Occurrence(Row row, IdColumn column) {}

    private static final Comparator<Occurrence> INPUT_ORDER = Comparator.comparing(
                    (Occurrence occurrence) -> occurrence.row().positionPrefix())
            .thenComparingLong(occurrence -> occurrence.row().position());

    private final LongAdder numberCount = new LongAdder();
    private final LongAdder textCount = new LongAdder();
    private final AtomicReference<@Nullable Occurrence> firstText = new AtomicReference<>();
    private final AtomicReference<@Nullable Occurrence> firstAbbreviation = new AtomicReference<>();
    private volatile boolean hasLongIdInFull;

    /** Records an id of a graph with integer ids. */
    void recordInteger(Row row, IdColumn column, long id) {
        if (id < FIRST_ABBREVIATED_ID || hasLongIdInFull) {
            return;
        }
        if (!Numbers.omitsDigits(row.getField(column.index()))) {
            hasLongIdInFull = true;
        } else if (id > FIRST_ABBREVIATED_ID) { // R ends the ids 1..1000000 with 1e+06.
            keepFirst(firstAbbreviation, new Occurrence(row, column));
        }
    }

    /** Records an id of a graph with text ids. */
    void recordText(Row row, IdColumn column, String id) {
        if (Numbers.isDigits(id) || Numbers.isNumber(id)) {
            numberCount.increment();
        } else {
            textCount.increment();
            keepFirst(firstText, new Occurrence(row, column));
        }
    }

    /** Call it after the last id. */
    void checkIds() {
        Occurrence abbreviation = firstAbbreviation.get();
        if (abbreviation != null && !hasLongIdInFull) {
            throw abbreviation
                    .column()
                    .createError(
                            abbreviation.row(),
                            "may have lost digits, since no id of this size is written in full. "
                                    + "Export the ids as integers, or set --ids integer if they are exact.");
        }
        Occurrence text = firstText.get();
        if (text != null && textCount.sum() * MIN_NUMBERS_PER_MISTYPED_ID <= numberCount.sum()) {
            throw text.column()
                    .createError(
                            text.row(),
                            "is not an integer, but nearly all other ids are. Correct it, or set --ids text if it is an id.");
        }
    }

    private static void keepFirst(AtomicReference<@Nullable Occurrence> first, Occurrence candidate) {
        Occurrence known = first.get();
        while ((known == null || INPUT_ORDER.compare(candidate, known) < 0) && !first.compareAndSet(known, candidate)) {
            known = first.get();
        }
    }
}
