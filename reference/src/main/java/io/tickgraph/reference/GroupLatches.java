package io.tickgraph.reference;

import io.tickgraph.api.ActiveGroups;
import io.tickgraph.api.GroupThreshold;
import io.tickgraph.api.GroupTrigger;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The state of a {@link GroupTrigger}. */
final class GroupLatches {
    private static final class Group {
        final ThresholdLatch latch = new ThresholdLatch();
        final Map<GroupTrigger.Measure, Long> measures = new EnumMap<>(GroupTrigger.Measure.class);
        final ArrayDeque<Long> window = new ArrayDeque<>();

        long getMeasure(GroupTrigger.Measure measure) {
            return measures.getOrDefault(measure, 0L);
        }
    }

    private final Map<Integer, Group> groups = new ConcurrentHashMap<>();
    private BitSet previous = new BitSet();
    private BitSet current = new BitSet();
    private int windowTicks;

    void startTick(GroupThreshold threshold, int tick) {
        previous = current;
        current = new BitSet();
        groups.forEach((number, group) -> {
            if (windowTicks != threshold.windowTicks()) {
                group.window.clear();
            }
            long population = group.getMeasure(GroupTrigger.Measure.POPULATION);
            if (tick > threshold.firstTick() && population > 0) {
                double level = threshold.computeLevel(
                        group.window.stream().mapToLong(Long::longValue).sum(), population);
                current.set(
                        number,
                        group.latch.updateLatch(
                                threshold, tick, level >= threshold.onLevel(), level < threshold.offLevel()));
            }
        });
        windowTicks = threshold.windowTicks();
    }

    /** Thread-safe. */
    void addDelta(int number, GroupTrigger.Measure measure, long delta) {
        Group group = groups.computeIfAbsent(number, _ -> new Group());
        synchronized (group) {
            group.measures.merge(measure, delta, Long::sum);
        }
    }

    void finishTick(GroupThreshold threshold, int tick) {
        for (Group group : groups.values()) {
            long sum = group.getMeasure(GroupTrigger.Measure.EVENTS) + group.getMeasure(GroupTrigger.Measure.GAUGE);
            group.measures.remove(GroupTrigger.Measure.EVENTS);
            group.window.addLast(tick >= threshold.firstTick() ? sum : 0);
            if (group.window.size() > windowTicks) {
                group.window.removeFirst();
            }
        }
    }

    ActiveGroups getActiveGroups() {
        return new ActiveGroups(previous, current);
    }
}
