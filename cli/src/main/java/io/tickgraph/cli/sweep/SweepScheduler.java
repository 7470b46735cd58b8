package io.tickgraph.cli.sweep;

import io.tickgraph.api.Counter;
import io.tickgraph.cli.console.ProgressBar;
import io.tickgraph.protocol.state.ScenarioSource;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.Sweep;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Executes each distinct run of a sweep that has no stored results. The first failure stops all runs. Single use. */
final class SweepScheduler {
    private final String sweepName;
    private final Sweep sweep;
    private final SweepModels models;
    private final RunStore store;
    private final RunBackend backend;
    private final ProgressBar progressBar;
    private final int runCount;
    private final Set<String> tableFileNames;
    private final Map<String, CompletableFuture<Boolean>> executionsByHash = new ConcurrentHashMap<>();
    private final AtomicInteger executedCount = new AtomicInteger();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private int completedCount;

    SweepScheduler(
            String sweepName,
            Sweep sweep,
            SweepModels models,
            RunStore store,
            RunBackend backend,
            ProgressBar progressBar) {
        this.sweepName = sweepName;
        this.sweep = sweep;
        this.models = models;
        this.store = store;
        this.backend = backend;
        this.progressBar = progressBar;
        runCount = sweep.countRuns();
        tableFileNames = models.listTableFileNames();
    }

    /** Returns the runs, indexed by group, variant and replicate. */
    List<List<List<SweepRun>>> executeRuns() {
        var queue = new LinkedBlockingDeque<Runnable>();
        int threadCount = Math.min(backend.getParallelism(), runCount);
        try (progressBar;
                var executor = new ThreadPoolExecutor(
                        threadCount, threadCount, 0, TimeUnit.SECONDS, queue, backend.createThreadFactory())) {
            executor.prestartAllCoreThreads();
            // Forks precede further parents, so that few saved states exist at a time.
            Executor variantExecutor = sweep.forkRule().isPresent() ? queue::addFirst : executor;
            progressBar.setProgress(0, runCount);
            var groups = sweep.groups().stream()
                    .map(group -> scheduleGroup(group, executor, variantExecutor))
                    .toList();
            try {
                completion.join();
            } catch (CompletionException exception) {
                executor.shutdownNow();
                if (exception.getCause() instanceof Error error) {
                    throw error; // Main explains an OutOfMemoryError.
                }
                throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
            }
            return groups.stream()
                    .map(variants -> variants.stream()
                            .map(runs ->
                                    runs.stream().map(CompletableFuture::join).toList())
                            .toList())
                    .toList();
        }
    }

    int getExecutedCount() {
        return executedCount.get();
    }

    int getReusedCount() {
        return executionsByHash.size() - executedCount.get();
    }

    private List<List<CompletableFuture<SweepRun>>> scheduleGroup(
            Sweep.Group group, Executor executor, Executor variantExecutor) {
        List<List<CompletableFuture<SweepRun>>> runsByVariant = new ArrayList<>();
        group.variants().forEach(_ -> runsByVariant.add(new ArrayList<>()));
        IntStream.range(0, sweep.replicateCount()).forEach(replicate -> {
            CompletableFuture<Optional<RunTask.ForkPoint>> forkPoint =
                    sweep.forkRule().isEmpty()
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : CompletableFuture.supplyAsync(() -> executeParent(group, replicate), executor);
            for (int index = 0; index < runsByVariant.size(); index++) {
                Sweep.Variant variant = group.variants().get(index);
                runsByVariant
                        .get(index)
                        .add(forkPoint
                                .thenApplyAsync(
                                        point -> executeVariant(group, variant, replicate, point), variantExecutor)
                                .whenComplete((_, failure) -> {
                                    if (failure == null) {
                                        recordCompletion();
                                    } else {
                                        completion.completeExceptionally(failure);
                                    }
                                }));
            }
            var _ = CompletableFuture.allOf(
                            runsByVariant.stream().map(List::getLast).toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> forkPoint.join().ifPresent(backend::releaseForkPoint));
        });
        return runsByVariant;
    }

    private synchronized void recordCompletion() {
        progressBar.setProgress(++completedCount, runCount);
        if (completedCount == runCount) {
            completion.complete(true);
        }
    }

