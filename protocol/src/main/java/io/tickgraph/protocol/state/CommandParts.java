package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Splits a large command into {@link Command.AddPart}s, and applies it with the last of them. Each part is proposed after
 * the previous one has been applied. If the earlier parts have been discarded, the command changes nothing.
 */
public final class CommandParts {
    static final int PART_BYTES = 4 << 20;

    /** The parts of a proposer that has failed are discarded after this many commands, or when others need the space. */
    static final long MAX_IDLE_COMMAND_COUNT = 65_536;

    static final long MAX_TOTAL_BYTES = 128L << 20;

    private static final ClusterStateMachine MACHINE = new ClusterStateMachine();

    private CommandParts() {}

    /** Returns the commands to propose, in order: the parts of {@code command}, or itself if it is small. */
    public static List<Command> splitCommand(Command command) {
        byte[] encoded = MACHINE.encodeCommand(command);
        int partCount = Math.ceilDiv(encoded.length, PART_BYTES);
        if (partCount == 1) {
            return List.of(command);
        }
        String sha256 = BlobFiles.computeReference(encoded).sha256();
        return IntStream.range(0, partCount)
                .<Command>mapToObj(index -> new Command.AddPart(
                        sha256,
                        index,
                        partCount,
                        Arrays.copyOfRange(
                                encoded, index * PART_BYTES, Math.min(encoded.length, (index + 1) * PART_BYTES))))
                .toList();
    }

    static ClusterState addPart(
            ClusterState state, Command.AddPart part, BiFunction<ClusterState, Command, ClusterState> applyCommand) {
        var partialCommands = new ArrayList<PartialCommand>();
        var parts = new ArrayList<byte[]>();
        for (PartialCommand partial : state.partialCommands()) {
            if (partial.sha256().equals(part.sha256())) {
                parts.addAll(partial.parts());
            } else {
                partialCommands.add(partial);
            }
        }
        if (part.index() != parts.size()) {
            return state;
        }
        parts.add(part.content());
        var extended = new PartialCommand(part.sha256(), parts, state.sequence());
        if (parts.size() == part.partCount()) {
            ByteBuffer encoded = ByteBuffer.allocate(Math.toIntExact(extended.sumSizeBytes()));
            parts.forEach(encoded::put);
            return applyCommand.apply(
                    state.withPartialCommands(partialCommands), MACHINE.decodeCommand(encoded.array()));
        }
        partialCommands.add(extended);
        while (partialCommands.size() > 1
                && partialCommands.stream()
                                .mapToLong(PartialCommand::sumSizeBytes)
                                .sum()
                        > MAX_TOTAL_BYTES) {
            partialCommands.removeFirst();
        }
        return state.withPartialCommands(partialCommands);
    }

    static ClusterState discardIdleParts(ClusterState state) {
        List<PartialCommand> partialCommands = state.partialCommands();
        return partialCommands.isEmpty()
                        || state.sequence() - partialCommands.getFirst().lastSequence() <= MAX_IDLE_COMMAND_COUNT
                ? state
                : state.withPartialCommands(List.copyOf(partialCommands.subList(1, partialCommands.size())));
    }
}
