package io.tickgraph.engine.randommodel;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.VertexProgram;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * A valid model with random declarations and random calls of the whole API. Every value that a vertex reads enters its
 * hash field, which determines its calls, so any difference between two engines changes the digest.
 *
 * @param generation the number of forks so far; generation N+1 is a valid fork of generation N
 * @param firstTick the first tick of this generation
 */
public record RandomModel(long seed, int generation, int firstTick) implements Function<ModelBuilder, VertexProgram> {
    @Override
    public VertexProgram apply(ModelBuilder builder) {
        var program = new RandomProgram(builder, this);
        return createFixedRandom("blocks").nextInt(3) == 0 ? new RandomBlockProgram(program) : program;
    }

    /** Returns the random values of {@code purpose} that are equal in all generations. */
    SplittableRandom createFixedRandom(String purpose) {
        return new SplittableRandom(Hashing.mix64(Hashing.mix64(seed) + purpose.hashCode()));
    }

    /** Returns random values of {@code purpose} that each fork replaces with probability 1/2. */
    SplittableRandom createOptionRandom(String purpose) {
        SplittableRandom history = createFixedRandom("options of " + purpose);
        long optionSeed = history.nextLong();
        for (int fork = 0; fork < generation; fork++) {
            optionSeed = history.nextBoolean() ? history.nextLong() : optionSeed;
        }
        return new SplittableRandom(optionSeed);
    }

    /** Returns the length of a list that forks may only extend: {@code 1..maxInitialCount} in generation 0. */
    int countDeclarations(String purpose, int maxInitialCount) {
        SplittableRandom random = createFixedRandom("count of " + purpose);
        return 1 + random.nextInt(maxInitialCount) + Math.min(generation, random.nextInt(4));
    }

    static double selectDouble(SplittableRandom random, double... values) {
        return values[random.nextInt(values.length)];
    }

    static int selectInt(SplittableRandom random, int... values) {
        return values[random.nextInt(values.length)];
    }

    static <T> T selectElement(SplittableRandom random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
