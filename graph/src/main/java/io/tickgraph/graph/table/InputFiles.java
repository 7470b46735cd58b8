package io.tickgraph.graph.table;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the paths that a user gives to the part files of one table. */
public final class InputFiles {
    private static final Pattern COPY_SUFFIX =
            Pattern.compile("(~|\\.gz|\\.bak|\\.orig|\\.old|\\.csv|\\.parquet| \\(\\d+\\))+$");

    private static final Pattern NUMBERED_PART = Pattern.compile("(.+)\\.(\\d+)(\\.(csv|tsv|txt))?(\\.gz)?");

    private InputFiles() {}

    /**
     * Expands each path: a file, a directory of parts or of partitions {@code NAME=VALUE}, a glob pattern for the file name, or the common prefix of
     * {@code NAME.0}, {@code NAME.1} and so on.
     */
    public static List<Path> findParts(List<Path> paths) throws IOException {
        List<Path> parts = new ArrayList<>();
        Set<Path> realPaths = new HashSet<>();
        for (Path path : paths) {
            List<Path> matches = expandPath(path);
            if (matches.isEmpty()) {
                throw new InvalidInputException(
                        path + (Files.isDirectory(path) ? " contains no data file." : " does not exist."));
            }
            for (Path match : matches) {
                if (!Files.isRegularFile(match) || !Files.isReadable(match)) {
                    throw new InvalidInputException(
                            match
                                    + " is not a readable regular file. Pipes are not supported, nor are nested directories other than partitions named NAME=VALUE.");
                }
                if (!realPaths.add(match.toRealPath())) {
                    throw new InvalidInputException(match + " is given more than once.");
                }
                if (isParquet(match)) {
                    checkOutsideDeltaTable(match.toAbsolutePath().normalize().getParent());
                }
                parts.add(match);
            }
            checkNoCopies(matches);
            checkNoGaps(matches);
        }
        return parts;
    }

    private static List<Path> expandPath(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            checkOutsideDeltaTable(path.toAbsolutePath().normalize());
            List<Path> parts = new ArrayList<>();
            // Spark and Hadoop write _SUCCESS and .crc files beside the parts.
            for (Path entry :
                    listFiles(path, name -> !name.startsWith(".") && (!name.startsWith("_") || name.contains("=")))) {
                parts.addAll(PartitionedTable.isPartitionDirectory(entry) ? expandPath(entry) : List.of(entry));
            }
            return parts;
        }
        if (Files.exists(path)) {
            return List.of(path);
        }
        Path directory = Objects.requireNonNullElse(path.getParent(), Path.of(""));
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        String pattern = getFileName(path);
        List<Path> numberedParts = listNumberedParts(path);
        if (!numberedParts.isEmpty()) {
            return numberedParts;
        }
        try {
            PathMatcher matcher = path.getFileSystem().getPathMatcher("glob:" + pattern);
            return listFiles(directory, name -> !name.startsWith(".") && matcher.matches(Path.of(name)));
        } catch (PatternSyntaxException exception) {
            return List.of();
        }
    }

    /** Returns the files {@code prefix}.0, {@code prefix}.1 and so on. */
    public static List<Path> listNumberedParts(Path prefix) throws IOException {
        Pattern pattern = Pattern.compile(Pattern.quote(getFileName(prefix)) + "\\.\\d+(\\.gz)?");
        List<Path> parts =
                listFiles(Objects.requireNonNullElse(prefix.getParent(), Path.of("")), pattern.asMatchPredicate());
        checkNoGaps(parts);
        return parts;
    }

    private static void checkNoGaps(List<Path> files) {
        var numbersByPrefix = new TreeMap<String, TreeSet<BigInteger>>();
        for (Path file : files) {
            Matcher matcher = NUMBERED_PART.matcher(file.toString());
            if (matcher.matches()) {
                numbersByPrefix
                        .computeIfAbsent(matcher.group(1), _ -> new TreeSet<>())
                        .add(new BigInteger(matcher.group(2)));
            }
        }
        numbersByPrefix.forEach((prefix, numbers) -> {
            // Numbers that start higher, such as dates, may have gaps.
            if (numbers.first().bitLength() > 1) {
                return;
            }
            for (BigInteger number : numbers.headSet(numbers.last())) {
                BigInteger expected = number.add(BigInteger.ONE);
                if (!numbers.contains(expected)) {
                    throw new InvalidInputException(
                            prefix + " has no part " + expected + ". If none is missing, give the parts as arguments.");
                }
            }
        });
    }

    /** Rejects the absolute {@code directory} if it is a Delta Lake or Hudi table, or a partition of one. */
    private static void checkOutsideDeltaTable(@Nullable Path directory) {
        if (directory == null) {
            return;
        }
        boolean isHudi = Files.isDirectory(directory.resolve(".hoodie"));
        if (isHudi || Files.isDirectory(directory.resolve("_delta_log"))) {
            throw new InvalidInputException(directory + " is a " + (isHudi ? "Hudi" : "Delta Lake")
                    + " table, whose files include deleted and replaced rows. Export it as plain Parquet.");
        }
        if (PartitionedTable.isPartitionDirectory(directory)) {
            checkOutsideDeltaTable(directory.getParent());
        }
    }

    /** Rejects a backup, or a compressed or converted copy, beside its original, which would repeat that part's rows. */
    private static void checkNoCopies(List<Path> matches) {
        Map<String, Path> filesByOriginal = new HashMap<>();
        for (Path file : matches) {
            Path other =
                    filesByOriginal.put(COPY_SUFFIX.matcher(file.toString()).replaceFirst(""), file);
            if (other != null) {
                throw new InvalidInputException(file + " may be a copy of " + other
                        + ". Remove one of them, or give each part as an argument.");
            }
        }
    }

    private static List<Path> listFiles(Path directory, Predicate<String> nameFilter) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> nameFilter.test(getFileName(file)))
                    .sorted()
                    .toList();
        }
    }

    public static String getFileName(Path file) {
        return String.valueOf(file.getFileName());
    }

    public static boolean isParquet(Path file) throws IOException {
        return startsWith(file, "PAR1".getBytes(StandardCharsets.US_ASCII));
    }

    static boolean isGzip(Path file) throws IOException {
        return startsWith(file, new byte[] {0x1f, (byte) 0x8b});
    }

    private static boolean startsWith(Path file, byte[] magicBytes) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return Arrays.equals(input.readNBytes(magicBytes.length), magicBytes);
        }
    }
}
