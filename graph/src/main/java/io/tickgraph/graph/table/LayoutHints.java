package io.tickgraph.graph.table;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the caller knows about the layout of a text file. A null component is detected.
 *
 * @param isKnownHeader tests whether fields are the column names that the caller expects
 * @param hasTextIds whether the ids are known to be text, which may start like a comment
 * @param hasLeadingComments whether the format starts with comments, as SNAP and KONECT do
 */
public record LayoutHints(
        Content content,
        @Nullable Delimiter delimiter,
        long skippedLineCount,
        @Nullable Boolean hasHeader,
        Predicate<List<String>> isKnownHeader,
        boolean hasTextIds,
        boolean hasLeadingComments) {

    /** What a row describes, which determines its id count and the options that resolve an ambiguous layout. */
    public enum Content {
        EDGES(2, "Set --header or --no-header.", "Set --delimiter."),
        /** One of several files of edges, as {@code split} produces them. */
        EDGE_PART(
                2,
                "Set --header if every part has a header, or --no-header if only those with recognized names have one.",
                "Set --delimiter."),
        PEOPLE(
                1,
                "Give every file of people a header, and set --id-column to the name of its id column.",
                "Add a header.");

        final int idCount;
        final String headerAdvice;
        final String delimiterAdvice;

        Content(int idCount, String headerAdvice, String delimiterAdvice) {
            this.idCount = idCount;
            this.headerAdvice = headerAdvice;
            this.delimiterAdvice = delimiterAdvice;
        }
    }
}
