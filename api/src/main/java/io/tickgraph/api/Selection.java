package io.tickgraph.api;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Selects, in each tick T &gt; 0 in which {@code trigger} is active, exactly the number of candidates that {@code quota}
 * specifies, or all if there are fewer. It wakes them; see {@link Vertex#isSelected}. Each class gives its members with the
 * smallest {@link #computeRank}.
 *
 * @param classifier returns the class of a vertex after T-1, or {@link #NO_CLASS}. It must depend on the attributes and
 *     fields only, because an engine calls it again only for the vertices that it updates.
 * @param strata empty, or a quota for each stratum; see {@link ModelBuilder#addStratifiedSelection}. {@code quota} then
 *     has only their period, class count and weights
 */
public record Selection(
        int index,
        String name,
        Trigger trigger,
        Quota quota,
        ToIntFunction<VertexState> classifier,
        long key,
        List<Quota> strata) {
    public static final int NO_CLASS = -1;

    /** The limit on {@link #countClasses}. */
    public static final int MAX_TOTAL_CLASS_COUNT = 1 << 14;

    public static final int COHORT_BITS = 10;
    public static final int COHORT_COUNT = 1 << COHORT_BITS;

    private static final int COHORT_SHIFT = Long.SIZE - COHORT_BITS;

    // Their product is 1 modulo COHORT_COUNT.
    private static final int COHORT_FACTOR = 0x2B5;
    private static final int INVERSE_COHORT_FACTOR = 0x39D;

    public Selection {
        strata = List.copyOf(strata);
        if ((long) strata.size() * quota.classCount() > MAX_TOTAL_CLASS_COUNT
                || strata.stream().anyMatch(stratum -> stratum.classCount() != quota.classCount())) {
            throw new InvalidInputException(
                    "Selection '" + name + "' requires strata with equal classCount and at most "
                            + MAX_TOTAL_CLASS_COUNT + " classes in total, found " + strata.size() + " strata");
        }
    }

    /** Creates a selection without strata. */
    public Selection(
            int index, String name, Trigger trigger, Quota quota, ToIntFunction<VertexState> classifier, long key) {
        this(index, name, trigger, quota, classifier, key, List.of());
    }

    public boolean isStratified() {
        return !strata.isEmpty();
    }

    /** Returns the number of classes of all strata. */
    public int countClasses() {
        return Math.max(1, strata.size()) * quota.classCount();
    }

    /** Returns the cohort of a vertex, a constant hash of its id. */
    public static int computeCohort(long vertexId) {
        return (int) (Hashing.mix64(vertexId) >>> COHORT_SHIFT);
    }

    /** Returns the position of {@code cohort} in a random permutation. */
    public static int computeCohortRank(long tickKey, int cohort) {
        int value = cohort;
        for (int shift = 0; shift + COHORT_BITS <= Long.SIZE; shift += COHORT_BITS) {
            // Each step is a bijection on COHORT_BITS bits.
            value = ((value + (int) (tickKey >>> shift)) * COHORT_FACTOR) & (COHORT_COUNT - 1);
            value ^= value >>> (COHORT_BITS / 2);
        }
        return value;
    }

    /** Returns the cohort for which {@link #computeCohortRank} returns {@code cohortRank}. */
    public static int findCohort(long tickKey, int cohortRank) {
        int value = cohortRank;
        for (int shift = (Long.SIZE / COHORT_BITS - 1) * COHORT_BITS; shift >= 0; shift -= COHORT_BITS) {
            value ^= value >>> (COHORT_BITS / 2);
            value = (value * INVERSE_COHORT_FACTOR - (int) (tickKey >>> shift)) & (COHORT_COUNT - 1);
        }
        return value;
    }

    /**
     * Returns a rank that is compared as a signed number, and is distinct for distinct ids. Each tick shuffles the
     * cohorts, and the vertices within each, so an engine finds the smallest ranks from a count per cohort.
     */
    public static long computeRank(long tickKey, long vertexId) {
        long lowMask = (1L << COHORT_SHIFT) - 1;
        long low = ((Hashing.mix64(vertexId) ^ tickKey) * Hashing.GAMMA) & lowMask;
        return (((long) computeCohortRank(tickKey, computeCohort(vertexId)) << COHORT_SHIFT) | low) ^ Long.MIN_VALUE;
    }

    /** Returns the rank in a stratified selection: uniform in 0..2^63-1, and distinct for distinct ids. */
    public static long computeStratumRank(long tickKey, long vertexId) {
        // Each step is a bijection on 63 bits.
        long value = ((vertexId ^ tickKey) * Hashing.GAMMA) & Long.MAX_VALUE;
        value = ((value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L) & Long.MAX_VALUE;
        return ((value ^ (value >>> 27)) * 0x94D049BB133111EBL) & Long.MAX_VALUE;
    }

    public long computeTickKey(int tick) {
        return RandomStream.drawWithKey(key, tick);
    }

    /** Returns the number of vertices that each class gives in {@code tick}. */
    public long[] allocateCounts(int tick, long[] classSizes) {
        double offset = RandomStream.toUnitInterval(Hashing.mix64(computeTickKey(tick)));
        long[] counts = new long[classSizes.length];
        int start = 0;
        for (Quota stratum : isStratified() ? strata : List.of(quota)) {
            long[] sizes = Arrays.copyOfRange(classSizes, start, start + stratum.classCount());
            if (sizes.length > 1 || sizes[0] > 0) { // Most of a large number of strata are empty or inactive.
                System.arraycopy(stratum.allocateCounts(tick, sizes, offset), 0, counts, start, sizes.length);
            }
            start += sizes.length;
        }
        return counts;
    }

    /** Calls {@link #classifier} and checks its result. */
    public int classifyVertex(VertexState vertex) {
        int classIndex = classifier.applyAsInt(vertex);
        if (classIndex < NO_CLASS || classIndex >= countClasses()) {
            throw new IllegalArgumentException("Selection '" + name + "' has no class " + classIndex);
        }
        return classIndex;
    }

    /** Excludes the components whose hash codes differ between processes. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }
}
