package io.tickgraph.server.api;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.OutputCoverage;
import java.util.List;

/**
 * The output parts of a run.
 *
 * @param ready false while a part is unavailable, or the last parts of an ended run are being stored or recomputed
 * @param reason with {@code ready}, names the ticks for which it is unknown whether an earlier release has lost rows
 * @param outputTick the last tick up to which {@code parts} hold every row
 */
public record OutputStatus(boolean ready, String reason, int outputTick, List<Artifacts.OutputPart> parts) {
    /** Returns the reason for a result of {@link OutputCoverage#findUnverifiedEnd}. */
    public static String describeUnverifiedEnd(OutputCoverage.TickRange end, boolean isBeingRecomputed) {
        return "An earlier release may have lost the output rows of the ticks " + end.firstTick() + ".."
                + end.lastTick()
                + (isBeingRecomputed
                        ? ", which are being recomputed"
                        : ", if they had any, and they cannot be recomputed now");
    }
}
