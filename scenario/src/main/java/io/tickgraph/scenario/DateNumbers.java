package io.tickgraph.scenario;

import io.tickgraph.api.TickCalendar;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Optional;

/** Recognizes a date that is written as an integer: a spreadsheet's serial number, or digits such as 20200316. */
record DateNumbers(TickCalendar calendar, int finalTick) {
    /** The day 0 of Excel, LibreOffice and Google Sheets, for the dates from March 1900. */
    private static final LocalDate SERIAL_EPOCH = LocalDate.of(1899, 12, 30);

    /** Returns the date that {@code tick} denotes, if it exceeds {@code finalTick} and that date is within a year of the run. */
    Optional<LocalDate> findDate(long tick) {
        if (tick <= finalTick || tick > Integer.MAX_VALUE) {
            return Optional.empty();
        }
        return Optional.of(parseDate(tick))
                .filter(date -> !date.plusYears(1).isBefore(calendar.startDate())
                        && !date.minusYears(1).isAfter(calendar.getDate(finalTick)));
    }

    private static LocalDate parseDate(long number) {
        try {
            return LocalDate.parse(Long.toString(number), DateTimeFormatter.BASIC_ISO_DATE);
        } catch (DateTimeParseException _) {
            return SERIAL_EPOCH.plusDays(number);
        }
    }
}
