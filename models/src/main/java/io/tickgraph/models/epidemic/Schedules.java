package io.tickgraph.models.epidemic;

import io.tickgraph.api.VertexView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All schedules of one stage, evaluated once per tick. */
record Schedules(List<Schedule> all, TickCache<Factors> forExposure, TickCache<Factors> forTracing) {
    /** The product of the common schedules by layer, and the schedules that depend on the recipient with their factors. */
    record Factors(int tick, double[] byLayer, Schedule[] personal, double[] personalFactors) {
        double computeRecipientFactor(VertexView recipient, int layer) {
            double factor = 1;
            for (int index = 0; index < personal.length; index++) {
                Schedule schedule = personal[index];
                if (schedule.layers().get(layer) && schedule.filter().test(recipient)) {
                    factor *= personalFactors[index] * schedule.getGroupFactor(tick, recipient);
                }
            }
            return factor;
        }
    }

    /** Returns null without schedules. */
    static @Nullable Schedules parseSchedules(Configuration configuration) {
        Stage stage = configuration.stage();
        List<Schedule> all = stage.model().get("schedules").asList().stream()
                .map(table -> Schedule.parseSchedule(configuration, table))
                .toList();
        int layerCount = stage.layers().count();
        return all.isEmpty()
                ? null
                : new Schedules(
                        all,
                        new TickCache<>(tick -> computeFactors(all, layerCount, tick, false)),
                        new TickCache<>(tick -> computeFactors(all, layerCount, tick, true)));
    }

    static boolean mayDependOnRecipient(Stage stage) {
        return stage.model().get("schedules").asList().stream()
                .anyMatch(table ->
                        table.getKeys().contains("where") || table.getKeys().contains("by"));
    }

    private static Factors computeFactors(List<Schedule> all, int layerCount, int tick, boolean isTracing) {
        double[] byLayer = new double[layerCount];
        Arrays.fill(byLayer, 1);
        var personal = new ArrayList<Schedule>();
        all.stream().filter(schedule -> schedule.ticks().containsTick(tick)).forEach(schedule -> {
            if (schedule.dependsOnRecipient()) {
                personal.add(schedule);
            } else {
                double factor = schedule.computeCommonFactor(tick, isTracing);
                schedule.layers().stream().forEach(layer -> byLayer[layer] *= factor);
            }
        });
        return new Factors(
                tick,
                byLayer,
                personal.toArray(Schedule[]::new),
                personal.stream()
                        .mapToDouble(schedule -> schedule.computeCommonFactor(tick, isTracing))
                        .toArray());
    }

    Factors getFactors(int tick, boolean isTracing) {
        return (isTracing ? forTracing : forExposure).getValue(tick);
    }

    double computeMaxFactor(int layer) {
        return all.stream()
                .filter(schedule -> schedule.layers().get(layer))
                .mapToDouble(Schedule::computeMaxFactor)
                .reduce(1, (left, right) -> left * right);
    }
}
