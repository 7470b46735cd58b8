package io.tickgraph.results.member;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.results.Provenance;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.scenario.StoredSchema;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.commons.io.function.IOConsumer;

/** The ticks of one run, to be executed in this process. A fork starts from a {@link SavedRun} if it has one. */
public final class LocalExecution {
    private final Host host;
    private final Provenance provenance;
    private final Optional<SavedRun> start;
    private final List<StateFiles.Capture> captures;

    /** The models of the ticks that are not saved, by the first tick that each governs. */
    private final NavigableMap<Integer, ModelDefinition> models = new TreeMap<>();

    private final NavigableMap<Integer, ResultSchema> schemas = new TreeMap<>();

    @FunctionalInterface
    public interface ProgramFactory {
        ShardProgram createProgram(ModelDefinition model, GraphManifest graph);
    }

    /** What the executions of one process share. */
    public record Host(ProgramFactory programs, Graph graph, int threadsPerRun) {
        /** Configures new models for an execution from tick 0. The scenarios of {@code provenance} must hold their jars. */
        public LocalExecution loadExecution(Provenance provenance) throws IOException {
            return loadExecution(provenance, StateFiles.NONE);
        }

        public LocalExecution loadExecution(Provenance provenance, StateFiles states) throws IOException {
            Optional<SavedRun> start = Optional.empty();
            for (Path file : states.sources()) {
                if (start.isEmpty()) {
                    start = SavedRun.openFile(file, graph.getManifest());
                }
            }
            return new LocalExecution(this, provenance, start, states.captures());
        }
    }

    private LocalExecution(
            Host host, Provenance provenance, Optional<SavedRun> start, List<StateFiles.Capture> captures) {
        this.host = host;
        this.provenance = provenance;
        this.start = start;
        this.captures = captures.stream()
                .filter(capture -> capture.lastTick() >= getFirstExecutedTick())
                .toList();
        for (Map.Entry<Integer, Scenario> entry : provenance
                .mapScenariosByFirstTick()
                .tailMap(getFirstExecutedTick())
                .entrySet()) {
            Scenario scenario = entry.getValue();
            models.put(entry.getKey(), ModelLoader.loadModel(scenario, getGraph(), scenario.getModelJar()));
        }
        start.ifPresent(saved -> saved.schemas().forEach((tick, encoded) -> schemas.put(tick, encoded.schema())));
        schemas.putAll(models);
    }

    private LocalExecution(LocalExecution original) {
        host = original.host;
        provenance = original.provenance;
        start = original.start;
        captures = List.of();
        models.putAll(original.models);
        schemas.putAll(original.schemas);
    }

    /** Returns an execution of the same model instances that saves no state. */
    public LocalExecution withoutCaptures() {
        return new LocalExecution(this);
    }

    private int getFirstExecutedTick() {
        return start.isPresent() ? provenance.getForkTick() + 1 : 0;
    }

    public Provenance getProvenance() {
        return provenance;
    }

    Host getHost() {
        return host;
    }

    /** Returns the schemas of the lineage, by the first tick that each governs. */
    NavigableMap<Integer, ResultSchema> getSchemas() {
        return Collections.unmodifiableNavigableMap(schemas);
    }

    ResultSchema getSchemaAt(int tick) {
        return Objects.requireNonNull(schemas.floorEntry(tick)).getValue();
    }

    /** Passes all ticks from 0 on to {@code listener}. The saved ones have only their digest, counters and outputs. */
    public void executeTicks(LocalRun.ShardOrder order, IOConsumer<TickTotals> listener) throws IOException {
        var writers = new LinkedHashMap<StateFiles.Capture, SavedRun.Writer>();
        try {
            for (StateFiles.Capture capture : captures) {
                var writer = new SavedRun.Writer(capture.file());
                writers.put(capture, writer);
                writer.writeHeader(getGraph(), encodeSchemas(capture.lastTick()));
            }
            IOConsumer<TickTotals> recorder = listener.andThen(totals -> {
                for (SavedRun.Writer writer : writers.values()) {
                    if (!writer.isComplete()) {
                        writer.appendTick(totals);
                    }
                }
            });
            try (LocalRun run = startRun(order, recorder)) {
                continueRun(run, recorder, writers);
            }
        } finally {
            IOConsumer.forAll(SavedRun.Writer::close, writers.values());
        }
    }

    /** Executes the ticks, and returns only their {@link ResultHashes}. */
    public long[] replayTicks(LocalRun.ShardOrder order) throws IOException {
        var hashes = new ResultHashes(this);
        executeTicks(order, hashes::addTick);
        return hashes.toArray();
    }

    private LocalRun startRun(LocalRun.ShardOrder order, IOConsumer<TickTotals> listener) throws IOException {
        ShardProgram program = createProgram(models.firstEntry().getValue());
        List<MemorySegment> shardFiles = host.graph().listShardFiles();
        return start.isEmpty()
                ? new LocalRun(program, shardFiles, host.threadsPerRun(), order)
                : start.get()
                        .restoreRun(
                                listener,
                                input -> LocalRun.restoreAsFork(
                                        program, shardFiles, host.threadsPerRun(), order, input));
    }

    private void continueRun(
            LocalRun run, IOConsumer<TickTotals> listener, Map<StateFiles.Capture, SavedRun.Writer> writers)
            throws IOException {
        for (int tick = getFirstExecutedTick(); tick <= provenance.scenario().getFinalTick(); tick++) {
            if (Thread.interrupted()) {
                throw new InterruptedIOException("Interrupted before tick " + tick);
            }
            TickTotals totals = run.executeNextTick();
            listener.accept(totals);
            for (var entry : writers.entrySet()) {
                if (!entry.getValue().isComplete() && entry.getKey().isDue().test(totals)) {
                    entry.getValue().appendState(run);
                }
            }
            ModelDefinition forkModel = models.get(tick + 1);
            if (forkModel != null) {
                run.continueAsFork(createProgram(forkModel));
            }
        }
        run.verifyState();
    }

    private NavigableMap<Integer, SavedRun.EncodedSchema> encodeSchemas(int lastTick) {
        var encoded = new TreeMap<Integer, SavedRun.EncodedSchema>();
        start.ifPresent(saved -> encoded.putAll(saved.schemas()));
        models.headMap(lastTick, true)
                .forEach((tick, model) -> encoded.put(
                        tick, new SavedRun.EncodedSchema(model, StoredSchema.encodeSchema(model, getGraph()))));
        return encoded;
    }

    private GraphManifest getGraph() {
        return host.graph().getManifest();
    }

    private ShardProgram createProgram(ModelDefinition definition) {
        return host.programs().createProgram(definition, getGraph());
    }
}
