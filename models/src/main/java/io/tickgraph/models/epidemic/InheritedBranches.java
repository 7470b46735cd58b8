package io.tickgraph.models.epidemic;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the field {@code branch}, an index into the parent's transitions of a state, to the index of the fork's
 * transition with the same target.
 *
 * @param forkBranches by state and by branch of the parent
 */
record InheritedBranches(int[][] forkBranches) {
    static final int REMOVED = -1;

    /** Returns null unless {@code stage} is a fork that converts branches. */
    static @Nullable InheritedBranches mapBranches(Stage stage, Branches[] branchesByState) {
        Stage parent = stage.parent();
        if (parent == null || !stage.hasFourthVersion()) {
            return null;
        }
        Branches[] parentBranches = Branches.groupByState(parent.disease());
        // ForkRules refuses a fork with another number of states.
        int[][] forkBranches = new int[Math.min(parentBranches.length, branchesByState.length)][];
        Arrays.setAll(
                forkBranches,
                state -> IntStream.range(0, parentBranches[state].transitions().length)
                        .map(branch -> findBranch(parentBranches[state], branch, branchesByState[state]))
                        .toArray());
        return new InheritedBranches(forkBranches);
    }

    private static int findBranch(Branches before, int branch, Branches after) {
        if (hasOnlyNewTargets(before, after)) {
            return branch;
        }
        int target = before.transitions()[branch].to();
        int[] candidates = listBranchesTo(after, target);
        int rank = Arrays.binarySearch(listBranchesTo(before, target), branch);
        return candidates.length == 0 ? REMOVED : candidates[Math.min(rank, candidates.length - 1)];
    }

    /** Returns whether the probabilities are equal, and no target that has left a branch has come to another. */
    private static boolean hasOnlyNewTargets(Branches before, Branches after) {
        if (before.transitions().length != after.transitions().length
                || !Arrays.equals(before.probabilities(), after.probabilities())
                || !Arrays.equals(before.defaultBranches(), after.defaultBranches())) {
            return false;
        }
        int[] changedBranches = IntStream.range(0, before.transitions().length)
                .filter(branch -> before.transitions()[branch].to() != after.transitions()[branch].to())
                .toArray();
        return IntStream.of(changedBranches)
                .noneMatch(left -> IntStream.of(changedBranches)
                        .anyMatch(other -> after.transitions()[other].to() == before.transitions()[left].to()));
    }

    private static int[] listBranchesTo(Branches branches, int target) {
        return IntStream.range(0, branches.transitions().length)
                .filter(branch -> branches.transitions()[branch].to() == target)
                .toArray();
    }

    /** Returns 0 for a state that is terminal in the parent. */
    int convertBranch(int state, int branch) {
        return forkBranches[state].length == 0 ? 0 : forkBranches[state][branch];
    }
}
