package io.tickgraph.engine.global;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Census;
import io.tickgraph.api.Counter;
import io.tickgraph.api.GroupThreshold;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Quota;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Selection;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The part of a model definition that a coordinator needs, and its stored form. */
record PlanDeclarations(
        List<Counter> counters,
        List<Aggregate> aggregates,
        List<Trigger> triggers,
        List<Long> sampleCounts,
        List<GroupTrigger> groupTriggers,
        List<Selection> selections,
        List<Integer> censusGroupCounts) {
    private static final int FORMAT_VERSION = 1;

    static PlanDeclarations extractFrom(ModelDefinition model) {
        return new PlanDeclarations(
                model.counters(),
                model.aggregates(),
                model.triggers(),
                model.samples().stream().map(Sample::count).toList(),
                model.groupTriggers(),
                model.selections(),
                model.censuses().stream().map(Census::groupCount).toList());
    }

    static PlanDeclarations decodeDeclarations(byte[] encoded) {
        var input = new ByteReader(encoded);
        input.readVersion("global plan", FORMAT_VERSION);
        List<Counter> counters =
                input.readList(index -> new Counter(index, input.readString(), input.readCount(1) == 1));
        List<Aggregate> aggregates = input.readList(
                index -> new Aggregate(index, input.readString(), Reduction.valueOf(input.readString())));
        List<Trigger> triggers =
                input.readList(index -> new Trigger(index, input.readString(), readRule(input, counters)));
        List<Long> sampleCounts = input.readList(_ -> input.readVarint());
        boolean isAtEnd = input.getRemainingBytes() == 0; // Release 0.1.0 stored no further lists.
        List<GroupTrigger> groupTriggers =
                isAtEnd ? List.of() : input.readList(index -> readGroupTrigger(input, index));
        List<Selection> selections =
                isAtEnd ? List.of() : input.readList(index -> readSelection(input, index, triggers));
        if (input.getRemainingBytes() > 0) {
            selections = selections.stream()
                    .map(selection -> replaceQuotas(selection, readCountsByTick(input, selection.quota()), List.of()))
                    .toList();
        }
        List<Integer> censusGroupCounts =
                input.getRemainingBytes() == 0 ? List.of() : input.readList(_ -> input.readCount());
        if (input.getRemainingBytes() > 0) {
            selections = selections.stream()
                    .map(selection -> replaceQuotas(
                            selection,
                            selection.quota(),
                            input.readList(_ -> readCountsByTick(input, readQuota(input)))))
                    .toList();
        }
        return new PlanDeclarations(
                counters, aggregates, triggers, sampleCounts, groupTriggers, selections, censusGroupCounts);
    }

    byte[] encodeDeclarations() {
        var output = new ByteWriter();
        output.writeVarint(FORMAT_VERSION);
        output.writeList(counters, counter -> {
            output.writeString(counter.name());
            output.writeVarint(counter.gauge() ? 1 : 0);
        });
        output.writeList(aggregates, aggregate -> {
            output.writeString(aggregate.name());
            output.writeString(aggregate.reduction().name());
        });
        output.writeList(triggers, trigger -> {
            output.writeString(trigger.name());
            writeRule(output, trigger.rule());
        });
        output.writeList(sampleCounts, output::writeVarint);
        output.writeList(groupTriggers, trigger -> writeGroupTrigger(output, trigger));
        output.writeList(selections, selection -> writeSelection(output, selection));
        // Omitting the last empty lists keeps the bytes that releases 0.2.0 and 0.3.0 stored.
        boolean hasStrata = selections.stream().anyMatch(Selection::isStratified);
        boolean writesCensuses = hasStrata || !censusGroupCounts.isEmpty();
        if (writesCensuses
                || selections.stream()
                        .anyMatch(selection -> !selection.quota().countsByTick().isEmpty())) {
            selections.forEach(selection -> writeCountsByTick(output, selection.quota()));
        }
        if (writesCensuses) {
            output.writeList(censusGroupCounts, groupCount -> output.writeVarint(groupCount));
        }
        if (hasStrata) {
            selections.forEach(selection -> output.writeList(selection.strata(), quota -> {
                writeQuota(output, quota);
                writeCountsByTick(output, quota);
            }));
        }
        return output.copyBytes();
    }

    private static void writeGroupTrigger(ByteWriter output, GroupTrigger trigger) {
        GroupThreshold threshold = trigger.threshold();
        output.writeString(trigger.name());
        IntStream.of(threshold.firstTick(), threshold.windowTicks()).forEach(output::writeVarint);
        DoubleStream.of(threshold.perCount(), threshold.onLevel(), threshold.offLevel())
                .forEach(value -> writeDouble(output, value));
        IntStream.of(threshold.delayTicks(), threshold.durationTicks(), threshold.maxActivations())
                .forEach(output::writeVarint);
    }

    private static GroupTrigger readGroupTrigger(ByteReader input, int index) {
        return new GroupTrigger(
                index,
                input.readString(),
                new GroupThreshold(
                        input.readCount(),
                        input.readCount(),
                        readDouble(input),
                        readDouble(input),
                        readDouble(input),
                        input.readCount(),
                        input.readCount(),
                        input.readCount()));
    }

    private static void writeSelection(ByteWriter output, Selection selection) {
        output.writeString(selection.name());
        output.writeVarint(selection.trigger().index());
        writeQuota(output, selection.quota());
        output.writeSigned(selection.key());
    }

    /** The stored form has no classifier, since a coordinator runs no model code. */
    private static Selection readSelection(ByteReader input, int index, List<Trigger> triggers) {
        return new Selection(
                index,
                input.readString(),
                triggers.get(input.readCount(triggers.size() - 1)),
                readQuota(input),
                _ -> Selection.NO_CLASS,
                input.readSigned());
    }

    /** Omits {@link Quota#countsByTick}. */
    private static void writeQuota(ByteWriter output, Quota quota) {
        LongStream.of(quota.count(), quota.periodTicks(), quota.classCount()).forEach(output::writeVarint);
        output.writeList(quota.weights(), weight -> writeDouble(output, weight));
    }

    private static Quota readQuota(ByteReader input) {
        return new Quota(
                input.readVarint(), input.readCount(), input.readCount(), input.readList(_ -> readDouble(input)));
    }

    private static void writeCountsByTick(ByteWriter output, Quota quota) {
        output.writeList(List.copyOf(quota.countsByTick().entrySet()), entry -> {
            output.writeVarint(entry.getKey());
            output.writeVarint(entry.getValue());
        });
    }

    /** Returns {@code quota} with the counts by tick that {@code input} has for it. */
    private static Quota readCountsByTick(ByteReader input, Quota quota) {
        var countsByTick = new TreeMap<Integer, Long>();
        input.readList(_ -> Map.entry(input.readCount(), input.readVarint()))
                .forEach(entry -> countsByTick.put(entry.getKey(), entry.getValue()));
        return new Quota(quota.count(), quota.periodTicks(), quota.classCount(), quota.weights(), countsByTick);
    }

    private static Selection replaceQuotas(Selection selection, Quota quota, List<Quota> strata) {
        return new Selection(
                selection.index(),
                selection.name(),
                selection.trigger(),
                quota,
                selection.classifier(),
                selection.key(),
                strata);
    }

    private static void writeDouble(ByteWriter output, double value) {
        output.writeFixed(Double.doubleToLongBits(value), Double.BYTES);
    }

    private static double readDouble(ByteReader input) {
        return Double.longBitsToDouble(input.readFixed(Double.BYTES));
    }

    private static void writeRule(ByteWriter output, TriggerRule rule) {
        IntStream.of(rule.firstTick(), rule.lastTick(), rule.periodTicks()).forEach(output::writeVarint);
        output.writeList(rule.phases(), phase -> output.writeVarint(phase));
        Threshold threshold = rule.threshold();
        output.writeVarint(threshold == null ? 0 : 1);
        if (threshold != null) {
            output.writeList(threshold.counters(), counter -> output.writeVarint(counter.index()));
            output.writeSigned(threshold.onLevel());
            output.writeSigned(threshold.offLevel());
            IntStream.of(threshold.delayTicks(), threshold.durationTicks(), threshold.maxActivations())
                    .forEach(output::writeVarint);
        }
        output.writeString(rule.wake().name());
    }

    private static TriggerRule readRule(ByteReader input, List<Counter> counters) {
        return new TriggerRule(
                input.readCount(),
                input.readCount(),
                input.readCount(),
                input.readList(_ -> input.readCount()),
                input.readCount(1) == 1 ? readThreshold(input, counters) : null,
                TriggerRule.Wake.valueOf(input.readString()));
    }

    private static Threshold readThreshold(ByteReader input, List<Counter> counters) {
        return new Threshold(
                input.readList(_ -> counters.get(input.readCount(counters.size() - 1))),
                input.readSigned(),
                input.readSigned(),
                input.readCount(),
                input.readCount(),
                input.readCount());
    }
}
