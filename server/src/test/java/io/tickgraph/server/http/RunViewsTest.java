package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunViewsTest {
    @Test
    void reasonsOfARunAndItsRecomputationShareTheirSentences() {
        assertEquals(
                "No replica. Too few machines. Start one. It is 0% complete.",
                RunViews.joinReasons(Stream.of(
                        "No replica. Too few machines. Start one.",
                        "It is 0% complete. Too few machines. Start one.",
                        "")));
    }
}
