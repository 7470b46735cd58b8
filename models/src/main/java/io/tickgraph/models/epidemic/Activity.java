package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import org.jspecify.annotations.Nullable;

/**
 * When an intervention is active.
 *
 * @param trigger null without a threshold, since the state of a trigger is sent to every shard in every tick
 */
record Activity(ActiveTicks ticks, @Nullable Trigger trigger) {
    static Activity declareActivity(Configuration configuration, InterventionEntry entry, TriggerRule.Wake wake) {
        ActiveTicks ticks = entry.parseTicks();
        Parameter threshold = entry.table().get("threshold");
        if (!threshold.isPresent()
                && wake == TriggerRule.Wake.NEVER
                && (configuration.isAncestor() || !configuration.hasStoredTriggers())) {
            return new Activity(ticks, null);
        }
        if (configuration.isAncestor()
                && !ticks.containsTick(
                        configuration.builder().getParameters().getHistory().getForkTick())) {
            return new Activity(ticks, null);
        }
        TriggerRule rule = ticks.createRule().withWake(wake);
        // Of an ancestor's trigger, only the activity that the fork inherits is read.
        if (threshold.isPresent() && !configuration.isAncestor()) {
            rule = rule.withThreshold(parseThreshold(threshold, configuration.outputs()));
            if (entry.replacesAnother()) {
                configuration
                        .builder()
                        .requireCorrectedRule("the threshold of an intervention that replaces another in a fork");
            }
        }
        return new Activity(
                ticks, configuration.declarations().declareTrigger("interventions." + entry.formatIdentity(), rule));
    }

    private static Threshold parseThreshold(Parameter threshold, Outputs outputs) {
        long onLevel = threshold.get("on").asLongIn(0, Long.MAX_VALUE);
        Parameter duration = threshold.get("duration");
        return new Threshold(
                outputs.parseCounters(threshold.get("counters")),
                onLevel,
                threshold
                        .get("off")
                        .asLongIn(1, Math.max(1, onLevel), duration.isPresent() ? Long.MAX_VALUE : Long.MIN_VALUE),
                threshold.get("delay").asIntIn(0, Integer.MAX_VALUE, 0),
                duration.asIntIn(1, Integer.MAX_VALUE, 1),
                threshold.get("max_activations").asIntIn(1, Integer.MAX_VALUE, Integer.MAX_VALUE));
    }

    /** Returns whether the intervention is active in a tick that {@link #ticks} contains. */
    boolean isTriggered(TickView view) {
        return trigger == null || view.isActive(trigger);
    }
}
