package io.tickgraph.server.api;

import io.tickgraph.protocol.state.Archive;
import java.util.List;

/**
 * The output parts of a run.
 *
 * @param ready false while a part is unavailable, or the last parts of an ended run are being stored or recomputed
 * @param reason with {@code ready}, names the ticks for which it is unknown whether an earlier release has lost rows
 * @param outputTick the last tick up to which {@code parts} hold every row
 */
public record OutputStatus(boolean ready, String reason, int outputTick, List<Archive.OutputPart> parts) {}
