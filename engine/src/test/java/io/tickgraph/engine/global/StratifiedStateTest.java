package io.tickgraph.engine.global;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Quota;
import io.tickgraph.api.Selection;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.engine.SetupTerm;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives the rounds of one class with given ranks, which include those that miss the first window. */
class StratifiedStateTest {
    private static final int REQUESTED_COUNT = 100;
    private static final int MAX_ROUND_COUNT = 64;

    private final StratifiedState state = createState();

    /** The selection is active in tick 0, and its class has a count. */
    private final long[] globals = {1, 0, 0, 0, 1};

    @ParameterizedTest
    @CsvSource({"0, 9223372036854775807, false", "0, 100000000, true", "9223372036000000000, 9223372036854775807, true"
    })
    void findsLastSelectedRank(long minRank, long rankBound, boolean missesWindow) {
        long[] ranks = new SplittableRandom(1)
                .longs(10_000, minRank, rankBound)
                .sorted()
                .toArray();

        assertEquals(missesWindow, executeRounds(ranks.length, ranks) > 2);
        assertEquals(ranks[REQUESTED_COUNT - 1], state.getLastRank(globals, 0));
    }

    @Test
    void endsIfRoundsDisagree() {
        assertTrue(executeRounds(10_000, new long[0]) < MAX_ROUND_COUNT);
    }

    @Test
    void adoptsOutcomeOfShardThatHasExecutedTick() {
        var term = new SetupTerm();
        state.appendCount(term, 0, 5);
        state.appendWords(term, globals, new long[] {78});
        state.appendWords(term, globals, new long[] {78});
        var _ = state.applyRound(globals, term.encodeTerm(), 0);

        assertFalse(state.needsRound(globals));
        assertEquals(77, state.getLastRank(globals, 0));
    }

    /** Returns the number of rounds. */
    private int executeRounds(int size, long[] ranks) {
        int roundCount = 0;
        for (; state.needsRound(globals) && roundCount < MAX_ROUND_COUNT; roundCount++) {
            var term = new SetupTerm();
            long firstRank = state.getFirstRank(globals, 0);
            state.appendCount(
                    term,
                    0,
                    roundCount == 0
                            ? size
                            : LongStream.of(ranks)
                                    .filter(rank -> rank < firstRank)
                                    .count());
            LongStream.of(ranks)
                    .filter(rank -> rank >= firstRank && rank <= state.getLastRank(globals, 0))
                    .forEach(rank -> state.appendRank(term, 0, rank));
            var _ = state.applyRound(globals, term.encodeTerm(), 0);
        }
        return roundCount;
    }

    private static StratifiedState createState() {
        var quota = Quota.ofPriorities(REQUESTED_COUNT, 1, 1);
        return new StratifiedState(
                new Selection(
                        0, "doses", new Trigger(0, "doses", TriggerRule.ALWAYS), quota, _ -> 0, 1, List.of(quota)),
                0);
    }
}
