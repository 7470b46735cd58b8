package io.tickgraph.models.epidemic;

import io.tickgraph.api.Attribute;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The transitions out of one state, in scenario order.
 *
 * @param strata the index of each stratum in which all probabilities are constant
 * @param probabilities by stratum and branch; 0 for the branch without a probability
 * @param defaultBranches by stratum, the branch for a quantile above the sum of the probabilities
 */
record Branches(
        Disease.Transition[] transitions, StratifiedValue strata, double[] probabilities, int[] defaultBranches) {
    /** The range of the {@code branch} field. */
    private static final int MAX_BRANCH_COUNT = 256;

    /** Returns the branches of each state, after checking that their probabilities sum to 1 in every stratum. */
    static Branches[] groupByState(Disease disease) {
        Map<Integer, List<Disease.Transition>> byState =
                disease.transitions().stream().collect(Collectors.groupingBy(Disease.Transition::from));
        var branches = new Branches[disease.states().size()];
        Arrays.setAll(
                branches,
                state -> createBranches(
                        "the transitions from '" + disease.states().get(state) + "'",
                        byState.getOrDefault(state, List.of())));
        return branches;
    }

    private static Branches createBranches(String subject, List<Disease.Transition> transitions) {
        int remainderIndex = -1;
        var probabilities = new ArrayList<StratifiedValue>();
        for (int index = 0; index < transitions.size(); index++) {
            Disease.Transition transition = transitions.get(index);
            if (index == MAX_BRANCH_COUNT) {
                throw transition.source().createError(subject + " exceed the limit of " + MAX_BRANCH_COUNT);
            }
            if (transition.probability() != null) {
                probabilities.add(transition.probability());
            } else if (remainderIndex >= 0) {
                throw transition.source().createError("only one of " + subject + " may omit 'probability'");
            } else {
                remainderIndex = index;
            }
        }
        for (Disease.Transition transition : transitions) {
            if (transition.isSevere() && (transition.probability() == null || remainderIndex < 0)) {
                throw transition
                        .source()
                        .createError("a severe transition requires 'probability', and another of " + subject
                                + " without it");
            }
        }
        if (!probabilities.isEmpty()) {
            checkStrata(transitions.getLast().source(), subject, probabilities, remainderIndex >= 0);
        }
        return tabulateBranches(transitions, StratifiedValue.mergeStrata(probabilities), remainderIndex);
    }

    private static Branches tabulateBranches(
            List<Disease.Transition> transitions, StratifiedValue strata, int remainderIndex) {
        double[] lowerBounds = strata.attribute() == null
                ? new double[1]
                : strata.listLowerBounds().toArray();
        double[] probabilities = new double[lowerBounds.length * transitions.size()];
        int[] defaultBranches = new int[lowerBounds.length];
        for (int index = 0; index < probabilities.length; index++) {
            int stratum = index / transitions.size();
            int branch = index % transitions.size();
            StratifiedValue probability = transitions.get(branch).probability();
            probabilities[index] = probability == null ? 0 : probability.getValueAt(lowerBounds[stratum]);
            if (remainderIndex >= 0 ? branch == remainderIndex : probabilities[index] > 0) {
                defaultBranches[stratum] = branch;
            }
        }
        return new Branches(transitions.toArray(Disease.Transition[]::new), strata, probabilities, defaultBranches);
    }

    private static void checkStrata(
            Parameter source, String subject, List<StratifiedValue> probabilities, boolean hasRemainder) {
        List<VertexAttribute> attributes = probabilities.stream()
                .map(StratifiedValue::attribute)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        if (attributes.size() > 1) {
            throw source.createError("the probabilities of " + subject + " must depend on one attribute, found "
                    + attributes.stream().map(Attribute::name).toList());
        }
        double[] lowerBounds = attributes.isEmpty()
                ? new double[1]
                : probabilities.stream()
                        .flatMapToDouble(StratifiedValue::listLowerBounds)
                        .distinct()
                        .toArray();
        for (double lowerBound : lowerBounds) {
            double sum = probabilities.stream()
                    .mapToDouble(probability -> probability.getValueAt(lowerBound))
                    .sum();
            String stratum = attributes.isEmpty() ? "" : describeStratum(attributes.getFirst(), lowerBound);
            Parameters.checkProbabilitySum(source, subject + stratum, sum, hasRemainder);
        }
    }

    private static String describeStratum(VertexAttribute attribute, double lowerBound) {
        if (attribute.type() == ValueType.CATEGORY) {
            return " for " + attribute.name() + "=" + attribute.labels().get((int) lowerBound);
        }
        return Double.isInfinite(lowerBound)
                ? " for the lowest " + attribute.name()
                : " for " + attribute.name() + "=" + lowerBound;
    }

    /** Returns the quantiles below 1 at which the result of {@link #selectBranch} can change if the severity is 1, ascending. */
    double[] listBoundaries(int stratum) {
        double[] sums =
                Arrays.copyOfRange(probabilities, stratum * transitions.length, (stratum + 1) * transitions.length);
        for (int branch = 1; branch < sums.length; branch++) {
            sums[branch] += sums[branch - 1];
        }
        return Arrays.stream(sums).filter(sum -> sum > 0 && sum < 1).distinct().toArray();
    }

    /** Returns the branch at {@code quantile} in [0, 1). */
    int selectBranch(int stratum, double quantile, double severity) {
        int branchCount = transitions.length;
        double cumulative = 0;
        int branch = branchCount;
        // An unsigned comparison keeps the compiler from splitting and unrolling this short loop.
        for (int index = 0; Integer.compareUnsigned(index, branchCount) < 0; index++) {
            double probability = probabilities[stratum * branchCount + index];
            cumulative += severity != 1 && transitions[index].isSevere() ? probability * severity : probability;
            branch += (int) (Double.doubleToRawLongBits(quantile - cumulative) >> (Long.SIZE - 1));
        }
        int isAboveSum = (branchCount - 1 - branch) >> (Integer.SIZE - 1);
        return branch + ((defaultBranches[stratum] - branch) & isAboveSum);
    }
}
