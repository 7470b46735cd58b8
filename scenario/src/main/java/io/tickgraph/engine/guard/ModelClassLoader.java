package io.tickgraph.engine.guard;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collection;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a user's jar from memory. Its classes link against the JDK and the model API only, so the jar may bundle any
 * version of a library that tickgraph also uses. They are instrumented against mistakes that would end the process.
 * This is not a sandbox: model code has the process's permissions.
 */
public final class ModelClassLoader extends ClassLoader {
    private static final int MAX_UNCOMPRESSED_BYTES = 256 << 20;
    private static final String API_PREFIX = Model.class.getPackageName() + ".";

    private final Map<String, byte[]> entries = new HashMap<>();
    private final Collection<Class<?>> classes = new ConcurrentLinkedQueue<>();
    private volatile @Nullable RetainedMemory retainedMemory;

    public ModelClassLoader(byte[] jar) throws IOException {
        super("model-jar", ClassLoader.getPlatformClassLoader());
        int remainingBytes = MAX_UNCOMPRESSED_BYTES;
        try (var input = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                byte[] content = input.readNBytes(remainingBytes + 1);
                remainingBytes -= content.length;
                if (remainingBytes < 0) {
                    throw new ZipException("its content exceeds " + (MAX_UNCOMPRESSED_BYTES >> 20) + " MiB");
                }
                entries.put(entry.getName(), content);
            }
        }
        if (entries.isEmpty()) {
            throw new ZipException("it has no ZIP entries");
        }
    }

    /**
     * Records how much heap the configured model retains. If the heap fills up, growth beyond that is attributed to it.
     */
    public void recordDefinition(ModelDefinition definition) {
        retainedMemory = new RetainedMemory(definition, classes);
    }

    /** Returns null while the model is being configured. */
    @Nullable
    RetainedMemory getRetainedMemory() {
        return retainedMemory;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (name.startsWith(API_PREFIX) || name.equals(ModelHooks.class.getName())) {
            return Class.forName(name, false, ModelHooks.class.getClassLoader());
        }
        byte[] classFile = entries.get(name.replace('.', '/') + ".class");
        if (classFile == null) {
            throw new ClassNotFoundException(name);
        }
        try {
            classFile = ModelInstrumenter.instrumentClass(classFile);
        } catch (IllegalArgumentException exception) {
            throw new LinkageError(
                    "Cannot load class " + name + " of the model jar: " + exception.getMessage(), exception);
        }
        Class<?> type = defineClass(name, classFile, 0, classFile.length);
        classes.add(type);
        return type;
    }

    @Override
    protected @Nullable URL findResource(String name) {
        byte[] content = entries.get(name);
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
