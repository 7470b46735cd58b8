package io.tickgraph.engine.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Model;
import io.tickgraph.api.Vertex;
import io.tickgraph.engine.randommodel.RandomModel;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fails if the first seeds of {@link ReferenceEquivalenceTest} never call a public method of the API. To add a method,
 * call it in the package of {@link RandomModel}, or exempt it here if no engine implements it.
 */
final class ApiCoverageTest {
    private static final int MAX_SEED_COUNT = 24;

    /** Classes and methods that only read a scenario or load a model, before an engine runs it. */
    private static final Set<String> LOADING = Set.of(
            "Model",
            "ModelBuilder.getParameters",
            "ModelBuilder.getSeed",
            "ModelBuilder.isSubmittedAfter",
            "ModelBuilder.requireCorrectedRule",
            "ModelBuilder.requireVertexId",
            "ModelBuilder.setCalendar",
            "ModelBuilder.setExpectedTraffic",
            "ModelDefinition",
            "Models",
            "Parameter",
            "ScenarioHistory",
            "TextIdNumbering",
            "TickCalendar");

    /** Accessors, and the definitions that engines and result writers call. */
    private static final Set<String> DEFINITIONS = Set.of(
            "Attribute",
            "BlockProgram.adaptToFork",
            "BlockProgram.initialize",
            "BlockProgram.update",
            "Combiner.checkWord",
            "GroupThreshold.computeLevel",
            "GroupTrigger.checkGroup",
            "LatchTiming",
            "Period.endsIn",
            "Quota.computeTickCount",
            "RandomStream.computeTickKey",
            "RandomStream.drawForEdge",
            "RandomWake",
            "Reduction",
            "ResultSchema",
            "Sample.computeRank",
            "Selection",
            "SignalType.findWakeFunction",
            "StaticWakeEdgeFunction",
            "Timer.isDerived");

    /** The first two follow a call that aborts an early update. A model with selections has no early updates. */
    private static final Set<String> NEVER_EARLY =
            Set.of("Vertex.getSignalSourceId", "Vertex.getSignalWord", "Vertex.isSelected");

    @TempDir
    Path directory;

    @Test
    void randomModelsCallEveryMethod() throws Exception {
        List<Method> uncalled = new ArrayList<>(listRequiredMethods());
        List<Method> uncalledEarly = new ArrayList<>(uncalled.stream()
                .filter(method -> method.getDeclaringClass().isAssignableFrom(Vertex.class))
                .filter(method -> !NEVER_EARLY.contains(formatName(method)))
                .toList());
        assertTrue(
                uncalled.size() > uncalledEarly.size() && uncalledEarly.contains(Vertex.class.getMethod("stayActive")));
        var loader = new ApiCoverage();
        for (int seed = 0; seed < MAX_SEED_COUNT && uncalled.size() + uncalledEarly.size() > 0; seed++) {
            ReferenceEquivalenceTest.compareRandomModel(directory, seed, loader);
            uncalled.removeIf(method -> ApiCoverage.wasCalled(method, false));
            uncalledEarly.removeIf(method -> ApiCoverage.wasCalled(method, true));
        }
        assertEquals(List.of(), uncalled, "methods that no random model calls");
        assertEquals(List.of(), uncalledEarly, "methods that no random model calls in prepareNextTick");
    }

    private static List<Method> listRequiredMethods() throws IOException, URISyntaxException {
        Path location = Path.of(
                Model.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        try (FileSystem jar = Files.isDirectory(location) ? null : FileSystems.newFileSystem(location);
                Stream<Path> files = Files.list((jar == null ? location : jar.getPath("/"))
                        .resolve(Model.class.getPackageName().replace('.', '/')))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(".class"))
                    .sorted()
                    .map(name ->
                            ApiCoverage.loadApiClass(Model.class.getPackageName() + "." + name.replace(".class", "")))
                    .filter(type -> Modifier.isPublic(type.getModifiers()))
                    .flatMap(type -> Stream.of(type.getDeclaredMethods()))
                    .filter(method -> Modifier.isPublic(method.getModifiers()) && !isGenerated(method))
                    .filter(method -> !isExempt(method, LOADING) && !isExempt(method, DEFINITIONS))
                    .toList();
        }
    }

    /** Returns whether every object, record or enum has such a method. */
    private static boolean isGenerated(Method method) {
        Class<?> type = method.getDeclaringClass();
        return method.isSynthetic()
                || Set.of("equals", "hashCode", "toString").contains(method.getName())
                || (type.isEnum() && Set.of("values", "valueOf").contains(method.getName()))
                || (type.isRecord()
                        && Stream.of(type.getRecordComponents())
                                .anyMatch(component -> component.getAccessor().equals(method)));
    }

    private static boolean isExempt(Method method, Set<String> names) {
        return names.contains(method.getDeclaringClass().getSimpleName()) || names.contains(formatName(method));
    }

    private static String formatName(Method method) {
        return method.getDeclaringClass().getSimpleName() + "." + method.getName();
    }
}
