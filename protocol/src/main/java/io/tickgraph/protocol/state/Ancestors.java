package io.tickgraph.protocol.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The ancestors of a {@link RunSpec}. They form a list, because the depth of nested records is limited. See
 * journal/long-lineages.md.
 *
 * @param origins earliest first. Their specs have no ancestors, and no size estimates if those equal their predecessor's
 */
public record Ancestors(List<RunSpec.Origin> origins) {
    static final Ancestors NONE = new Ancestors(List.of());

    private static final long[] NO_ESTIMATES = new long[0];

    /** Returns the ancestors of a fork with {@code origin}. */
    static Ancestors createForFork(RunSpec.Origin origin) {
        RunSpec parent = origin.spec();
        boolean repeatsEstimates = parent.origin()
                .map(RunSpec.Origin::spec)
                .filter(earlier -> Arrays.equals(earlier.stateBytes(), parent.stateBytes())
                        && Arrays.equals(earlier.memoryBytes(), parent.memoryBytes()))
                .isPresent();
        var origins = new ArrayList<>(parent.ancestors().origins);
        origins.add(origin.withSpec(
                repeatsEstimates
                        ? parent.withAncestors(NONE, NO_ESTIMATES, NO_ESTIMATES)
                        : parent.withAncestors(NONE, parent.stateBytes(), parent.memoryBytes())));
        return new Ancestors(List.copyOf(origins));
    }

    public int getCount() {
        return origins.size();
    }

    /** Returns the index of the ancestor that executed {@code tick}, or {@link #getCount} if none did. */
    int findIndex(int tick) {
        int index = origins.size();
        while (index > 0 && tick <= origins.get(index - 1).tick()) {
            index--;
        }
        return index;
    }

    /** Returns the complete spec of an ancestor. */
    RunSpec getSpec(int index) {
        int estimateIndex = index;
        while (estimateIndex > 0 && !hasEstimates(estimateIndex)) {
            estimateIndex--;
        }
        return completeSpec(index, estimateIndex);
    }

    /** Returns the complete specs, earliest first. */
    List<RunSpec> listSpecs() {
        var specs = new ArrayList<RunSpec>();
        int estimateIndex = 0;
        for (int index = 0; index < origins.size(); index++) {
            estimateIndex = hasEstimates(index) ? index : estimateIndex;
            specs.add(completeSpec(index, estimateIndex));
        }
        return specs;
    }

    /** Returns the specs of {@link #origins}, latest first. */
    Stream<RunSpec> streamStoredSpecs() {
        return origins.reversed().stream().map(RunSpec.Origin::spec);
    }

    /** Applies {@code change} to each complete spec. Returns this instance if none changes. */
    @SuppressWarnings("ReferenceEquality") // A change without effect returns its argument.
    Ancestors mapSpecs(UnaryOperator<RunSpec> change) {
        var changedOrigins = new ArrayList<>(origins);
        boolean isChanged = false;
        for (RunSpec spec : listSpecs()) {
            RunSpec changed = change.apply(spec);
            if (changed != spec) {
                int index = spec.ancestors().getCount();
                RunSpec.Origin origin = origins.get(index);
                changedOrigins.set(
                        index,
                        origin.withSpec(changed.withAncestors(
                                NONE, origin.spec().stateBytes(), origin.spec().memoryBytes())));
                isChanged = true;
            }
        }
        return isChanged ? new Ancestors(List.copyOf(changedOrigins)) : this;
    }

    private boolean hasEstimates(int index) {
        return origins.get(index).spec().getShardCount() > 0;
    }

    private RunSpec completeSpec(int index, int estimateIndex) {
        RunSpec estimates = origins.get(estimateIndex).spec();
        return origins.get(index)
                .spec()
                .withAncestors(
                        new Ancestors(origins.subList(0, index)), estimates.stateBytes(), estimates.memoryBytes());
    }
}
