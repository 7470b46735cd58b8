package io.tickgraph.results;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** The resources that identify this build. */
public final class BuildInfo {
    private BuildInfo() {}

    public static String readProductVersion() throws IOException {
        return readResource("version.txt").orElseThrow();
    }

    /** Returns an empty result unless the build was packaged in a Git checkout. */
    static Optional<String> readCommit() throws IOException {
        return readResource("commit.txt").filter(commit -> !commit.isEmpty());
    }

    private static Optional<String> readResource(String name) throws IOException {
        try (InputStream input = BuildInfo.class.getResourceAsStream(name)) {
            return input == null
                    ? Optional.empty()
                    : Optional.of(new String(input.readAllBytes(), StandardCharsets.UTF_8).strip());
        }
    }
}
