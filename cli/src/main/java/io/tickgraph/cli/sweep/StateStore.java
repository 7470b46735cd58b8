package io.tickgraph.cli.sweep;

import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.results.BuildInfo;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.member.StateFiles;
import io.tickgraph.scenario.Scenario;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.FileUtils;

/**
 * The saved states from which the forks of a local sweep start. They are a cache: without one, a fork repeats its shared ticks.
 * Each of a run's two executions saves and restores its own, so the comparison of a fork's executions also covers them.
 * Thread-safe. See journal/saved-states.md.
 */
final class StateStore implements Closeable {
    private static final String KEPT_DIRECTORY_NAME = "states";
    private static final String TEMPORARY_DIRECTORY_NAME = ".states";
    private static final int HASH_LENGTH = 20;

    private final Path temporaryDirectory;
    private final Optional<Path> keptDirectory;
    private final List<Path> sourceDirectories;
    private final String sharedInputs;
    private final AtomicLong pendingFileCount = new AtomicLong();

    /** The two executions of a run. */
    enum Execution {
        FIRST,
        SECOND
    }

    /**
     * @param keepsStates whether the final state of each run stays in {@code outputDirectory}
     * @param earlierDirectory the output directory of the sweep that this one continues
     */
    StateStore(Path outputDirectory, String graphHash, boolean keepsStates, Optional<Path> earlierDirectory)
            throws IOException {
        temporaryDirectory = outputDirectory.resolve(RunStore.DIRECTORY_NAME).resolve(TEMPORARY_DIRECTORY_NAME);
        keptDirectory =
                Optional.of(outputDirectory.resolve(KEPT_DIRECTORY_NAME)).filter(_ -> keepsStates);
        sourceDirectories = Stream.concat(
                        Stream.of(temporaryDirectory),
                        earlierDirectory.map(directory -> directory.resolve(KEPT_DIRECTORY_NAME)).stream())
                .toList();
        sharedInputs = BuildInfo.readProductVersion() + "\n" + graphHash;
        FileUtils.deleteDirectory(temporaryDirectory.toFile());
    }

    /** Returns whether a state outlives the sweep that saves it. It is valid for one sharding only. */
    boolean sharesStates() {
        return keptDirectory.isPresent() || sourceDirectories.size() > 1;
    }

    /** Returns whether the sweep keeps states, and that of the completed {@code provenance} is missing. */
    boolean lacksKeptState(Provenance provenance) {
        int tick = provenance.scenario().getFinalTick();
        return tick > provenance.getForkTick()
                && keptDirectory
                        .filter(directory -> !Files.exists(
                                directory.resolve(getFileName(provenance.scenario(), tick, Execution.FIRST))))
                        .isPresent();
    }

    /** Deletes the temporary states from which the forks at {@code point} have started. */
    void deleteStates(RunTask.ForkPoint point) {
        for (Execution execution : Execution.values()) {
            FileUtils.deleteQuietly(temporaryDirectory
                    .resolve(getFileName(point.parent().scenario(), point.tick(), execution))
                    .toFile());
        }
    }

    /** Unless {@code restoresState}, both executions start at tick 0. */
    Attempt startAttempt(Provenance provenance, Optional<Predicate<TickTotals>> forkCondition, boolean restoresState)
            throws IOException {
        var attempt = new Attempt(provenance, restoresState);
        Scenario scenario = provenance.scenario();
        if (!provenance.ancestors().isEmpty()) {
            // Takes effect only if the state is missing, and then serves the other forks.
            attempt.addRequest(temporaryDirectory, provenance.getParent().scenario(), provenance.getForkTick());
        }
        forkCondition.ifPresent(condition -> attempt.requests.add(
                new Request(temporaryDirectory, scenario, scenario.getFinalTick(), Optional.of(condition))));
        if (keptDirectory.isPresent() && scenario.getFinalTick() > provenance.getForkTick()) {
            attempt.addRequest(Files.createDirectories(keptDirectory.get()), scenario, scenario.getFinalTick());
        }
        if (!attempt.requests.isEmpty()) {
            Files.createDirectories(temporaryDirectory);
        }
        return attempt;
    }

