package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.EventTables.NOT_SUSCEPTIBLE;
import static io.tickgraph.api.event.EventTables.NOT_TABULATED;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.event.EventProgram;
import io.tickgraph.api.event.EventTables;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the kernels of all shards derive from a program. A <b>cause</b> is twice a vertex's state, plus 1 if an attempt has
 * infected it; otherwise its exit tick is due.
 *
 * @param hazards by state, null where it is 0; null as a whole without uniform hazards
 * @param targets by cause, the new state or {@link EventTables#NOT_TABULATED}
 * @param earlyTargets likewise, without the changes that an attempt from another shard could replace
 * @param susceptibleFlags by state, 1 or 0, and padded to a power of two
 * @param hasEarlyWork whether a tick can begin before its inbox
 * @param packed null unless the state can be packed
 */
public record KernelTables(
        EventProgram program,
        @Nullable UniformHazard @Nullable [] hazards,
        long[] targets,
        long[] earlyTargets,
        int[] susceptibleFlags,
        boolean hasEarlyWork,
        @Nullable PackedTables packed) {
    /** The attempts per edge and tick if only the model knows the hazards. */
    private static final double ASSUMED_DETAILED_RATE = 0.05;

    public static KernelTables createTables(ModelDefinition model, EventProgram program) {
        EventTables tables = program.getTables();
        long[] contagiousFlags = program.getProcess().contagiousFlags();
        int[] susceptibleFlags = Arrays.stream(tables.infectedStates())
                .map(state -> state == NOT_SUSCEPTIBLE ? 0 : 1)
                .toArray();
        susceptibleFlags = Arrays.copyOf(susceptibleFlags, HashCommon.nextPowerOfTwo(susceptibleFlags.length));
        long[] targets = new long[2 * contagiousFlags.length];
        Arrays.fill(targets, NOT_TABULATED);
        long[] earlyTargets = targets.clone();
        // Grouped counters follow the updates of the general path.
        if (model.counterTables().isEmpty()) {
            for (int state = 0; state < contagiousFlags.length; state++) {
                targets[2 * state] = tables.nextStates()[state];
                earlyTargets[2 * state] = susceptibleFlags[state] == 0 ? targets[2 * state] : NOT_TABULATED;
                // Only that path cancels attempts.
                if (susceptibleFlags[state] != 0 && contagiousFlags[state] == 0) {
                    targets[2 * state + 1] = tables.infectedStates()[state];
                    earlyTargets[2 * state + 1] = targets[2 * state + 1];
                }
            }
        }
        double[] uniformHazards = tables.uniformHazards();
        return new KernelTables(
                program,
                uniformHazards == null ? null : tabulateHazards(uniformHazards),
                targets,
                earlyTargets,
                susceptibleFlags,
                uniformHazards != null
                        && model.timers().size() == 1
                        && Arrays.stream(earlyTargets).anyMatch(target -> target != NOT_TABULATED),
                uniformHazards != null && model.timers().size() == 1
                        ? PackedTables.createTables(tables, targets, contagiousFlags)
                        : null);
    }

    boolean hasTargets() {
        for (long target : targets) {
            if (target != NOT_TABULATED) {
                return true;
            }
        }
        return false;
    }

    /** Returns the bytes of a full calendar with its spare capacity, and of one tick's attempts if everybody is contagious. */
    public double estimateVertexBytes(double meanDegree) {
        double[] uniformHazards = program.getTables().uniformHazards();
        double attemptRate = uniformHazards == null
                ? ASSUMED_DETAILED_RATE
                : Math.min(1, Arrays.stream(uniformHazards).max().orElse(0));
        return (uniformHazards == null ? 0 : Long.BYTES)
                + (packed == null ? 0 : Integer.BYTES)
                + 1.25 * (AttemptSchedule.MAX_BYTES_PER_VERTEX + meanDegree * attemptRate * 2 * Long.BYTES);
    }

    private static @Nullable UniformHazard[] tabulateHazards(double[] values) {
        var hazardsByValue = new HashMap<Double, UniformHazard>();
        var hazards = new @Nullable UniformHazard[values.length];
        for (int state = 0; state < values.length; state++) {
            if (values[state] > 0) {
                hazards[state] = hazardsByValue.computeIfAbsent(values[state], UniformHazard::tabulateHazard);
            }
        }
        return hazards;
    }
}
