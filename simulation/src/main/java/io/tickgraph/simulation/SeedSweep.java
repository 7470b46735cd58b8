package io.tickgraph.simulation;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Simulates a range of seeds on all cores, and counts the seeds that reach each fault and recovery path. */
public record SeedSweep(Map<Long, Throwable> failures, Map<String, Long> seedCounts) {
    public static SeedSweep runSeeds(long firstSeed, long seedCount) {
        return runSeeds(firstSeed, seedCount, Simulation::runSeed);
    }

    static SeedSweep runSeeds(long firstSeed, long seedCount, LongFunction<Simulation.Result> runSeed) {
        var sweep = new SeedSweep(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
        LongStream.range(firstSeed, firstSeed + seedCount).parallel().forEach(seed -> {
            try {
                runSeed.apply(seed)
                        .pathCounts()
                        .keySet()
                        .forEach(path -> sweep.seedCounts().merge(path, 1L, Long::sum));
            } catch (RuntimeException | AssertionError | StackOverflowError failure) {
                sweep.failures().put(seed, failure);
            }
        });
        return sweep;
    }

    private static LongFunction<Simulation.Result> selectSeedRunner() {
        String mode = System.getProperty("mode", "");
        return switch (mode) {
            case "" -> Simulation::runSeed;
            case "standby" -> seed -> Simulation.runSeedWithStandbys(seed, false);
            case "miscalculation" -> seed -> Simulation.runSeedWithStandbys(seed, true);
            case "selection" -> seed -> Simulation.runSeedWithStandbys(seed, Workload.SELECTION_VARIANT);
            case "deferred" -> Simulation::runSeedWithDeferredTicks;
            case "rotation" -> Simulation::runSeedWithRotation;
            case "wide" -> Simulation::runSeedOnWidePool;
            default ->
                throw new IllegalArgumentException(
                        "mode=" + mode + " must be standby, miscalculation, selection, deferred, rotation or wide");
        };
    }

    /** Takes the first seed and the number of seeds. {@code -Dtrace=true} prints each fault and recovery. */
    public static void main(String[] arguments) {
        long seedCount = Long.parseLong(arguments[1]);
        SeedSweep sweep = runSeeds(Long.parseLong(arguments[0]), seedCount, selectSeedRunner());
        sweep.seedCounts().forEach((path, count) -> System.out.printf(Locale.ROOT, "%8d %s%n", count, path));
        sweep.failures().forEach((seed, failure) -> System.out.println("seed " + seed + ": " + failure));
        if (seedCount == 1) {
            sweep.failures().values().forEach(failure -> failure.printStackTrace(System.out));
        }
        System.out.println((seedCount - sweep.failures().size()) + " passed, "
                + sweep.failures().size() + " failed");
        System.exit(sweep.failures().isEmpty() ? 0 : 1);
    }
}
