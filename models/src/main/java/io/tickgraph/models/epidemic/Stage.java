package io.tickgraph.models.epidemic;

import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One scenario of a run's lineage. A run that is no fork has a single stage.
 *
 * @param firstTick the first tick that runs under {@code model}
 * @param seedTable null without {@code seeds_file}
 * @param inheritedValues the results of {@link #computeInherited}
 */
record Stage(
        @Nullable Stage parent,
        int firstTick,
        Parameter model,
        List<VertexAttribute> attributes,
        Layers layers,
        Disease disease,
        Calendar calendar,
        @Nullable SeedTable seedTable,
        Map<Object, Object> inheritedValues) {
    /** Returns the stage of the scenario itself. Consecutive ancestors before the parent share a stage if their models are equal. */
    static Stage parseLineage(ModelBuilder builder) {
        Stage parent = null;
        int firstTick = 0;
        List<ScenarioHistory.Ancestor> ancestors =
                builder.getParameters().getHistory().ancestors();
        for (int index = 0; index < ancestors.size(); index++) {
            Parameter model = ancestors.get(index).parameters();
            if (parent == null || index == ancestors.size() - 1 || !parent.isContinuedBy(model)) {
                parent = parseStage(parent, firstTick, model, builder, true);
            }
            firstTick = ancestors.get(index).lastTick() + 1;
        }
        return parseStage(parent, firstTick, builder.getParameters(), builder, false);
    }

    @SuppressWarnings("ReferenceEquality") // Consecutive ancestors with equal tables share an instance.
    private boolean isContinuedBy(Parameter next) {
        return model == next && model.getHistory().version() > ScenarioHistory.FOURTH_VERSION;
    }

    private static Stage parseStage(
            @Nullable Stage parent, int firstTick, Parameter model, ModelBuilder builder, boolean isAncestor) {
        GraphSchema graph = builder.getGraph();
        List<VertexAttribute> attributes = CurrentAge.replaceAge(model, graph);
        Layers layers = Layers.parseLayers(model, graph);
        // A comparison reads every key, which would hide an unknown one of the scenario itself.
        List<Disease.Transition> earlierTransitions =
                isAncestor && parent != null && parent.attributes.equals(attributes)
                        ? parent.disease.transitions()
                        : List.of();
        Disease disease =
                Parameters.requireExclusiveKey(model, "states", "epihiper").equals("epihiper")
                        ? EpiHiperParser.parseDisease(model.get("epihiper"), layers)
                        : Disease.parseDisease(model, attributes, layers, earlierTransitions);
        var calendar = Calendar.parseCalendar(model);
        if (parent != null && parent.calendar.dates() != null && !parent.calendar.equals(calendar)) {
            throw model.get("start_date")
                    .createError("a fork must keep the start_date and ticks_per_day of its parent");
        }
        var stage = new Stage(parent, firstTick, model, attributes, layers, disease, calendar, null, new HashMap<>());
        SeedTable seedTable = isAncestor
                        && parent != null
                        && parent.seedTable != null
                        && Parameters.areEqual(model.get("seeds"), parent.model.get("seeds"))
                ? parent.seedTable
                : SeedTable.parseTable(builder, stage);
        return new Stage(parent, firstTick, model, attributes, layers, disease, calendar, seedTable, new HashMap<>());
    }

    /** Returns whether this stage precedes that of the scenario of {@code builder}. */
    boolean isAncestorIn(ModelBuilder builder) {
        return firstTick <= builder.getParameters().getHistory().getForkTick();
    }

    /** Returns the ancestors, earliest first, and this stage. */
    List<Stage> listLineage() {
        var stages = new ArrayList<Stage>();
        for (Stage stage = this; stage != null; stage = stage.parent) {
            stages.add(stage);
        }
        return stages.reversed();
    }

    /**
     * Returns the result of {@code step} for this stage and its parent's result, which is {@code initialValue} without a parent.
     * Each stage computes it once for {@code key}, so that configuring a model stays linear in the length of the lineage.
     */
    @SuppressWarnings("unchecked") // Each key has values of one type.
    <T> T computeInherited(Object key, T initialValue, BiFunction<Stage, T, T> step) {
        var pendingStages = new ArrayDeque<Stage>();
        Stage stage = this;
        for (; stage != null && !stage.inheritedValues.containsKey(key); stage = stage.parent) {
            pendingStages.push(stage);
        }
        T value = stage == null ? initialValue : (T) Objects.requireNonNull(stage.inheritedValues.get(key));
        for (Stage pending : pendingStages) {
            value = step.apply(pending, value);
            pending.inheritedValues.put(key, value);
        }
        return value;
    }

    /** Returns the first tick since which {@code property} of the {@code [model]} table has had its present value. */
    int findChangeTick(Function<Parameter, Object> property) {
        Stage stage = this;
        Object value = parent == null ? null : property.apply(model);
        while (stage.parent != null && property.apply(stage.parent.model).equals(value)) {
            stage = stage.parent;
        }
        return stage.firstTick;
    }

    /** Returns whether this stage, which may be an ancestor, has the rules of scenario version 4. */
    boolean hasFourthVersion() {
        return model.getHistory().version() > ScenarioHistory.THIRD_VERSION;
    }

    /**
     * Returns whether {@code tick} runs under the rules of scenario version 4. A rule that depends on tick 0 is the same in
     * a fork as in its parent.
     */
    boolean hasFourthVersionIn(int tick) {
        return findVersionIn(tick) > ScenarioHistory.THIRD_VERSION;
    }

    /** Returns the scenario version of the stage under which {@code tick} runs. */
    int findVersionIn(int tick) {
        Stage stage = this;
        while (stage.parent != null && tick < stage.firstTick) {
            stage = stage.parent;
        }
        return stage.model.getHistory().version();
    }
}
