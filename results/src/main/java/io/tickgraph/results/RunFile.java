package io.tickgraph.results;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * {@code run.json}, the only result file that differs between executions of the same inputs. It has the hash of the
 * manifest and a checksum of itself, so that a hash covers every byte of a result directory.
 */
public final class RunFile {
    public static final String FILE_NAME = "run.json";

    private static final String MANIFEST_HASH_KEY = "manifest_sha256";
    private static final String STATE_FILES_KEY = "state_files";
    private static final String WARNING_KEY = "warning";
    private static final String CHECKSUM_KEY = "checksum";

    private RunFile() {}

    /**
     * Writes the file beside the manifest in {@code directory}, whose SHA-256 is or will be {@code manifestHash}.
     *
     * @param warning why the tables may lack rows, or empty
     */
    static void writeFile(Path directory, RunDetails details, String graphId, String manifestHash, String warning)
            throws IOException {
        ObjectNode root = JsonFiles.MAPPER.valueToTree(details);
        root.put("written_at", RunDetails.formatCurrentTime())
                .put("build_commit", BuildInfo.readCommit().orElse(null))
                .put("graph_id", graphId)
                .put(MANIFEST_HASH_KEY, manifestHash);
        if (!warning.isEmpty()) {
            root.put(WARNING_KEY, warning);
        }
        // The manifest cannot list them, since it is the same for every command that writes the run's results.
        for (String name : ResultDirectory.listFileNames(directory)) {
            if (StateFile.parseTick(name).isPresent()) {
                root.withArrayProperty(STATE_FILES_KEY).add(name);
            }
        }
        JsonFiles.writeObject(directory.resolve(FILE_NAME), replaceChecksum(root));
    }

    /** Returns the names of the state files that were written together with the results in {@code directory}. */
    public static List<String> listStateFileNames(Path directory) throws IOException {
        var names = new ArrayList<String>();
        readFile(directory.resolve(FILE_NAME))
                .ifPresent(root -> root.path(STATE_FILES_KEY).forEach(name -> names.add(name.asText())));
        return names;
    }

    /** Returns why the tables in {@code directory} may lack rows, or an empty string. */
    static String readWarning(Path directory) throws IOException {
        return readFile(directory.resolve(FILE_NAME))
                .map(root -> root.path(WARNING_KEY).asText())
                .orElse("");
    }

    /** Refuses a directory whose {@code run.json} may be the user's own file. */
    static void checkReplaceable(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (Files.exists(file) && readFile(file).isEmpty()) {
            throw new InvalidInputException(
                    file + " is damaged or is not a tickgraph result file. Move it, or choose another directory.");
        }
    }

    /**
     * Describes an alteration of {@code run.json} or of the manifest in {@code directory}.
     *
     * @param isRequired false for the results of a release that did not write the file
     */
    public static Optional<String> findAlteration(Path directory, boolean isRequired) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        ObjectNode root = readFile(file).orElse(null);
        if (root == null) {
            return Optional.of(file + (Files.exists(file) ? " is damaged" : " is missing"))
                    .filter(_ -> isRequired);
        }
        byte[] expectedContent = JsonFiles.formatObject(replaceChecksum(root)).getBytes(StandardCharsets.UTF_8);
        if (!Arrays.equals(expectedContent, Files.readAllBytes(file))) {
            return Optional.of(file + " was altered: it does not match its checksum");
        }
        Path manifest = directory.resolve(ManifestFile.FILE_NAME);
        return root.path(MANIFEST_HASH_KEY).asText().equals(ManifestFile.computeSha256(manifest))
                ? Optional.empty()
                : Optional.of(manifest + " was altered: its SHA-256 is not the one in " + FILE_NAME);
    }

    private static Optional<ObjectNode> readFile(Path file) throws IOException {
        return Files.isRegularFile(file) ? JsonFiles.readObject(file, MANIFEST_HASH_KEY) : Optional.empty();
    }

    private static ObjectNode replaceChecksum(ObjectNode root) {
        root.remove(CHECKSUM_KEY);
        return root.put(CHECKSUM_KEY, DigestUtils.sha256Hex(root.toString()));
    }
}
