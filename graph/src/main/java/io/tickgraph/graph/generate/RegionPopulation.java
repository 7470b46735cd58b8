package io.tickgraph.graph.generate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** The ages, households, schools and workplaces of one region. The constants are plausible, not fitted to a census. */
final class RegionPopulation {
    /** The cumulative percentage of households of size 1, 2, and so on. */
    private static final int[] HOUSEHOLD_SIZE_PERCENTILES = {27, 60, 76, 91, 97, 100};

    private static final int SCHOOL_AGE = 5;
    private static final int ADULT_AGE = 18;
    private static final int RETIREMENT_AGE = 66;
    private static final double EMPLOYMENT_RATE = 0.8;
    private static final int MIN_SCHOOL_SIZE = 100;
    private static final int MAX_SCHOOL_SIZE = 800;
    private static final int MIN_WORKPLACE_SIZE = 5;
    private static final int MAX_WORKPLACE_SIZE = 2000;

    /** The most that schools and workplaces take of the local edges outside households. */
    private static final double GROUP_EDGE_FRACTION = 0.6;

    private final RandomStream random;
    private final byte[] ages;
    private final IntArrayList householdEnds = new IntArrayList();
    private int householdPairCount;

    RegionPopulation(int vertexCount, RandomStream random) {
        this.random = random;
        ages = new byte[vertexCount];
        int start = 0;
        while (start < vertexCount) {
            int size = Math.min(drawHouseholdSize(), vertexCount - start);
            drawAges(start, size);
            householdPairCount += size * (size - 1) / 2;
            start += size;
            householdEnds.add(start);
        }
    }

    int getAge(int vertex) {
        return ages[vertex];
    }

    void addEdges(LocalEdgeSink sink) {
        addHouseholdEdges(sink);
        // Pupils stay in id order, so siblings usually share a school. Employees are mixed across the region.
        int[] pupils = selectByAge(SCHOOL_AGE, ADULT_AGE).toArray();
        int[] employees = selectByAge(ADULT_AGE, RETIREMENT_AGE)
                .filter(_ -> random.nextDouble() < EMPLOYMENT_RATE)
                .toArray();
        for (int index = 1; index < employees.length; index++) {
            IntArrays.swap(employees, index, random.nextInt(index + 1));
        }
        double edgesPerMember =
                GROUP_EDGE_FRACTION * sink.getRemainingEdgeCount() / Math.max(1, pupils.length + employees.length);
        addGroupEdges(sink, Layer.SCHOOL, pupils, edgesPerMember, () -> drawBetween(MIN_SCHOOL_SIZE, MAX_SCHOOL_SIZE));
        addGroupEdges(sink, Layer.WORK, employees, edgesPerMember, this::drawWorkplaceSize);
    }

    private int drawHouseholdSize() {
        int percentile = random.nextInt(100);
        int size = 1;
        while (percentile >= HOUSEHOLD_SIZE_PERCENTILES[size - 1]) {
            size++;
        }
        return size;
    }

    /** Draws from a truncated Pareto distribution with shape 1. */
    private int drawWorkplaceSize() {
        return (int) Math.min(MAX_WORKPLACE_SIZE, MIN_WORKPLACE_SIZE / (1 - random.nextDouble()));
    }

    /** A household is one or two adults of similar age; any further members are their children. */
    private void drawAges(int start, int size) {
        int adultAge = size > 2 ? drawBetween(24, 54) : drawBetween(21, 87);
        for (int member = 0; member < size; member++) {
            int age =
                    member < 2 ? adultAge + drawBetween(-3, 3) : drawBetween(Math.max(0, adultAge - 40), adultAge - 22);
            ages[start + member] = (byte) age;
        }
    }

    private int drawBetween(int minimum, int maximum) {
        return minimum + random.nextInt(maximum - minimum + 1);
    }

    private IntStream selectByAge(int minimum, int exclusiveMaximum) {
        return IntStream.range(0, ages.length)
                .filter(vertex -> ages[vertex] >= minimum && ages[vertex] < exclusiveMaximum);
    }

    /** Households are cliques, thinned uniformly if the mean degree is too low for that. */
    private void addHouseholdEdges(LocalEdgeSink sink) {
        double probability = sink.getRemainingEdgeCount() / (double) Math.max(1, householdPairCount);
        int source = 0;
        for (int household = 0; household < householdEnds.size(); household++) {
            for (int end = householdEnds.getInt(household); source < end; source++) {
                for (int target = source + 1; target < end; target++) {
                    if (random.nextDouble() < probability) {
                        sink.addEdge(source, target, Layer.HOUSEHOLD);
                    }
                }
            }
        }
    }

    /**
     * Splits {@code members} into groups, each arranged in a ring. A member draws one clockwise distance from each of
     * several disjoint intervals below half the ring, so no pair is drawn twice.
     */
    private void addGroupEdges(
            LocalEdgeSink sink, Layer layer, int[] members, double edgesPerMember, IntSupplier groupSizes) {
        int start = 0;
        while (start < members.length) {
            int size = Math.min(groupSizes.getAsInt(), members.length - start);
            int maxDistance = (size - 1) / 2;
            for (int member = 0; member < size; member++) {
                int edgeCount = Math.min(maxDistance, (int) (edgesPerMember + random.nextDouble()));
                for (int interval = 0; interval < edgeCount; interval++) {
                    int distance = drawBetween(
                            interval * maxDistance / edgeCount + 1, (interval + 1) * maxDistance / edgeCount);
                    sink.addEdge(members[start + member], members[start + (member + distance) % size], layer);
                }
            }
            start += size;
        }
    }
}