    @Override
    public void close() {
        FileUtils.deleteQuietly(temporaryDirectory.toFile());
    }

    /** {@code scenario} governs {@code tick}, and has the history of all earlier ticks. */
    private String getFileName(Scenario scenario, int tick, Execution execution) {
        return DigestUtils.sha256Hex(sharedInputs + "\n" + scenario.toJson()).substring(0, HASH_LENGTH) + "-" + tick
                + "-" + (execution == Execution.FIRST ? 1 : 2) + ".state";
    }

    /** A state to save in {@code directory}: that of {@code lastTick} or, with a condition, of the first tick that meets it. */
    private final class Request {
        private final Path directory;
        private final Scenario scenario;
        private final int lastTick;
        private final Optional<Predicate<TickTotals>> condition;
        private final long pendingId = pendingFileCount.incrementAndGet();

        /** Is -1 until the first execution has met the condition. */
        private int tick;

        Request(Path directory, Scenario scenario, int lastTick, Optional<Predicate<TickTotals>> condition) {
            this.directory = directory;
            this.scenario = scenario;
            this.lastTick = lastTick;
            this.condition = condition;
            tick = condition.isPresent() ? -1 : lastTick;
        }

        boolean selectTick(TickTotals totals) {
            if (tick < 0 && condition.orElseThrow().test(totals)) {
                tick = totals.tick();
            }
            return tick == totals.tick();
        }

        Path getPendingFile(Execution execution) {
            return temporaryDirectory.resolve(pendingId + "-" + execution + ".partial");
        }
    }

    /** The states of one attempt to execute a run. Closing discards those that are not published. Not thread-safe. */
    final class Attempt implements Closeable {
        private final Provenance provenance;
        private final boolean restoresState;
        private final List<Request> requests = new ArrayList<>();

        private Attempt(Provenance provenance, boolean restoresState) {
            this.provenance = provenance;
            this.restoresState = restoresState && !provenance.ancestors().isEmpty();
        }

        StateFiles getFirstFiles() {
            return new StateFiles(
                    listSources(Execution.FIRST),
                    requests.stream()
                            .map(request -> new StateFiles.Capture(
                                    request.getPendingFile(Execution.FIRST), request.lastTick, request::selectTick))
                            .toList());
        }

        /** Requires the first execution to have ended. Each capture is due exactly at its {@code lastTick}. */
        StateFiles getSecondFiles() {
            return new StateFiles(
                    listSources(Execution.SECOND),
                    requests.stream()
                            .filter(request -> request.tick >= 0)
                            .map(request ->
                                    new StateFiles.Capture(request.getPendingFile(Execution.SECOND), request.tick))
                            .toList());
        }

        /** Makes the saved states available to forks. Requires the executions to have agreed. */
        void publishStates() throws IOException {
            for (Request request : requests) {
                for (Execution execution : Execution.values()) {
                    if (Files.exists(request.getPendingFile(execution))) {
                        Files.move(
                                request.getPendingFile(execution),
                                request.directory.resolve(getFileName(request.scenario, request.tick, execution)),
                                StandardCopyOption.REPLACE_EXISTING);
                    }
                }
            }
        }

        @Override
        public void close() throws IOException {
            for (Request request : requests) {
                for (Execution execution : Execution.values()) {
                    Files.deleteIfExists(request.getPendingFile(execution));
                }
            }
        }

        private void addRequest(Path directory, Scenario scenario, int tick) {
            requests.add(new Request(directory, scenario, tick, Optional.empty()));
        }

        private List<Path> listSources(Execution execution) {
            if (!restoresState) {
                return List.of();
            }
            String name = getFileName(provenance.getParent().scenario(), provenance.getForkTick(), execution);
            return sourceDirectories.stream()
                    .map(directory -> directory.resolve(name))
                    .toList();
        }
    }
}
