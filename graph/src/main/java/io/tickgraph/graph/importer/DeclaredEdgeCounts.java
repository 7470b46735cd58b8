package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.table.Table;
import io.tickgraph.graph.table.TextLayout;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares the edge counts in the comments of SNAP and KONECT files with their rows. */
final class DeclaredEdgeCounts {
    private static final Pattern SNAP_EDGE_COUNT = Pattern.compile("Nodes:\\s*\\d+,?\\s+Edges:\\s*(\\d{1,18})");
    private static final Pattern KONECT_EDGE_COUNT = Pattern.compile("(\\d{1,18})(?:\\s+\\d+){1,2}");

    private final List<Table> parts;
    private final Pattern countPattern;
    private final List<LongAdder> rowCounts;

    DeclaredEdgeCounts(List<Table> parts, KonectHeader konectHeader) {
        this.parts = parts;
        countPattern = konectHeader == KonectHeader.ABSENT ? SNAP_EDGE_COUNT : KONECT_EDGE_COUNT;
        rowCounts = parts.stream().map(_ -> new LongAdder()).toList();
    }

    /** Returns the counter to which the caller adds the rows of {@code part}. */
    LongAdder getRowCount(Table part) {
        return rowCounts.get(parts.indexOf(part));
    }

    /**
     * A count covers its part and the following ones without a count, as {@code split} produces them. More rows than
     * declared are valid, because some files count both directions of an edge once.
     */
    void checkCounts() {
        if (repeatsTotalCount()) {
            return;
        }
        long rowCount = 0;
        for (int index = parts.size() - 1; index >= 0; index--) {
            rowCount += rowCounts.get(index).sum();
            OptionalLong declaredCount = findDeclaredCount(parts.get(index));
            if (declaredCount.isPresent()) {
                checkInput(
                        declaredCount.getAsLong() <= rowCount,
                        "%s: a comment declares %s edges, but there are %d rows. Check that the file is complete, or skip the comment with --skip-lines.",
                        parts.get(index).getFile(),
                        declaredCount.getAsLong(),
                        rowCount);
                rowCount = 0;
            }
        }
    }

    /** Returns whether every part has rows, and declares exactly the rows of all parts. */
    private boolean repeatsTotalCount() {
        var totalCount =
                OptionalLong.of(rowCounts.stream().mapToLong(LongAdder::sum).sum());
        return rowCounts.stream().allMatch(count -> count.sum() > 0)
                && parts.stream().map(this::findDeclaredCount).allMatch(totalCount::equals);
    }

    private OptionalLong findDeclaredCount(Table part) {
        return part.findLayout().map(TextLayout::comments).orElse(List.of()).stream()
                .map(countPattern::matcher)
                .filter(Matcher::matches)
                .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
                .max();
    }
}
