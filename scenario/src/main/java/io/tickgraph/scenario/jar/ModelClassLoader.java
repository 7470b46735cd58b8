package io.tickgraph.scenario.jar;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.scenario.jar.runtime.IdentityHashes;
import io.tickgraph.scenario.jar.runtime.NondeterminismError;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Locale;
import java.util.Optional;
import java.util.TimeZone;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a user's jar from memory. Its classes link against the JDK and the model API only, so the jar may bundle any
 * version of a library that tickgraph also uses. They are rewritten to be deterministic.
 * This is not a sandbox: model code has the process's permissions.
 */
public final class ModelClassLoader extends ClassLoader {
    static {
        // The JDK reads these defaults in too many methods to replace each call.
        Locale.setDefault(Locale.US);
        TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
        ExitReporter.installHook();
        // The hash code of a Trigger includes this enum, which a jar need not name.
        Stream.of(TriggerRule.Wake.values()).forEach(IdentityHashes::setEnumHash);
    }

    private final JarContent entries;
    private final UnaryOperator<byte[]> rewriter;

    /** For a jar that release 0.1.0 stored. */
    public ModelClassLoader(byte[] jar) throws IOException {
        this(jar, true, ScenarioHistory.FIRST_VERSION);
    }

    /** Without {@code rewritesClasses}, the jar's code is not deterministic and must not execute a tick. */
    public ModelClassLoader(byte[] jar, boolean rewritesClasses, int scenarioVersion) throws IOException {
        super(NondeterminismError.JAR_LOADER_NAME, ClassLoader.getPlatformClassLoader());
        if (!Charset.defaultCharset().equals(StandardCharsets.UTF_8)) {
            throw new InvalidInputException("A model jar requires the default charset UTF-8, found "
                    + Charset.defaultCharset() + ". Remove the JVM option -Dfile.encoding.");
        }
        entries = new JarContent(jar);
        rewriter =
                rewritesClasses ? new ClassRewriter(entries, scenarioVersion)::rewriteClass : UnaryOperator.identity();
        clearAssertionStatus();
    }

    /** See {@link CorrectedCalls}. */
    public Optional<String> findCorrectedCall() {
        return CorrectedCalls.findCall(entries);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        Optional<Class<?>> provided = ClassHierarchy.findProvidedClass(name);
        if (provided.isPresent()) {
            return provided.get();
        }
        byte[] classFile = entries.findEntry(name.replace('.', '/') + ".class");
        if (classFile == null) {
            throw new ClassNotFoundException(name);
        }
        try {
            classFile = rewriter.apply(classFile);
        } catch (IllegalArgumentException exception) {
            throw new LinkageError(
                    "Cannot load class " + name + " of the model jar: " + exception.getMessage(), exception);
        }
        return defineClass(name, classFile, 0, classFile.length);
    }

    @Override
    protected @Nullable URL findResource(String name) {
        byte[] content = entries.findEntry(name);
        try {
            return content == null ? null : URL.of(new URI("model-jar", null, "/" + name, null), new Handler(content));
        } catch (MalformedURLException | URISyntaxException exception) {
            throw new IllegalArgumentException("Invalid resource name=" + name, exception);
        }
    }

    @Override
    protected Enumeration<URL> findResources(String name) {
        return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
    }

    private static final class Handler extends URLStreamHandler {
        private final byte[] content;

        Handler(byte[] content) {
            this.content = content;
        }

        @Override
        protected URLConnection openConnection(URL resourceUrl) {
            return new URLConnection(resourceUrl) {
                @Override
                public void connect() {}

                @Override
                public InputStream getInputStream() {
                    return new ByteArrayInputStream(content);
                }
            };
        }
    }
}
