package io.tickgraph.scenario.jar;

import io.tickgraph.scenario.jar.runtime.PlatformCalls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** The entries of a jar in memory. Immutable. */
final class JarContent {
    private static final int MAX_UNCOMPRESSED_BYTES = 256 << 20;
    private static final int FIRST_VERSIONED_RELEASE = 9;

    private final Map<String, byte[]> entries = new TreeMap<>();
    private final boolean isMultiRelease;

    JarContent(byte[] jar) throws IOException {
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
        var manifest = new Manifest(new ByteArrayInputStream(entries.getOrDefault(JarFile.MANIFEST_NAME, new byte[0])));
        isMultiRelease = Boolean.parseBoolean(manifest.getMainAttributes().getValue(Attributes.Name.MULTI_RELEASE));
    }

    List<byte[]> listClassFiles() {
        return entries.entrySet().stream()
                .filter(entry -> entry.getKey().endsWith(".class"))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** In a multi-release jar, returns the latest version of the entry up to {@link PlatformCalls#JAVA_RELEASE}. */
    byte @Nullable [] findEntry(String name) {
        if (isMultiRelease && !name.startsWith("META-INF/")) {
            for (int release = PlatformCalls.JAVA_RELEASE; release >= FIRST_VERSIONED_RELEASE; release--) {
                byte[] content = entries.get("META-INF/versions/" + release + "/" + name);
                if (content != null) {
                    return content;
                }
            }
        }
        return entries.get(name);
    }
}
