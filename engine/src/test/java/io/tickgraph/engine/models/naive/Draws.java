package io.tickgraph.engine.models.naive;

import io.tickgraph.api.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The random values of a run, by purpose. {@code seedByTick} changes where a fork has another seed. */
record Draws(IntToLongFunction seedByTick) {
    private static final long GAMMA = 0x9E3779B97F4A7C15L;

    /** Returns the values of the seed of {@code firstTick}, for what is drawn once per person. */
    Draws fixSeedAt(int firstTick) {
        return new Draws(_ -> seedByTick.applyAsLong(firstTick));
    }

    double drawUniform(String purpose, Person person, int tick) {
        return drawUniform(purpose, person, tick, 0);
    }

    double drawUniform(String purpose, Person person, int tick, long drawIndex) {
        return toUniform(mixKey(mixKey(deriveKey("stream:" + purpose, tick), (drawIndex << 32) + tick), person.id));
    }

    /** Returns the bits for the episode of {@code person}, under the seed of {@code tick}. */
    long drawForEpisode(String purpose, Person person, long drawIndex, int tick) {
        return mixKey(mixKey(deriveKey("stream:" + purpose, tick), (drawIndex << 32) + person.episode), person.id);
    }

    /** The value of a signal sent in {@code tick} follows the seed of its delivery. */
    double drawForEdge(String purpose, Contact contact, int tick) {
        long tickKey = mixKey(deriveKey("stream:" + purpose, tick + 1), ((long) contact.parallelIndex() << 32) + tick);
        return toUniform(mixKey(mixKey(tickKey, contact.sender().id), contact.recipient().id));
    }

    List<Person> selectSample(String name, Stream<Person> candidates, long count, int tick) {
        long key = deriveKey(name, tick);
        return candidates
                .sorted(Comparator.comparingLong(person -> mixKey(key, person.id)))
                .limit(count)
                .toList();
    }

    /** Returns the option at {@code quantile} of the cumulative weights. */
    static <T> T selectByWeight(List<T> options, ToDoubleFunction<T> weight, double quantile) {
        double remaining = quantile * options.stream().mapToDouble(weight).sum();
        for (T option : options) {
            remaining -= weight.applyAsDouble(option);
            if (remaining < 0) {
                return option;
            }
        }
        throw new AssertionError("no option has a positive weight: " + options);
    }

    long deriveKey(String name, int tick) {
        return name.chars()
                .asLongStream()
                .reduce(mixKey(seedByTick.applyAsLong(tick), 1), (key, character) -> mixKey(key, character + 1));
    }

    static long mixKey(long key, long position) {
        return Hashing.mix64(key + position * GAMMA);
    }

    static double toUniform(long bits) {
        return (bits >>> 11) * 0x1p-53;
    }
}
