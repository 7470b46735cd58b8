package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class CommandPartsTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void appliesInterleavedAndRepeatedPartsAcrossASnapshot() {
        GraphRecord first = createGraph("a");
        GraphRecord second = createGraph("b");
        List<Command> firstParts = CommandParts.splitCommand(new Command.RegisterGraph(first));
        List<Command> secondParts = CommandParts.splitCommand(new Command.RegisterGraph(second));
        assertEquals(3, firstParts.size());
        for (int index = 0; index < firstParts.size(); index++) {
            assertEquals(1, fixture.state.graphs().size());
            fixture.applyCommand(firstParts.get(index));
            fixture.state = StateFixture.MACHINE.decodeState(StateFixture.MACHINE.encodeState(fixture.state));
            fixture.applyCommand(secondParts.get(index));
        }

        assertTrue(fixture.state.graphs().containsAll(List.of(first, second)));
        assertEquals(List.of(), fixture.state.partialCommands());
    }

    @Test
    void discardsThePartsOfAFailedProposer() {
        List<Command> parts = CommandParts.splitCommand(new Command.RegisterGraph(createGraph("a")));
        fixture.applyCommand(parts.getFirst());
        for (long count = 0; count < CommandParts.MAX_IDLE_COMMAND_COUNT; count++) {
            fixture.state = StateFixture.MACHINE.apply(fixture.state, new Command.Batch(List.of()));
        }
        parts.subList(1, parts.size()).forEach(fixture::applyCommand);

        assertEquals(1, fixture.state.graphs().size());
        assertEquals(List.of(), fixture.state.partialCommands());
    }

    @Test
    void discardsTheOldestPartsAboveTheSizeLimit() {
        var content = new byte[CommandParts.PART_BYTES];
        long maxCount = CommandParts.MAX_TOTAL_BYTES / content.length;
        for (int index = 0; index <= maxCount; index++) {
            fixture.state =
                    StateFixture.MACHINE.apply(fixture.state, new Command.AddPart("hash-" + index, 0, 2, content));
        }

        assertEquals(maxCount, fixture.state.partialCommands().size());
        assertEquals("hash-1", fixture.state.partialCommands().getFirst().sha256());
    }

    private static GraphRecord createGraph(String id) {
        return new GraphRecord(id, id.repeat(2 * CommandParts.PART_BYTES), List.of());
    }
}
