package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.message.Report;
import java.util.List;

/**
 * The reports of a tick that has passed the barrier, in order of arrival.
 *
 * @param isRerouted whether a primary changed during the tick, so that its times do not measure the workers
 */
public record TickMeasurement(int tick, long releaseNanos, boolean isRerouted, List<Arrival> arrivals) {
    /** A report, which arrived {@code elapsedNanos} after the release. */
    public record Arrival(Report.TickReport report, long elapsedNanos) {
        public String getWorkerName() {
            return report.sender().workerName();
        }
    }
}
