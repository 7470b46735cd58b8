package io.tickgraph.engine.global;

import io.tickgraph.api.Aggregate;
import io.tickgraph.api.Counter;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/** The part of a model definition that a coordinator needs, and its stored form. */
record PlanDeclarations(
        List<Counter> counters, List<Aggregate> aggregates, List<Trigger> triggers, List<Long> sampleCounts) {
    private static final int FORMAT_VERSION = 1;

    static PlanDeclarations extractFrom(ModelDefinition model) {
        return new PlanDeclarations(
                model.counters(),
                model.aggregates(),
                model.triggers(),
                model.samples().stream().map(Sample::count).toList());
    }

    static PlanDeclarations decodeDeclarations(byte[] encoded) {
        var input = new ByteReader(encoded);
        input.readVersion("global plan", FORMAT_VERSION);
        List<Counter> counters =
                input.readList(index -> new Counter(index, input.readString(), input.readCount(1) == 1));
        return new PlanDeclarations(
                counters,
                input.readList(
                        index -> new Aggregate(index, input.readString(), Reduction.valueOf(input.readString()))),
                input.readList(index -> new Trigger(index, input.readString(), readRule(input, counters))),
                input.readList(_ -> input.readVarint()));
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
        return output.copyBytes();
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
