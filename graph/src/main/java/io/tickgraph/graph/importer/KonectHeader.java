package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.table.InputFiles;
import io.tickgraph.graph.table.LineReader;
import io.tickgraph.graph.table.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The kind of network that line 1 of a KONECT file declares, as in {@code % asym unweighted}. */
enum KonectHeader {
    ABSENT,
    /** Undirected. */
    SYM,
    /** Directed. */
    ASYM,
    /** Bipartite: each of the two id columns is numbered from 1. */
    BIP;

    private static final Pattern FIRST_LINE = Pattern.compile("(?i)%\\s*(sym|asym|bip)(\\s+\\w+)?");

    /** Returns the header of the first part, which the others may repeat or omit. */
    static KonectHeader readCommonHeader(List<Path> parts, ImportOptions options) throws IOException {
        KonectHeader first = readHeader(options.toTextFile(parts.getFirst()));
        for (Path part : parts.subList(1, parts.size())) {
            KonectHeader header = readHeader(options.toTextFile(part));
            checkInput(
                    header == ABSENT || header == first,
                    "%s is declared %s in line 1, unlike the first part, %s. Import them separately.",
                    part,
                    header.name().toLowerCase(Locale.ROOT),
                    parts.getFirst());
        }
        return first;
    }

    private static KonectHeader readHeader(TextFile file) throws IOException {
        Matcher line = FIRST_LINE.matcher(InputFiles.isParquet(file.path()) ? "" : LineReader.readFirstLine(file));
        return line.matches() ? valueOf(line.group(1).toUpperCase(Locale.ROOT)) : ABSENT;
    }

    /** Rejects options that contradict this header, and requests text ids for a bipartite network. */
    void checkOptions(Path file, ImportContext context) {
        checkInput(
                this != SYM || !context.options().isDirected(false),
                "%s is declared sym in line 1, so it lists one row for both directions. Omit --directed.",
                file);
        if (this == BIP && !context.idParser().getScheme().isText()) {
            checkInput(
                    context.options().idType != IdType.INTEGER,
                    "%s is declared bip in line 1, so equal numbers in its two columns are different vertices. Omit --ids.",
                    file);
            throw new IdScheme.ChangeException(
                    new IdScheme(IdScheme.Kind.TEXT, "the network is bipartite, with the ids left:N and right:N"));
        }
    }
}
