package io.tickgraph.graph;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The files of a graph directory: a manifest, the origin, one file per shard and, for text ids, the id files. */
public final class GraphDirectory {
    static final String MANIFEST_FILE_NAME = "graph.json";

    /** A separate file, because earlier releases refuse a {@code graph.json} with an unknown key. */
    static final String ORIGIN_FILE_NAME = "origin.json";

    static final int MAX_MANIFEST_BYTES = 64 << 20;

    private GraphDirectory() {}

    public static Path getShardPath(Path directory, int shard) {
        return directory.resolve(getShardFileName(shard));
    }

    public static Path getIdFilePath(Path directory, int index) {
        return directory.resolve(getIdFileName(index));
    }

    /** Reads and validates the manifest; throws {@link InvalidInputException} if that fails. */
    public static GraphManifest readManifest(Path directory) {
        GraphReplacement.awaitCompletion(directory);
        Path path = directory.resolve(MANIFEST_FILE_NAME);
        checkInput(
                Files.isRegularFile(path),
                "%s is not a graph: %s does not exist. Create a graph with 'graph generate' or 'graph import'.",
                directory,
                path);
        GraphManifest manifest = parseFile(path, GraphManifest::parseJson);
        Path originPath = directory.resolve(ORIGIN_FILE_NAME);
        return Files.exists(originPath) ? manifest.withOrigin(parseFile(originPath, GraphOrigin::parseJson)) : manifest;
    }

    private static <T> T parseFile(Path path, Function<String, T> parser) {
        try {
            InputChecks.checkRange("the file size", Files.size(path), 1, MAX_MANIFEST_BYTES);
            return parser.apply(Files.readString(path));
        } catch (IOException exception) {
            throw new InvalidInputException("Cannot read " + path + ": " + exception, exception);
        } catch (InvalidInputException exception) {
            throw new InvalidInputException(path + ": " + exception.getMessage(), exception);
        }
    }

    static String getShardFileName(int shard) {
        return String.format(Locale.ROOT, "shard-%04d.bin", shard);
    }

    static String getIdFileName(int index) {
        return String.format(Locale.ROOT, "ids-%04d.bin", index);
    }

    /** Returns false for a directory that has only the manifest of a graph on a cluster. */
    public static boolean hasShardFiles(Path directory, GraphManifest manifest) {
        return IntStream.range(0, manifest.shardCount())
                .allMatch(shard -> Files.exists(getShardPath(directory, shard)));
    }
}
