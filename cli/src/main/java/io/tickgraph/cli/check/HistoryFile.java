package io.tickgraph.cli.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.exc.StreamReadException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.api.ApiJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Consumer;

/** A history as JSON Lines: a header, then the operations in the order of their responses. */
final class HistoryFile implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final ObjectReader READER = ApiJson.MAPPER
            .reader()
            .withFeatures(
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);

    private final OutputStream output;

    record Header(int formatVersion, long runId, String startTime) {}

    /** Creates {@code file}, which must not exist. */
    HistoryFile(Path file, long runId) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
        writeLine(new Header(FORMAT_VERSION, runId, Instant.now().toString()));
    }

    /** Writes without a buffer, so that the history survives the termination of the recorder. */
    void appendOperation(Operation operation) throws IOException {
        writeLine(operation);
    }

    /** Passes each operation to {@code consumer}. Ignores an incomplete last line, which a killed recorder leaves. */
    static void readOperations(Path file, Consumer<Operation> consumer) throws IOException {
        int lineNumber = 1;
        try (BufferedReader lines = Files.newBufferedReader(file)) {
            Header header = READER.forType(Header.class).readValue(Objects.requireNonNullElse(lines.readLine(), ""));
            if (header == null || header.formatVersion() != FORMAT_VERSION) {
                throw new InvalidInputException(file + ":1: expected format_version=" + FORMAT_VERSION);
            }
            long previousNanos = 0;
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                lineNumber++;
                if (line.isBlank()) {
                    continue;
                }
                Operation operation;
                try {
                    operation = READER.treeToValue(addMissingForkTick(READER.readTree(line)), Operation.class);
                } catch (StreamReadException malformedJson) {
                    if (lines.readLine() == null) {
                        return;
                    }
                    throw malformedJson;
                }
                if (operation == null
                        || operation.responseNanos() < Math.max(previousNanos, operation.invocationNanos())) {
                    throw new InvalidInputException(file + ":" + lineNumber
                            + ": response_nanos must be at least invocation_nanos and the previous response_nanos");
                }
                previousNanos = operation.responseNanos();
                consumer.accept(operation);
            }
        } catch (JacksonException exception) {
            throw new InvalidInputException(
                    file + ":" + lineNumber + ": invalid history: " + exception.getOriginalMessage(), exception);
        } catch (CharacterCodingException exception) {
            throw new InvalidInputException(file + ": the history is not UTF-8 text", exception);
        }
    }

    /** Earlier releases recorded no {@code fork_tick}, so any tick before the final one may be that of a parent. */
    private static JsonNode addMissingForkTick(JsonNode operation) {
        if (operation.path("response") instanceof ObjectNode response
                && response.path("type").asText().equals("status")
                && !response.has("fork_tick")) {
            response.put("fork_tick", response.path("final_tick").asInt() - 1);
        }
        return operation;
    }

    private void writeLine(Object value) throws IOException {
        output.write((ApiJson.MAPPER.writeValueAsString(value) + "\n").getBytes(UTF_8));
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
