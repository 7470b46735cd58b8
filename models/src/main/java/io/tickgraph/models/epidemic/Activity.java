package io.tickgraph.models.epidemic;

import io.tickgraph.api.ActiveGroups;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Selection;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.TickView;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import io.tickgraph.api.bulk.BulkBlock;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * When an intervention is active.
 *
 * @param trigger null without a run-wide threshold, since the state of a trigger is sent to every shard in every tick
 * @param level null without a threshold by group
 */
record Activity(
        ActiveTicks ticks,
        @Nullable Trigger trigger,
        @Nullable GroupLevel level) {
    Activity(ActiveTicks ticks) {
        this(ticks, null, null);
    }

    static Activity declareActivity(Configuration configuration, InterventionEntry entry, TriggerRule.Wake wake) {
        ActiveTicks ticks = entry.parseTicks();
        ModelBuilder builder = configuration.builder();
        if (configuration.isAncestor()
                && !ticks.containsTick(builder.getParameters().getHistory().getForkTick())) {
            return new Activity(ticks);
        }
        boolean needsTrigger = hasRunWideThreshold(entry)
                || wake != TriggerRule.Wake.NEVER
                || (configuration.hasStoredTriggers() && !configuration.isAncestor());
        return new Activity(
                ticks,
                needsTrigger ? declareTrigger(configuration, entry, wake) : null,
                GroupLevel.isUsedBy(entry) ? GroupLevel.declareLevel(configuration.declarations(), entry) : null);
    }

    static Trigger declareTrigger(Configuration configuration, InterventionEntry entry, TriggerRule.Wake wake) {
        TriggerRule rule = entry.parseTicks().createRule().withWake(wake);
        // Of an ancestor's trigger, only the activity that the fork inherits is read.
        if (hasRunWideThreshold(entry) && !configuration.isAncestor()) {
            rule = rule.withThreshold(parseThreshold(
                    entry.table().get("threshold"), configuration.counting().counters()));
            if (entry.replacesAnother()) {
                configuration
                        .builder()
                        .requireCorrectedRule("the threshold of an intervention that replaces another in a fork");
            }
        }
        return configuration.declarations().declareTrigger("interventions." + entry.formatIdentity(), rule);
    }

    private static boolean hasRunWideThreshold(InterventionEntry entry) {
        return entry.table().get("threshold").isPresent() && !GroupLevel.isUsedBy(entry);
    }

    private static Threshold parseThreshold(Parameter threshold, Counters counters) {
        long onLevel = threshold.get("on").asLongIn(0, Long.MAX_VALUE);
        Parameter duration = threshold.get("duration");
        return new Threshold(
                counters.parseTerms(threshold.get("counters"), false),
                onLevel,
                threshold
                        .get("off")
                        .asLongIn(1, Math.max(1, onLevel), duration.isPresent() ? Long.MAX_VALUE : Long.MIN_VALUE),
                threshold.get("delay").asIntIn(0, Integer.MAX_VALUE, 0),
                duration.asIntIn(1, Integer.MAX_VALUE, 1),
                threshold.get("max_activations").asIntIn(1, Integer.MAX_VALUE, Integer.MAX_VALUE));
    }

    boolean isActiveFor(Vertex person) {
        return ticks.containsTick(person.getTick())
                && isTriggered(person)
                && (level == null || person.getActiveGroups(level.trigger()).isActive(level.getGroup(person)));
    }

    /** Clears the {@code flags} of the rows for which {@link #isActiveFor} is false, and returns them. */
    long[] retainActive(VertexBlock block, long[] flags) {
        if (!ticks.containsTick(block.getTick()) || !isTriggered(block)) {
            Arrays.fill(flags, 0, block.getRowCount(), 0);
        } else if (level != null) {
            Columns.retainFlags(block, this::isActiveFor, flags);
        }
        return flags;
    }

    /** Returns 1 for each row of {@code selection} for which {@link #isActiveFor} is true, and 0 for the others. */
    long[] flagSelected(VertexBlock block, Selection selection) {
        return retainActive(block, BulkBlock.of(block).flagSelected(selection));
    }

    /** Returns whether the threshold, if any, held for {@code person} in the tick before that of {@code view}. */
    boolean wasTriggeredFor(Vertex view, VertexView person) {
        return (trigger == null || view.wasActive(trigger))
                && (level == null || view.getActiveGroups(level.trigger()).wasActive(level.getGroup(person)));
    }

    /** Clears the {@code flags} of the rows for which {@link #wasTriggeredFor} is false, and returns them. Requires a row. */
    long[] retainTriggeredBefore(VertexBlock block, long[] flags) {
        Vertex view = block.getVertex(0);
        if (trigger != null && !view.wasActive(trigger)) {
            Arrays.fill(flags, 0, block.getRowCount(), 0);
        } else if (level != null) {
            ActiveGroups activeGroups = view.getActiveGroups(level.trigger());
            long[] groups = level.readGroups(block);
            for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
                flags[row] &= activeGroups.wasActive(level.trigger().checkGroup(groups[row])) ? 1 : 0;
            }
        }
        return flags;
    }

    /** Returns whether the run-wide threshold, if any, holds. */
    boolean isTriggered(TickView view) {
        return trigger == null || view.isActive(trigger);
    }
}
