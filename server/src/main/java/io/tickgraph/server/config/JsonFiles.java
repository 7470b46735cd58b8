package io.tickgraph.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Stores records as JSON objects with snake_case keys and a {@code format_version}, in files of mode 600. */
public final class JsonFiles {
    private static final String VERSION_KEY = "format_version";
    private static final int FORMAT_VERSION = 1;
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private JsonFiles() {}

    /** Throws {@link InvalidInputException} if {@code file} is unreadable, invalid or lacks one of {@code requiredKeys}. */
    public static <T extends Record> T readRecord(Path file, Class<T> type, String... requiredKeys) {
        try {
            JsonNode root = MAPPER.readTree(Files.readAllBytes(file));
            if (!root.isObject()) {
                throw createError(file, "expected a JSON object");
            }
            int version = root.path(VERSION_KEY).asInt(FORMAT_VERSION);
            if (version > FORMAT_VERSION) {
                throw createError(
                        file, "format_version=" + version + " is newer than " + FORMAT_VERSION + "; upgrade tickgraph");
            }
            for (String key : requiredKeys) {
                if (!root.hasNonNull(key)) {
                    throw createError(file, "the key \"" + key + "\" is missing");
                }
            }
            return MAPPER.treeToValue(root, type);
        } catch (NoSuchFileException exception) {
            throw createError(file, "the file does not exist");
        } catch (JsonParseException exception) {
            // The parser's message quotes the input, which may be a secret.
            throw createError(
                    file, "invalid JSON in line " + exception.getLocation().getLineNr());
        } catch (JsonMappingException exception) {
            throw createError(
                    file,
                    exception.getCause() instanceof InvalidInputException cause
                            ? String.valueOf(cause.getMessage())
                            : exception.getOriginalMessage());
        } catch (IOException exception) {
            throw createError(file, exception.toString());
        }
    }

    /** Replaces {@code file} atomically and durably. */
    public static void writeRecord(Path file, Record value) throws IOException {
        ObjectNode root = MAPPER.createObjectNode().put(VERSION_KEY, FORMAT_VERSION);
        ObjectNode fields = MAPPER.valueToTree(value);
        root.setAll(fields);
        PrivateFiles.writeAtomically(file, (root.toPrettyString() + "\n").getBytes(UTF_8));
    }

    private static InvalidInputException createError(Path file, String cause) {
        return new InvalidInputException("Cannot read " + file + ": " + cause);
    }
}
