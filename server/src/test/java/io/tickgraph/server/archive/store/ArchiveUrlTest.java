package io.tickgraph.server.archive.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.InvalidInputException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveUrlTest {
    @ParameterizedTest
    @CsvSource({
        "/data/./runs/../a/, /data/a",
        "file:///data/a, /data/a",
        "s3://lab, s3://lab",
        "s3://lab.data/runs/a b/, s3://lab.data/runs/a b"
    })
    void hasOneSpellingPerLocation(String text, String expected) {
        assertEquals(expected, new ArchiveUrl(text).text());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "runs/a",
                "/a\n",
                "file://host/a",
                "s3://",
                "s3://Lab/a",
                "s3://lab//a",
                "s3://lab/a/../b",
                "s3://key:secret@lab/a",
                "s3://lab/a?token=secret",
                "https://key:secret@host/a"
            })
    void refusesInvalidUrlWithoutQuotingCredentials(String text) {
        InvalidInputException refusal = assertThrows(InvalidInputException.class, () -> new ArchiveUrl(text));

        assertFalse(String.valueOf(refusal.getMessage()).contains("secret"), refusal.getMessage());
    }

    @ParameterizedTest
    @CsvSource({
        "s3://lab/alice, s3://lab/alice/, true",
        "s3://lab/alice/1, s3://lab/alice, true",
        "s3://lab/alice, s3://lab, true",
        "s3://lab/alice-2/1, s3://lab/alice, false",
        "s3://lab-2/alice, s3://lab, false",
        "s3://lab, s3://lab/alice, false",
        "s3://lab/alice, /, false",
        "/lab/alice, s3://lab, false"
    })
    void comparesWholeSegmentsWithPrefix(String url, String prefix, boolean expected) {
        assertEquals(expected, new ArchiveUrl(url).isBelow(new ArchiveUrl(prefix)));
    }

    @Test
    void resolvesArgumentAgainstWorkingDirectory() {
        assertEquals(
                Path.of("a").toAbsolutePath().toString(),
                ArchiveUrl.parseArgument("./a").text());
    }
}
