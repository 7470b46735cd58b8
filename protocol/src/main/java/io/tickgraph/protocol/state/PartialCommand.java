package io.tickgraph.protocol.state;

import java.util.List;

/**
 * The first parts of a command that exceeds one entry of the commit log. See {@link CommandParts}.
 *
 * @param sha256 of the whole encoded command
 * @param lastSequence the sequence of the command that added the last of {@code parts}
 */
public record PartialCommand(String sha256, List<byte[]> parts, long lastSequence) {
    long sumSizeBytes() {
        return parts.stream().mapToLong(part -> part.length).sum();
    }
}
