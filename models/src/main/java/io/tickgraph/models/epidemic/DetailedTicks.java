package io.tickgraph.models.epidemic;

import io.tickgraph.api.TriggerRule;
import java.util.ArrayList;
import java.util.stream.Stream;

/** The ticks in which signals can differ from each other. In all others, it suffices to count them. */
record DetailedTicks(int firstTick, int lastTick) {
    private static final DetailedTicks ALL = new DetailedTicks(0, Integer.MAX_VALUE);
    private static final DetailedTicks NONE = new DetailedTicks(0, -1);

    static DetailedTicks declareTicks(
            Configuration configuration, TransmissionTable table, ExposureFunction function, boolean needsInfector) {
        if (needsInfector
                || table.classCount() > 1
                || table.dependsOnLayer()
                || !function.strength().isUniform()
                || ExposureFormat.hasSource(configuration.stage())) {
            return ALL;
        }
        Restrictions restrictions = function.restrictions().current();
        var schedules = new ArrayList<ActiveTicks>();
        Stream.of(restrictions.all())
                .forEach(restriction -> schedules.add(restriction.activity().ticks()));

        if (restrictions.schedules() != null) {
            restrictions.schedules().all().forEach(schedule -> schedules.add(schedule.ticks()));
        }
        if (schedules.isEmpty()) {
            return NONE;
        }
        var ticks = new DetailedTicks(
                schedules.stream().mapToInt(ActiveTicks::firstTick).min().orElseThrow(),
                schedules.stream().mapToInt(ActiveTicks::lastTick).max().orElseThrow());
        if (ticks.isConstant() || configuration.hasStoredTriggers()) {
            return ALL;
        }
        configuration
                .builder()
                .addTrigger(
                        "detailed_signals",
                        TriggerRule.ALWAYS
                                .withTicks(ticks.firstTick, ticks.lastTick)
                                .withWake(TriggerRule.Wake.ON_CHANGE));
        return ticks;
    }

    boolean containsTick(int tick) {
        return isConstant() ? lastTick >= 0 : tick >= firstTick && tick <= lastTick;
    }

    /** Returns whether the signal type changes in {@code tick}, in which everyone is then updated. */
    boolean isBoundary(int tick) {
        return !isConstant() && (tick == firstTick || tick - 1 == lastTick);
    }

    private boolean isConstant() {
        return firstTick == 0 && (lastTick < 0 || lastTick == Integer.MAX_VALUE);
    }
}
