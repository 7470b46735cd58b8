package io.tickgraph.results;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Reads and writes the JSON files of a result directory. */
final class JsonFiles {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonFiles() {}

    /** Returns an empty result unless {@code file} holds a JSON object that has {@code requiredKey}. */
    static Optional<ObjectNode> readObject(Path file, String requiredKey) throws IOException {
        try {
            return MAPPER.readTree(Files.readAllBytes(file)) instanceof ObjectNode root && root.has(requiredKey)
                    ? Optional.of(root)
                    : Optional.empty();
        } catch (JacksonException | CharConversionException _) {
            return Optional.empty();
        }
    }

    static String formatObject(ObjectNode root) {
        return root.toPrettyString() + "\n";
    }

    static void writeObject(Path file, ObjectNode root) throws IOException {
        try (var pending = new PendingFile(file)) {
            Files.writeString(pending.getPartialPath(), formatObject(root));
            pending.commitFile();
        }
    }
}
