package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultyMachinesTest {
    /** Each letter is a machine, and each word the parties to one difference. */
    @ParameterizedTest
    @CsvSource({
        "a, 0, '', ''",
        "ab cd, 0, '', ''",
        "a a, 101, '', ''",
        "ab ac, 0, '', a",
        "ab ac bc, 0, '', ac",
        "a a a, 51, '', a",
        "a a a, 50, a, a",
        "ab ac ba, 0, a, a",
        "ab ba ab, 0, '', ab",
        "ab ab ab bc, 0, b, b",
        "ac ab ab bc, 0, a, a",
        "a a a ab ab ab, 0, a, a",
        "a a a b b b, 0, ba, ab"
    })
    void findsPartiesCommonToRepeatedDifferences(
            String differences, int tickInterval, String expectedIdentified, String expectedUntrusted) {
        var discards = new ArrayList<Progress.Discard>();
        for (String parties : differences.split(" ", -1)) {
            int tick = discards.size() * tickInterval;
            discards.add(new Progress.Discard(
                    tick, tick, 0, parties.chars().mapToObj(Character::toString).toList()));
        }

        FaultyMachines machines = FaultyMachines.findInDiscards(discards);

        assertEquals(expectedIdentified, String.join("", machines.identified()));
        assertEquals(expectedUntrusted, String.join("", new TreeSet<>(machines.getUntrusted())));
    }
}
