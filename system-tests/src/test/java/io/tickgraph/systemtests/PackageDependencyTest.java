package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the references between the packages of all modules. It reads sources, because class files inline constants. */
class PackageDependencyTest {
    private static final Pattern PACKAGE = Pattern.compile("^package ([\\w.]+);", Pattern.MULTILINE);
    private static final Pattern REFERENCE = Pattern.compile("(?<![\"\\w.])(io\\.tickgraph(?:\\.[a-z]\\w*)+)\\.[A-Z]");
    private static final String RUN_PACKAGE = "io.tickgraph.protocol.run";

    private final Map<String, Set<String>> dependencies = new TreeMap<>();

    PackageDependencyTest() throws IOException {
        try (Stream<Path> modules = Files.list(Path.of(".."))) {
            for (Path root : modules.map(module -> module.resolve("src/main/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.walk(root)) {
                    for (Path file : files.filter(path -> path.toString().endsWith(".java"))
                            .toList()) {
                        addSource(Files.readString(file));
                    }
                }
            }
        }
    }

    @Test
    void hasNoPackageCycle() {
        assertEquals(List.of(), listCyclicReferences());
    }

    @Test
    void detectsPackageCycle() {
        addSource("package io.tickgraph.first;\nimport io.tickgraph.second.Type;");
        addSource("package io.tickgraph.second;\nimport static io.tickgraph.first.Type.CONSTANT;");

        assertTrue(listCyclicReferences().contains("io.tickgraph.second -> io.tickgraph.first"));
    }

    @Test
    void keepsTickProtocolIndependentOfPlacementAndHealth() {
        Set<String> reachable = findReachablePackages(RUN_PACKAGE + ".tick");

        assertTrue(reachable.contains("io.tickgraph.protocol.message"));
        assertEquals(
                List.of(),
                reachable.stream().filter(name -> name.startsWith(RUN_PACKAGE)).toList());
    }

    private void addSource(String source) {
        PACKAGE.matcher(source)
                .results()
                .map(match -> match.group(1))
                .findFirst()
                .ifPresent(name -> REFERENCE
                        .matcher(source)
                        .results()
                        .map(match -> match.group(1))
                        .filter(target -> !target.equals(name))
                        .forEach(dependencies.computeIfAbsent(name, _ -> new TreeSet<>())::add));
    }

    private List<String> listCyclicReferences() {
        return dependencies.entrySet().stream()
                .flatMap(entry -> entry.getValue().stream()
                        .filter(target -> findReachablePackages(target).contains(entry.getKey()))
                        .map(target -> entry.getKey() + " -> " + target))
                .toList();
    }

    private Set<String> findReachablePackages(String origin) {
        var reachable = new TreeSet<String>();
        var pending = new ArrayDeque<>(List.of(origin));
        while (!pending.isEmpty()) {
            dependencies.getOrDefault(pending.removeFirst(), Set.of()).stream()
                    .filter(reachable::add)
                    .forEach(pending::add);
        }
        return reachable;
    }
}
