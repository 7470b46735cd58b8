package io.tickgraph.protocol.state;

import java.util.List;
import java.util.Optional;

/** Tells from a run's record which of its committed ticks two machines have executed. */
public final class VerifiedTicks {
    /** Begins the detail of a {@code VERIFICATION} event that starts commits without a second execution. */
    public static final String UNVERIFIED_PREFIX = "Ticks are committed after one execution";

    private VerifiedTicks() {}

    /** Returns whether the last {@code VERIFICATION} event has started commits without a second execution. */
    public static boolean endsUnverified(List<RunEvent> events) {
        return findLastEvent(events, Integer.MAX_VALUE)
                .filter(VerifiedTicks::startsUnverifiedTicks)
                .isPresent();
    }

    /**
     * Returns whether two machines have agreed on the committed {@code tick} of a built-in model. A later execution that
     * differs is then the faulty one. In a jar, it may also show that the model is irreproducible.
     */
    public static boolean isIndisputable(RunRecord run, int tick) {
        RunSpec spec = run.getSpec().getSpecAt(tick);
        if (tick > run.getLastTrustedTick() || spec.modelJar().isPresent() || spec.replaysAll()) {
            return false;
        }
        // The oldest events may have been dropped, so the absence of one proves nothing.
        return spec.verifiesAll()
                || tick <= run.getVerifiedTick()
                || findLastEvent(run.activity().events(), tick)
                        .filter(event -> !startsUnverifiedTicks(event))
                        .isPresent();
    }

    private static Optional<RunEvent> findLastEvent(List<RunEvent> events, int lastTick) {
        return events.reversed().stream()
                .filter(event -> event.type() == RunEvent.Type.VERIFICATION && event.fromTick() <= lastTick)
                .findFirst();
    }

    private static boolean startsUnverifiedTicks(RunEvent event) {
        return event.detail().startsWith(UNVERIFIED_PREFIX);
    }
}
