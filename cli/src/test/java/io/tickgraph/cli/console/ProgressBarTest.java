package io.tickgraph.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private long nowSeconds;

    @Test
    void printsOneLineEveryFiveSecondsWithoutTerminal() {
        try (ProgressBar bar = createBar(false)) {
            for (; nowSeconds <= 7; nowSeconds++) {
                bar.setProgress(500 + 10 * nowSeconds, 2000);
            }
        }
        assertEquals("""
                tick 550/2000 [#####---------------] 10.0 ticks/s, 2:25 left
                tick 570/2000 [#####---------------] 10.0 ticks/s, 2:23 left
                """, output.toString(UTF_8));
    }

    @Test
    void ignoresTheBurstOfDelayedCommits() {
        try (ProgressBar bar = createBar(false)) {
            bar.setProgress(0, 2000);
            nowSeconds = 60;
            bar.setProgress(1, 2000);
            for (nowSeconds = 61; nowSeconds <= 70; nowSeconds++) {
                bar.setProgress(10 * nowSeconds, 2000);
            }
        }
        assertEquals("""
                tick 1/2000 [--------------------] 0.0 ticks/s, 33:19:00 left
                tick 650/2000 [######--------------] 10.0 ticks/s, 2:15 left
                tick 700/2000 [#######-------------] 10.0 ticks/s, 2:10 left
                tick 700/2000 [#######-------------] 10.0 ticks/s, 2:10 left
                """, output.toString(UTF_8));
    }

    @Test
    void overwritesBarWithSanitizedMessageOnTerminal() {
        ProgressBar bar = createBar(true);
        nowSeconds = 1;
        bar.setProgress(0, 0);
        bar.printMessage("a\033b");
        assertEquals("tick 0/0 [####################]\ra b" + " ".repeat(28) + "\n", output.toString(UTF_8));
    }

    private ProgressBar createBar(boolean isTerminal) {
        return new ProgressBar(
                "tick",
                ProgressBar.TICKS,
                new PrintStream(output, true, UTF_8),
                isTerminal,
                () -> TimeUnit.SECONDS.toNanos(nowSeconds));
    }
}
