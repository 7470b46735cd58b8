package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScenarioSourceTest {
    @Test
    void abbreviationBoundsTheSizeAndKeepsSurrogatePairs() {
        var source = new ScenarioSource("a\r\nb", Collections.nCopies(100, "😀".repeat(501))).abbreviateTexts();

        assertEquals("a b", source.name());
        assertEquals(64, source.overrides().size());
        assertEquals(List.of("😀".repeat(499) + "…", "…"), source.overrides().subList(62, 64));
    }
}
