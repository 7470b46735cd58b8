package io.tickgraph.results.reference;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.graph.Graph;
import io.tickgraph.reference.ModelFailureException;
import io.tickgraph.reference.ReferenceEngine;
import io.tickgraph.reference.TickSummary;
import io.tickgraph.results.Provenance;
import io.tickgraph.scenario.ModelLoader;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Executes a run on the reference engine from tick 0: a fork's shared ticks under the models of its ancestors. */
public final class LineageExecution implements AutoCloseable {
    private final Provenance provenance;
    private final Graph graph;
    private final NavigableMap<Integer, ModelDefinition> modelsByFirstTick = new TreeMap<>();
    private final ReferenceEngine engine;
    private ModelDefinition currentModel;
    private int nextTick;

    /** The scenarios of {@code provenance} must hold their jars. */
    public LineageExecution(Provenance provenance, Graph graph) {
        this.provenance = provenance;
        this.graph = graph;
        provenance
                .mapScenariosByFirstTick()
                .forEach((firstTick, scenario) -> modelsByFirstTick.put(
                        firstTick, ModelLoader.loadModel(scenario, graph.getManifest(), scenario.getModelJar())));
        modelsByFirstTick.values().forEach(ModelDefinition::checkExecutable);
        currentModel = modelsByFirstTick.firstEntry().getValue();
        try {
            engine = new ReferenceEngine(graph, currentModel);
        } catch (ModelFailureException failure) {
            throw failure.translateIds(graph.getIdDictionary());
        }
    }

    /** Like {@link ReferenceEngine#executeTick}. A failure names a vertex by its text id, if it has one. */
    public TickSummary executeTick() {
        try {
            ModelDefinition startingModel = modelsByFirstTick.get(nextTick);
            if (nextTick > 0 && startingModel != null) {
                engine.continueAsFork(startingModel);
                currentModel = startingModel;
            }
            nextTick++;
            return engine.executeTick();
        } catch (ModelFailureException failure) {
            throw failure.translateIds(graph.getIdDictionary());
        }
    }

    /** Returns the model of the last executed tick. */
    public ModelDefinition getCurrentModel() {
        return currentModel;
    }

    /** Returns the models of the ancestors, then the run's own. */
    public List<ModelDefinition> listModels() {
        return List.copyOf(modelsByFirstTick.values());
    }

    NavigableMap<Integer, ModelDefinition> getModelsByFirstTick() {
        return Collections.unmodifiableNavigableMap(modelsByFirstTick);
    }

    Provenance getProvenance() {
        return provenance;
    }

    Graph getGraph() {
        return graph;
    }

    ReferenceEngine getEngine() {
        return engine;
    }

    @Override
    public void close() {
        engine.close();
    }
}
