package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.GroupThreshold;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Declares each name once, so that the stages of a lineage share a declaration. */
final class Declarations {
    private final ModelBuilder builder;
    private final List<Consumer<Vertex>> checks = new ArrayList<>();
    private final Map<String, Field> fields = new HashMap<>();
    private final Map<String, RandomStream> streams = new HashMap<>();
    private final Map<String, Trigger> triggers = new HashMap<>();

    private final Map<String, GroupTrigger> groupTriggers = new HashMap<>();
    private final Map<String, Timer> timers = new HashMap<>();

    Declarations(ModelBuilder builder) {
        this.builder = builder;
    }

    Field declareField(String name, FieldType type) {
        return fields.computeIfAbsent(name, _ -> builder.addField(name, type));
    }

    @Nullable
    Field findField(String name) {
        return fields.get(name);
    }

    RandomStream declareStream(String name) {
        return streams.computeIfAbsent(name, builder::addRandomStream);
    }

    /** See {@link ModelBuilder#addPersistentStream(String, int)}. */
    RandomStream declarePersistentStream(String name, int firstTick) {
        return streams.computeIfAbsent(name, _ -> builder.addPersistentStream(name, firstTick));
    }

    Trigger declareTrigger(String name, TriggerRule rule) {
        return triggers.computeIfAbsent(name, _ -> builder.addTrigger(name, rule));
    }

    GroupTrigger declareGroupTrigger(String name, GroupThreshold threshold) {
        return groupTriggers.computeIfAbsent(name, _ -> builder.addGroupTrigger(name, threshold));
    }

    Timer declareTimer(String name) {
        return timers.computeIfAbsent(name, builder::addTimer);
    }

    Stream<Field> listFields() {
        return fields.values().stream();
    }

    Stream<Timer> listTimers() {
        return timers.values().stream();
    }

    /** Adds a check of the graph for the first tick; see {@link FilterValues}. */
    void addCheck(Consumer<Vertex> check) {
        checks.add(check);
    }

    List<Consumer<Vertex>> getChecks() {
        return checks;
    }
}
