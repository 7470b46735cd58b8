package io.tickgraph.scenario;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Converts between nodes and JSON. */
final class JsonNodes {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private JsonNodes() {}

    static Node parseJson(String text, IntFunction<String> lineToLocation) {
        try (JsonParser parser = FACTORY.createParser(text)) {
            try {
                parser.nextToken();
                Node root = readValue(parser, lineToLocation, 0);
                if (parser.nextToken() != null) {
                    throw new InvalidInputException(
                            locateParser(parser, lineToLocation) + ": invalid JSON: content follows the root value");
                }
                return root;
            } catch (JsonProcessingException exception) {
                throw new InvalidInputException(
                        locateParser(parser, lineToLocation) + ": invalid JSON: " + exception.getOriginalMessage(),
                        exception);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns canonical JSON, which {@link #parseJson} accepts: ascending keys and no whitespace. */
    static String formatJson(Node root) {
        var text = new StringWriter();
        try (JsonGenerator generator = FACTORY.createGenerator(text)) {
            writeValue(generator, root, 0);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toString();
    }

    private static String locateParser(JsonParser parser, IntFunction<String> lineToLocation) {
        return lineToLocation.apply(parser.currentLocation().getLineNr());
    }

    private static Node readValue(JsonParser parser, IntFunction<String> lineToLocation, int depth) throws IOException {
        String location = locateParser(parser, lineToLocation);
        Node.checkDepth(depth, location);
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                var entries = new TreeMap<String, Node>();
                for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                    parser.nextToken();
                    entries.put(key, readValue(parser, lineToLocation, depth + 1));
                }
                yield new Node.Table(entries, location);
            }
            case START_ARRAY -> {
                var elements = new ArrayList<Node>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(readValue(parser, lineToLocation, depth + 1));
                }
                yield new Node.Array(elements, location);
            }
            case VALUE_TRUE, VALUE_FALSE -> new Node.Scalar(parser.getBooleanValue(), location);
            case VALUE_NUMBER_INT -> new Node.Scalar(parser.getLongValue(), location);
            case VALUE_NUMBER_FLOAT -> Node.createReal(parser.getDoubleValue(), location);
            case VALUE_STRING -> new Node.Scalar(parser.getText(), location);
            case VALUE_NULL -> new Node.Scalar(null, location);
            case null, default -> throw new InvalidInputException(location + ": invalid JSON: expected a value");
        };
    }

    private static void writeValue(JsonGenerator generator, Node node, int depth) throws IOException {
        Node.checkDepth(depth, node.location());
        switch (node) {
            case Node.Scalar scalar -> generator.writeObject(scalar.value());
            case Node.Array array -> {
                generator.writeStartArray();
                for (Node element : array.elements()) {
                    writeValue(generator, element, depth + 1);
                }
                generator.writeEndArray();
            }
            case Node.Table table -> {
                generator.writeStartObject();
                for (var entry : table.entries().entrySet()) {
                    generator.writeFieldName(entry.getKey());
                    writeValue(generator, entry.getValue(), depth + 1);
                }
                generator.writeEndObject();
            }
        }
    }
}
