package io.tickgraph.cli.calibration;

import io.tickgraph.cli.calibration.Posterior.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.random.MersenneTwister;
import org.apache.commons.math3.random.RandomGenerator;

/**
 * Alternates generations of runs and updates of the sampler. It stores nothing: a repeated calibration asks for the same runs,
 * whose results exist. Single use.
 */
final class Calibration {
    /** A spreadsheet keeps every digit of a smaller seed. */
    private static final int SEED_LIMIT = 1_000_000_000;

    private final Fit fit;
    private final RandomGenerator random;

    /** Executes the runs of a generation. */
    @FunctionalInterface
    interface GenerationRunner {
        /** Returns the results directory of each member. {@code generation} counts from 1. */
        List<Path> runGeneration(int generation, List<Member> members) throws IOException;
    }

    Calibration(Fit fit) {
        this.fit = fit;
        random = new MersenneTwister(fit.seed());
    }

    Posterior computePosterior(GenerationRunner runner) throws IOException {
        var smoother = new EnsembleSmoother(
                fit.observations().stream()
                        .flatMap(data -> data.series().stream()
                                .map(series ->
                                        SeriesFeatures.computeFeatures(data.observationModel(), series.values())))
                        .toArray(double[][]::new),
                fit.priors().size(),
                random);
        List<Member> proposals = List.of();
        for (int generation = 1; generation < fit.generationCount(); generation++) {
            proposals = Stream.generate(() -> new Member(smoother.drawProposal(), random.nextInt(SEED_LIMIT)))
                    .limit(fit.memberCount())
                    .toList();
            smoother.updatePosterior(readRuns(proposals, runner.runGeneration(generation, proposals)));
        }
        var members = new ArrayList<Member>();
        for (Member proposal : proposals) {
            members.add(new Member(smoother.drawSample(members.size()), proposal.seed()));
        }
        return new Posterior(
                fit.priors(),
                members,
                proposals,
                compareWithData(runner.runGeneration(fit.generationCount(), members)));
    }

    private List<EnsembleSmoother.Run> readRuns(List<Member> members, List<Path> runDirectories) throws IOException {
        List<EnsembleSmoother.Run> runs = members.stream()
                .map(member -> new EnsembleSmoother.Run(member.coordinates(), new ArrayList<>()))
                .toList();
        for (ObservedData data : fit.observations()) {
            for (double[][] valuesByRun : data.readSimulatedValues(runDirectories)) {
                for (int run = 0; run < valuesByRun.length; run++) {
                    runs.get(run)
                            .features()
                            .add(SeriesFeatures.simulateFeatures(data.observationModel(), valuesByRun[run], random));
                }
            }
        }
        return runs;
    }

    private List<Posterior.FittedSeries> compareWithData(List<Path> runDirectories) throws IOException {
        var fittedSeries = new ArrayList<Posterior.FittedSeries>();
        for (ObservedData data : fit.observations()) {
            double[][][] simulatedValues = data.readSimulatedValues(runDirectories);
            IntStream.range(0, simulatedValues.length).forEach(series -> {
                double[][] reportedValues = Arrays.stream(simulatedValues[series])
                        .map(values -> SeriesFeatures.drawReportedValues(data.observationModel(), values, random))
                        .toArray(double[][]::new);
                fittedSeries.add(new Posterior.FittedSeries(
                        data,
                        data.series().get(series),
                        Arrays.stream(MatrixUtils.createRealMatrix(reportedValues)
                                        .transpose()
                                        .getData())
                                .map(Posterior::computeQuantiles)
                                .toList()));
            });
        }
        return fittedSeries;
    }
}
