package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Measures the delay of a run's events from its commits. It reads no clock, and so gives every coordinator the same
 * result. See journal/time-lost.md.
 *
 * @param baseline the pace of the last commit before the pending events
 * @param pendingEventCount the number of events, at the end of the run's list, whose delay is not yet known
 */
public record DelayMeter(Pace baseline, int pendingEventCount) {
    DelayMeter addEvents(List<RunEvent> added, int maxEventCount) {
        boolean isInterrupted = pendingEventCount > 0 || added.stream().anyMatch(RunEvent::mayDelayRun);
        return isInterrupted
                ? new DelayMeter(baseline, Math.min(maxEventCount, pendingEventCount + added.size()))
                : this;
    }

    /** Returns whether the tick of {@code pace} follows the pending events. A commit may consist of earlier ticks. */
    boolean isRecovered(List<RunEvent> events, Pace pace) {
        return streamPendingEvents(events)
                .filter(RunEvent::mayDelayRun)
                .allMatch(event -> pace.tick() > event.toTick() && pace.epochMillis() >= event.epochMillis());
    }

    /** Returns {@code events}, in which the pending ones have the delay of the run at {@code pace}. */
    List<RunEvent> assignDelay(List<RunEvent> events, Pace pace) {
        if (pendingEventCount == 0) {
            return events;
        }
        var delay = Optional.of(new RunEvent.Delay(baseline.computeDelayMillis(pace), pace.tick()));
        return Stream.concat(
                        events.subList(0, events.size() - pendingEventCount).stream(),
                        streamPendingEvents(events).map(event -> event.mayDelayRun() ? event.withDelay(delay) : event))
                .toList();
    }

    private Stream<RunEvent> streamPendingEvents(List<RunEvent> events) {
        return events.subList(events.size() - pendingEventCount, events.size()).stream();
    }
}
