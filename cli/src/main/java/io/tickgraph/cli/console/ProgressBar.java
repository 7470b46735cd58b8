package io.tickgraph.cli.console;

import java.io.Console;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleFunction;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/** Shows position, rate and time left on stderr: in one line on a terminal, otherwise in a new line every few seconds. */
public final class ProgressBar implements AutoCloseable {
    static final Unit TICKS = new Unit(Long::toString, rate -> String.format(Locale.ROOT, "%.1f ticks/s", rate));

    private static final Unit BYTES = new Unit(Units::formatBytes, rate -> Units.formatBytes((long) rate) + "/s");
    private static final int BAR_WIDTH = 20;
    private static final long REDRAW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LINE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** So many samples are kept beyond the window. Fewer may all belong to one burst. */
    private static final int MIN_SAMPLE_COUNT = 5;

    private final String label;
    private final Unit unit;
    private final PrintStream output;
    private final boolean isTerminal;
    private final LongSupplier nanoClock;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long total;
    private long lastDrawNanos;
    private int drawnLength;

    /** The text of a position, and of a rate per second. */
    record Unit(LongFunction<String> formatPosition, DoubleFunction<String> formatRate) {}

    private record Sample(long nanos, long position) {}

    ProgressBar(String label, Unit unit, PrintStream output, boolean isTerminal, LongSupplier nanoClock) {
        this.label = label;
        this.unit = unit;
        this.output = output;
        this.isTerminal = isTerminal;
        this.nanoClock = nanoClock;
        lastDrawNanos = nanoClock.getAsLong();
    }

    public static ProgressBar createForTicks(String label) {
        return new ProgressBar(label, TICKS, System.err, detectTerminal(), System::nanoTime);
    }

    public static ProgressBar createForBytes(String label) {
        return new ProgressBar(label, BYTES, System.err, detectTerminal(), System::nanoTime);
    }

    public static ProgressBar createForPeople(String label) {
        var people = new Unit(Long::toString, rate -> String.format(Locale.ROOT, "%.0f people/s", rate));
        return new ProgressBar(label, people, System.err, detectTerminal(), System::nanoTime);
    }

    public static ProgressBar createForRuns(String label) {
        var runs = new Unit(Long::toString, rate -> String.format(Locale.ROOT, "%.1f runs/min", rate * 60));
        return new ProgressBar(label, runs, System.err, detectTerminal(), System::nanoTime);
    }

    public synchronized void setProgress(long position, long newTotal) {
        long nowNanos = nanoClock.getAsLong();
        total = newTotal;
        if (samples.isEmpty() || samples.getLast().position() != position) {
            samples.addLast(new Sample(nowNanos, position));
        }
        while (samples.size() > MIN_SAMPLE_COUNT
                && nowNanos - samples.getFirst().nanos() > RATE_WINDOW_NANOS) {
            samples.removeFirst();
        }
        if (nowNanos - lastDrawNanos >= (isTerminal ? REDRAW_INTERVAL_NANOS : LINE_INTERVAL_NANOS)) {
            lastDrawNanos = nowNanos;
            drawLine(formatProgress(nowNanos), !isTerminal);
        }
    }

    /** Prints {@code message} in its own line above the bar. */
    public synchronized void printMessage(String message) {
        drawLine(TextTable.sanitizeText(message), true);
    }

    /** Prints the final position, if there was any progress. */
    @Override
    public synchronized void close() {
        if (!samples.isEmpty()) {
            drawLine(formatProgress(samples.getLast().nanos()), true);
            samples.clear();
        }
    }

    private String formatProgress(long nowNanos) {
        long position = samples.getLast().position();
        int filledWidth = position >= total ? BAR_WIDTH : (int) (BAR_WIDTH * position / total);
        String text = label + " " + unit.formatPosition().apply(position) + "/"
                + unit.formatPosition().apply(total) + " [" + "#".repeat(filledWidth)
                + "-".repeat(BAR_WIDTH - filledWidth) + "]";
        double rate = computeRate(nowNanos);
        if (rate <= 0) {
            return text;
        }
        Duration timeLeft = Duration.ofSeconds((long) Math.ceil((total - position) / rate));
        return text + " " + unit.formatRate().apply(rate)
                + (position < total ? ", " + Units.formatDuration(timeLeft) + " left" : "");
    }

    /**
     * Ticks continue while commits are delayed, so a rate from such a commit is too high. The result is therefore the
     * lowest from any sample of the older half, or 0 without one.
     */
    private double computeRate(long nowNanos) {
        long position = samples.getLast().position();
        return samples.stream()
                .limit(Math.ceilDiv(samples.size(), 2))
                .filter(first -> first.nanos() < nowNanos)
                .mapToDouble(first -> (position - first.position()) * 1e9 / (nowNanos - first.nanos()))
                .min()
                .orElse(0);
    }

    private void drawLine(String text, boolean endsLine) {
        String padding = " ".repeat(Math.max(0, drawnLength - text.length()));
        output.print((drawnLength > 0 ? "\r" : "") + text + padding + (endsLine ? "\n" : ""));
        output.flush();
        drawnLength = endsLine ? 0 : text.length();
    }

    @SuppressWarnings("SystemConsoleNull") // Java 25 returns null without a terminal.
    private static boolean detectTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }
}
