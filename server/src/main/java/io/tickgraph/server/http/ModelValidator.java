package io.tickgraph.server.http;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.scenario.ModelLoader;
import io.tickgraph.engine.scenario.Scenario;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.server.api.RunSpecs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Everything in a submission that executes model code.
 *
 * @param ancestorJsons for a fork, the scenarios of its shared ticks, latest first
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
        var ancestors = new ArrayList<ModelDefinition>();
        for (int index = 0; index < ancestorJsons.size(); index++) {
            Scenario ancestorScenario = Scenario.parseJson(ancestorJsons.get(index));
            ModelDefinition ancestor = ModelLoader.loadModel(ancestorScenario, manifest, getJar(ancestorScenario));
            if (index == 0) {
                model.checkForkOf(ancestor);
                listRequiredIds(ancestor).forEach(requiredIds::remove);
            }
            model.checkTablesOf(ancestor);
            ancestors.add(ancestor);
        }
        checkAddedTables(model, ancestors);
        model.checkVertexIds(id -> !absentVertexIds.contains(id));
        return new Result(RunSpecs.createSpec(engine, graph, scenario, getJar(scenario)), requiredIds);
    }

    /** The ticks between a table's removal and its return would look like ticks without events. */
    private static void checkAddedTables(ModelDefinition model, List<ModelDefinition> ancestors) {
        if (ancestors.isEmpty()) {
            return;
        }
        Set<String> addedNames = new HashSet<>(listTableNames(model));
        listTableNames(ancestors.getFirst()).forEach(addedNames::remove);
        for (ModelDefinition ancestor : ancestors) {
            for (String name : listTableNames(ancestor)) {
                if (addedNames.contains(name)) {
                    throw new InvalidInputException("A fork cannot add the output table '" + name
                            + "' again, because an earlier fork removed it and its rows would have a gap."
                            + " Fork at a tick that still had the table");
                }
            }
        }
    }

    private static List<String> listTableNames(ModelDefinition model) {
        return Stream.concat(
                        model.rowTables().stream().map(RowTable::name),
                        model.counterTables().stream().map(CounterTable::name))
                .toList();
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
