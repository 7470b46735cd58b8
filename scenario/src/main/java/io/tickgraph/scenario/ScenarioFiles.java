package io.tickgraph.scenario;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Reads a scenario and the files that it refers to, up to a size limit. */
final class ScenarioFiles {
    static final int MAX_TEXT_BYTES = 16 << 20;
    static final int MAX_JAR_BYTES = 64 << 20;

    private ScenarioFiles() {}

    /** Returns the content of a UTF-8 file without its byte order mark. */
    static String readText(Path file) {
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(readBytes(file, MAX_TEXT_BYTES)))
                    .toString();
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException exception) {
            throw new InvalidInputException(file + " is not valid UTF-8. Save it with the UTF-8 encoding.", exception);
        }
    }

    static byte[] readBytes(Path file, int maxSizeBytes) {
        InputFileRecorder.recordFile(file);
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(maxSizeBytes + 1);
            if (content.length > maxSizeBytes) {
                throw new InvalidInputException(file + " exceeds the size limit of " + (maxSizeBytes >> 20) + " MiB");
            }
            return content;
        } catch (IOException exception) {
            String cause = switch (exception) {
                case NoSuchFileException _ -> "no such file";
                case AccessDeniedException _ -> "permission denied";
                default -> exception.getMessage();
            };
            throw new InvalidInputException("Cannot read " + file + ": " + cause, exception);
        }
    }

    static String computeSha256(byte[] content) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
