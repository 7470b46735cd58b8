package io.tickgraph.engine.shard;

import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.scenario.jar.runtime.JarBlockProgram;
import io.tickgraph.scenario.jar.runtime.ScopedProgram;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;

/**
 * Makes HotSpot inline a model into the cloned update, read and edge loops, where its parameters are constants. By default, C2 compiles
 * the model's methods first and then finds them too large to inline (journal/column-cache.md). Thread-safe.
 */
final class InliningDirective {
    /** Large methods, which would use up the compiler's budget. */
    private static final String EXCLUDED_PATTERNS =
            "\"-*.*AfterMiss\", \"-*.applyBatch\", \"-*PullInbox.*\", \"-*Inbox.selectVertex\"";

    /** After an unrepresentative profile, these would otherwise remain calls in the engine's loops. */
    private static final String MEMORY_ACCESS_PATTERN = "\"+org/agrona/UnsafeApi.*\"";

    private static final String CURSOR_PATTERNS =
            "\"+*/SignalCursor.*\", \"+*/WakeLevelCursor.*\", \"+*/ShardEdge.*\", \"+*/Levels.*\"";

    /** The prefixes of the names of the inlined classes. Only the newest directive applies, so it lists all of them. */
    private static final Set<String> CLASS_PREFIXES = new LinkedHashSet<>(
            List.of(ShardVertex.class.getName(), ScopedProgram.class.getName(), Vertex.class.getPackageName()));

    private static boolean isInstalled;

    private InliningDirective() {}

    /** Inlines the package of {@code program}. A failure costs only speed. */
    static synchronized void addProgram(VertexProgram program) {
        if (CLASS_PREFIXES.add(findClassPrefix(program))) {
            installPatterns();
        }
    }

    /** Also inlines the shared methods of the {@code *Simd} classes, and keeps the loops of those from being inlined. */
    static synchronized void ensureInstalled() {
        if (!isInstalled) {
            installPatterns();
        }
    }

    private static void installPatterns() {
        isInstalled = true;
        String patterns = CLASS_PREFIXES.stream()
                .map(prefix -> "\"+" + prefix.replace('.', '/') + "*.*\"")
                .collect(Collectors.joining(", "));
        try {
            // A loop that is inlined into its caller would lose its own directive.
            installDirective("""
                    [{match: "*UpdateLoopTemplate+*.updateVertices", c2: {inline: [%1$s, %2$s, %3$s]}},
                     {match: "*ReadLoopTemplate+*.readVertices", c2: {inline: [%1$s, %2$s, %3$s]}},
                     {match: "*EdgeLoopTemplate+*.*", c2: {inline: [%1$s, %2$s, %3$s, %4$s]}},
                     {match: "io/tickgraph/*.*", inline: ["-*.updateVertices", "-*ReadLoopTemplate+*.readVertices", "-*EdgeLoopTemplate+*.evaluateEdges", "-*EdgeLoopTemplate+*.computeLevels", "-*Simd.*", "+*Lanes.*", %3$s]}]
                    """.formatted(EXCLUDED_PATTERNS, patterns, MEMORY_ACCESS_PATTERN, CURSOR_PATTERNS));
        } catch (IOException | JMException | JMRuntimeException exception) {
            System.getLogger(InliningDirective.class.getName())
                    .log(System.Logger.Level.DEBUG, "Cannot add a compiler directive", exception);
        }
    }

    /** Returns the package of the model's own program, or its top-level class if the package is unnamed. */
    static String findClassPrefix(VertexProgram program) {
        Class<?> programClass = switch (program) {
            case ScopedProgram scoped -> scoped.program().getClass();
            case JarBlockProgram blocks -> blocks.program().getClass();
            default -> program.getClass();
        };
        String packageName = programClass.getPackageName();
        return packageName.isEmpty() ? programClass.getNestHost().getName() : packageName + ".";
    }

    private static void installDirective(String directive) throws IOException, JMException {
        Path file = Files.createTempFile("tickgraph-directive", ".json");
        try {
            Files.writeString(file, directive);
            ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "compilerDirectivesAdd",
                            new Object[] {new String[] {'"' + file.toString() + '"'}},
                            new String[] {String[].class.getName()});
        } finally {
            Files.delete(file);
        }
    }
}
