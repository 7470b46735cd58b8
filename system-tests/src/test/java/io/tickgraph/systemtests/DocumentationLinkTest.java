package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The relative links of all Markdown pages must lead to a file, and their anchors to a heading. */
class DocumentationLinkTest {
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
    private static final Pattern CODE_SPAN = Pattern.compile("`[^`\n]*`");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?![a-z]+:)([^)#\\s]*)(?:#([^)\\s]*))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ +(.*)$");

    @Test
    void findsNoBrokenLinkInRepository() throws IOException {
        List<Path> pages = listPages();
        assertTrue(pages.contains(Cli.REPOSITORY.resolve("docs/guarantees.md")));
        var brokenLinks = new ArrayList<String>();
        for (Path page : pages) {
            findBrokenLinks(page).forEach(link -> brokenLinks.add(Cli.REPOSITORY.relativize(page) + ": " + link));
        }
        assertEquals(List.of(), brokenLinks);
    }

    @Test
    void findsMissingFileAndAnchor(@TempDir Path directory) throws IOException {
        Path page = Files.writeString(directory.resolve("page.md"), """
                # The `run` command, again
                ## Options
                ## Options
                ```
                # Comment [a](code.md)
                ```
                [a](#the-run-command-again) [b](page.md#options-1) [c](https://example.org/#x) `[d](code.md)`
                [e](missing.md) [f](page.md#comment) [g](#options-2)
                """);
        assertEquals(List.of("](missing.md)", "](page.md#comment)", "](#options-2)"), findBrokenLinks(page));
    }

    private static List<String> findBrokenLinks(Path page) throws IOException {
        var brokenLinks = new ArrayList<String>();
        Matcher link = RELATIVE_LINK.matcher(CODE_SPAN.matcher(readProse(page)).replaceAll(""));
        while (link.find()) {
            Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
            String anchor = link.group(2);
            if (!Files.exists(target)
                    || (anchor != null
                            && target.toString().endsWith(".md")
                            && !listAnchors(target).contains(anchor))) {
                brokenLinks.add(link.group());
            }
        }
        return brokenLinks;
    }

    /** Derives the anchors as GitHub does. */
    private static Set<String> listAnchors(Path page) throws IOException {
        var anchors = new HashSet<String>();
        Matcher heading = HEADING.matcher(readProse(page));
        while (heading.find()) {
            String anchor = heading.group(1)
                    .strip()
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\p{L}\\p{N} _-]", "")
                    .replace(' ', '-');
            int repetition = 0;
            while (!anchors.add(repetition == 0 ? anchor : anchor + "-" + repetition)) {
                repetition++;
            }
        }
        return anchors;
    }

    private static String readProse(Path page) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    }

    /** Skips hidden directories and build output, in which other tests create and delete files. */
    private static List<Path> listPages() throws IOException {
        var pages = new ArrayList<Path>();
        Files.walkFileTree(Cli.REPOSITORY, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                boolean isSkipped = !directory.equals(Cli.REPOSITORY)
                        && directory.getFileName().toString().matches("\\..*|target|build");
                return isSkipped ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (file.toString().endsWith(".md")) {
                    pages.add(file);
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return pages;
    }
}