    /** Returns empty if the parent never reaches the threshold. */
    private Optional<RunTask.ForkPoint> executeParent(Sweep.Group group, int replicate) {
        RunTask parent = createParentTask(group, replicate);
        try {
            OptionalInt forkTick = switch (sweep.forkRule().orElseThrow()) {
                case Sweep.ForkAtTick _ -> {
                    executeOnce(parent.withForkCondition(totals -> totals.tick() == group.forkTick()));
                    yield OptionalInt.of(group.forkTick());
                }
                case Sweep.ForkAtThreshold rule -> {
                    List<Counter> counters = models.getCounters(group.parent());
                    Predicate<long[]> isReached = createThresholdTest(counters, rule);
                    executeOnce(parent.withForkCondition(totals -> isReached.test(totals.counters())));
                    yield findThresholdTick(parent, counters, isReached);
                }
            };
            return forkTick.stream()
                    .mapToObj(tick -> new RunTask.ForkPoint(parent, tick))
                    .findFirst();
        } catch (IOException exception) {
            throw describeFailure("The parent run", parent, exception);
        }
    }

    private SweepRun executeVariant(
            Sweep.Group group, Sweep.Variant variant, int replicate, Optional<RunTask.ForkPoint> forkPoint) {
        boolean equalsParent = sweep.forkRule().isPresent()
                && (forkPoint.isEmpty()
                        || variant.scenario().toJson().equals(group.parent().toJson()));
        Scenario scenario = createReplicate(variant.scenario(), replicate);
        ScenarioSource source = describeSource(sweepName + "/" + variant.name(), group, variant.gridValues());
        RunTask task = equalsParent
                ? createParentTask(group, replicate)
                : variant.findEarlierRun(replicate)
                        .map(earlier -> store.createContinuation(scenario, earlier, source))
                        .orElseGet(() -> store.createTask(
                                forkPoint
                                        .map(point ->
                                                scenario.asForkOf(point.parent().scenario(), point.tick()))
                                        .orElse(scenario),
                                forkPoint,
                                source));
        try {
            executeOnce(task);
        } catch (IOException exception) {
            throw describeFailure("Scenario '" + variant.name() + "'", task, exception);
        }
        return new SweepRun(
                replicate,
                task.scenario().getSeed(),
                forkPoint.stream().mapToInt(RunTask.ForkPoint::tick).findFirst(),
                task.directory());
    }

    private RunTask createParentTask(Sweep.Group group, int replicate) {
        return store.createTask(
                createReplicate(group.parent(), replicate),
                Optional.empty(),
                describeSource(sweepName, group, Map.of()));
    }

    private static ScenarioSource describeSource(String name, Sweep.Group group, Map<String, String> variantValues) {
        return new ScenarioSource(
                name,
                Stream.concat(group.gridValues().entrySet().stream(), variantValues.entrySet().stream())
                        .map(entry -> entry.getKey() + "=" + entry.getValue())
                        .toList());
    }

    /** Variants with equal inputs share a directory; the second caller waits for the first. */
    private void executeOnce(RunTask task) throws IOException {
        var execution = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> earlierExecution = executionsByHash.putIfAbsent(task.hash(), execution);
        if (earlierExecution != null) {
            earlierExecution.join();
            return;
        }
        try {
            if (!store.isComplete(task, models.getGraph()) || backend.lacksState(task)) {
                store.deleteRemnants(task, tableFileNames);
                backend.executeRun(task);
                executedCount.incrementAndGet();
            }
            execution.complete(true);
        } catch (IOException | RuntimeException | Error failure) {
            execution.completeExceptionally(
                    failure instanceof IOException cause ? new UncheckedIOException(cause) : failure);
            throw failure;
        }
    }

    private static Predicate<long[]> createThresholdTest(List<Counter> counters, Sweep.ForkAtThreshold rule) {
        List<String> names = SweepModels.listNames(counters);
        int[] indexes = rule.counters().stream()
                .mapToInt(name -> names.indexOf(name.asString()))
                .distinct()
                .toArray();
        return values ->
                Arrays.stream(indexes).mapToLong(index -> values[index]).sum() >= rule.threshold();
    }

    private static OptionalInt findThresholdTick(RunTask parent, List<Counter> counters, Predicate<long[]> isReached)
            throws IOException {
        IntStream.Builder matchingTicks = IntStream.builder();
        TicksReader.readTicks(parent.directory(), counters, parent.scenario().getFinalTick(), (tick, _, values) -> {
            if (isReached.test(values)) {
                matchingTicks.add(tick);
            }
        });
        return matchingTicks.build().findFirst();
    }

    private static Scenario createReplicate(Scenario scenario, int replicate) {
        return scenario.withOverrides(List.of("seed=" + (scenario.getSeed() + replicate)));
    }

    private static UncheckedIOException describeFailure(String subject, RunTask task, IOException cause) {
        return new UncheckedIOException(new IOException(
                subject + " with seed " + task.scenario().getSeed() + " failed: " + cause.getMessage(), cause));
    }
}
