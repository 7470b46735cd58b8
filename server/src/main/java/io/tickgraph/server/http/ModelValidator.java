package io.tickgraph.server.http;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.Engine;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.scenario.AncestorChecks;
import io.tickgraph.scenario.Lineages;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.api.RunSpecs;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Everything in a submission that executes model code.
 *
 * @param ancestorJsons for a fork, the scenarios of its shared ticks, latest first; only the parent's unless {@link Lineages#isListed}
 * @param absentVertexIds ids that the graph is known to lack
 */
record ModelValidator(
        GraphRecord graph,
        String scenarioJson,
        List<String> ancestorJsons,
        Map<String, byte[]> jarsBySha256,
        Set<Long> absentVertexIds) {
    /** {@code requiredVertexIds} omits the ids that a fork's parent also required. */
    record Result(RunSpec spec, Set<Long> requiredVertexIds) {}

    ModelValidator withAbsentVertexIds(Set<Long> ids) {
        return new ModelValidator(graph, scenarioJson, ancestorJsons, jarsBySha256, ids);
    }

    /** Throws {@link InvalidInputException} for invalid inputs. The code of a jar runs in a separate process. */
    Result validateModel(Engine engine) {
        return jarsBySha256.isEmpty() ? validateInThisProcess(engine) : ValidatorProcess.runValidator(this);
    }

    Result validateInThisProcess(Engine engine) {
        GraphManifest manifest = GraphManifest.parseJson(graph.manifestJson());
        Scenario scenario = Scenario.parseJson(scenarioJson, "submitted scenario");
        ModelDefinition model = ModelLoader.loadModel(scenario, manifest, getJar(scenario));
        Set<Long> requiredIds = new HashSet<>(listRequiredIds(model));
        if (!ancestorJsons.isEmpty()) {
            Scenario parentScenario = Scenario.parseJson(ancestorJsons.getFirst());
            ModelDefinition parent = ModelLoader.loadModel(parentScenario, manifest, getJar(parentScenario));
            model.checkForkOf(parent);
            listRequiredIds(parent).forEach(requiredIds::remove);
            Stream<Scenario> earlierScenarios = ancestorJsons.stream().skip(1).map(Scenario::parseJson);
            if (!Lineages.isListed(Lineages.countAncestors(scenario)) && AncestorChecks.isRequired(model, parent)) {
                earlierScenarios = Lineages.deriveLineage(parentScenario).reversed().values().stream()
                        .skip(1);
            }
            earlierScenarios.forEach(ancestor -> AncestorChecks.checkAncestor(
                    model, parent, ModelLoader.loadModel(ancestor, manifest, getJar(ancestor))));
        }
        model.checkVertexIds(id -> !absentVertexIds.contains(id));
        return new Result(RunSpecs.createSpec(engine, graph, scenario, getJar(scenario)), requiredIds);
    }

    private byte[] getJar(Scenario scenario) {
        return scenario.getModelJarSha256().map(jarsBySha256::get).orElse(new byte[0]);
    }

    private static List<Long> listRequiredIds(ModelDefinition model) {
        return model.requiredVertices().stream()
                .map(ModelDefinition.RequiredVertex::id)
                .toList();
    }
}
