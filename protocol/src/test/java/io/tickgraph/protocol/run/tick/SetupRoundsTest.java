package io.tickgraph.protocol.run.tick;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.message.SetupLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SetupRoundsTest {
    private static final int GLOBAL_COUNT = 1000;
    private static final int ROUND_COUNT = 200;

    /** Each round changes one word, and every third has no term of shard 0. */
    @Test
    void logsOnlyTheChangedGlobalsOfEachRound() {
        var rounds = new SetupRounds();
        var expectedRounds = new ArrayList<String>();
        var globals = new long[GLOBAL_COUNT];
        Arrays.fill(globals, -1);
        rounds.addRound(4, globals.clone(), createResults(0, 1));
        for (int index = 0; index < ROUND_COUNT; index++) {
            globals[index] = index;
            int shard = index % 3 == 0 ? 1 : 0;
            rounds.addRound(5, globals.clone(), createResults(shard, -index));
            if (shard == 0) {
                expectedRounds.add(describeRound(globals, -index));
            }
        }

        long[] log = SetupLog.encodeRounds(rounds.listGlobals(5), rounds.listTerms(5, 0));
        assertEquals(expectedRounds, listRounds(log));
        assertTrue(log.length <= 2 * GLOBAL_COUNT + 5 * ROUND_COUNT, "length=" + log.length);
    }

    @Test
    void readsLogOfFormatVersionThree() {
        assertEquals(List.of("[1, 2]: 7", "[]: 8", "[-3]: 9"), listRounds(new long[] {7, 2, 1, 2, 8, 0, 9, 1, -3}));
    }

    private static List<String> listRounds(long[] log) {
        var rounds = new ArrayList<String>();
        SetupLog.visitRounds(log, (globals, hash) -> rounds.add(describeRound(globals, hash)));
        return rounds;
    }

    private static String describeRound(long[] globals, long hash) {
        return Arrays.toString(globals) + ": " + hash;
    }

    private static List<Report.JobResult> createResults(int shard, long hash) {
        return List.of(new Report.JobResult(
                new Report.Sender(new RunEpoch(1, 1), "worker", 1),
                1,
                List.of(shard),
                new long[0],
                List.of(),
                List.of(new Report.TermHash(shard, hash))));
    }
}
