package io.tickgraph.server.archive.store;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The canonical form of an archive's URL: an absolute path, or {@code s3://BUCKET/PREFIX}. */
public record ArchiveUrl(String text) {
    private static final String S3_SCHEME = "s3://";
    private static final String FILE_SCHEME = "file://";
    private static final int MAX_LENGTH = 800;
    private static final Pattern SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*://");
    private static final Pattern S3_URL =
            Pattern.compile("s3://[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](?:/(?!\\.{1,2}(?:/|$))[^/?#]+)*");

    /** No message quotes a URL with a scheme, since it may contain credentials. */
    public ArchiveUrl {
        if (text.isEmpty() || text.length() > MAX_LENGTH || text.chars().anyMatch(Character::isISOControl)) {
            throw new InvalidInputException(
                    "An archive's URL must have 1.." + MAX_LENGTH + " characters and no control character");
        }
        if (text.startsWith(S3_SCHEME)) {
            text = text.endsWith("/") ? text.substring(0, text.length() - 1) : text;
            if (!S3_URL.matcher(text).matches()) {
                throw new InvalidInputException(
                        "An archive's S3 URL must be s3://BUCKET/PREFIX, with a valid bucket name and"
                                + " without credentials, a query, or an empty, '.' or '..' segment");
            }
        } else {
            text = normalizePath(text.startsWith(FILE_SCHEME) ? text.substring(FILE_SCHEME.length()) : text);
        }
    }

    private static String normalizePath(String path) {
        if (hasScheme(path)) {
            throw new InvalidInputException(
                    "An archive's URL must be a directory or s3://BUCKET/PREFIX, but has another scheme");
        }
        if (!path.startsWith("/")) {
            throw new InvalidInputException("An archive's directory must be an absolute path, found '" + path + "'");
        }
        return Path.of(path).normalize().toString();
    }

    /** Parses a command's argument, in which a path may be relative to the working directory. */
    public static ArchiveUrl parseArgument(String argument) {
        return new ArchiveUrl(
                argument.isEmpty() || hasScheme(argument)
                        ? argument
                        : Path.of(argument).toAbsolutePath().toString());
    }

    public static boolean hasScheme(String text) {
        return SCHEME.matcher(text).lookingAt();
    }

    /** Returns whether this URL is {@code prefix} or below it, also after resolving the symbolic links that exist now. */
    public boolean isBelow(ArchiveUrl prefix) {
        if (text.startsWith(S3_SCHEME) || prefix.text.startsWith(S3_SCHEME)) {
            return (text + "/").startsWith(prefix.text + "/");
        }
        Path path = Path.of(text);
        Path prefixPath = Path.of(prefix.text);
        try {
            return path.startsWith(prefixPath) && resolveLinks(path).startsWith(resolveLinks(prefixPath));
        } catch (IOException unresolvableLink) {
            return false;
        }
    }

    private static Path resolveLinks(Path path) throws IOException {
        Path existing = path;
        while (!Files.exists(existing, LinkOption.NOFOLLOW_LINKS)) {
            existing = existing.resolveSibling("");
        }
        return existing.toRealPath().resolve(existing.relativize(path));
    }

    public ObjectStore openStore() throws IOException {
        return text.startsWith(S3_SCHEME)
                ? S3Store.openStore(text.substring(S3_SCHEME.length()))
                : new DirectoryStore(Path.of(text));
    }

    @Override
    public String toString() {
        return text;
    }
}
