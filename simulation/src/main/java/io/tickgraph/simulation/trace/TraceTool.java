package io.tickgraph.simulation.trace;

import io.tickgraph.protocol.run.placement.MigrationPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The command {@code simulation/trace}. */
public final class TraceTool {
    private static final int SYNTHETIC_TICK_COUNT = 20_000;

    private static final String RESULT_HEADER =
            "ms_per_tick imbalance takeovers migrations handovers graph_copies state_copies mean_barrier max_barrier";

    private TraceTool() {}

    public static void main(String[] arguments) {
        List<Path> files = Arrays.stream(arguments).skip(1).map(Path::of).toList();
        try {
            switch (files.isEmpty() ? "" : arguments[0]) {
                case "summary" -> System.out.print(TraceSummary.formatSummary(Trace.readLogs(files)));
                case "replay" -> comparePolicies(LoadHistory.extractFrom(Trace.readLogs(files)));
                case "synthetic" -> compareLoads(Long.parseLong(arguments[1]));
                default -> exitWithError("Usage: simulation/trace summary LOG... | replay LOG... | synthetic SEED");
            }
        } catch (IOException | NumberFormatException exception) {
            exitWithError("Cannot read the input: " + exception);
        }
    }

    private static void exitWithError(String message) {
        System.err.println(message);
        System.exit(2);
    }

    /** Replays the default policy, no migrations, and each parameter at a third and at three times its default. */
    private static void comparePolicies(LoadHistory history) {
        MigrationPolicy base = MigrationPolicy.DEFAULT;
        var policies = new LinkedHashMap<String, Optional<MigrationPolicy>>();
        policies.put("default", Optional.of(base));
        policies.put("no migrations", Optional.empty());
        for (double factor : new double[] {0.33, 3}) {
            policies.put("exponent x " + factor, Optional.of(scalePolicy(base, factor, 1, 1)));
            policies.put("horizon x " + factor, Optional.of(scalePolicy(base, 1, factor, 1)));
            policies.put("handover cost x " + factor, Optional.of(scalePolicy(base, 1, 1, factor)));
        }
        System.out.println("policy                 " + RESULT_HEADER);
        policies.entrySet().parallelStream()
                .map(entry -> formatResult(entry.getKey(), PlacementReplay.replayHistory(history, entry.getValue())))
                .forEachOrdered(System.out::println);
    }

    /** Replays light and heavy ticks on punctual and late machines, without and with pauses. */
    private static void compareLoads(long seed) {
        var loads = new ArrayList<SyntheticLoad>();
        for (int pauseIntervalTicks : new int[] {0, 300}) {
            for (double workMillis : new double[] {60, 150, 300, 700}) {
                loads.add(new SyntheticLoad(workMillis, 0.05, pauseIntervalTicks));
                loads.add(new SyntheticLoad(workMillis, 0.6, pauseIntervalTicks));
            }
        }
        System.out.println("work lateness pauses   " + RESULT_HEADER);
        loads.parallelStream()
                .map(load -> formatResult(
                        String.format(
                                Locale.ROOT,
                                "%4.0f %8.2f %6d",
                                load.workMillis(),
                                load.medianLatenessMillis(),
                                load.pauseIntervalTicks()),
                        PlacementReplay.replayHistory(
                                load.generateHistory(seed, SYNTHETIC_TICK_COUNT),
                                Optional.of(MigrationPolicy.DEFAULT))))
                .forEachOrdered(System.out::println);
    }

    private static MigrationPolicy scalePolicy(
            MigrationPolicy base, double exponentFactor, double horizonFactor, double handoverFactor) {
        return new MigrationPolicy(
                (int) (base.normExponent() * exponentFactor),
                base.horizonNanos() * horizonFactor,
                base.moveCostNanos(),
                base.handoverCostNanos() * handoverFactor,
                base.replayCostFraction());
    }

    private static String formatResult(String label, PlacementReplay.Result result) {
        return String.format(
                Locale.ROOT,
                "%-22s %11.2f %9.3f %9d %10d %9d %12d %12d %12.1f %11d",
                label,
                result.tickMillis(),
                result.imbalance(),
                result.takeoverCount(),
                result.migrationCount(),
                result.handoverCount(),
                result.topologyCopyCount(),
                result.stateCopyCount(),
                result.barrierSizes().getAverage(),
                result.barrierSizes().getMax());
    }
}
