package io.tickgraph.graph.importer;

import java.util.Map;

/**
 * How one pass over the input maps ids to numbers. An import starts with the cheapest scheme, and reads the input again
 * when an id does not fit.
 *
 * @param reason why the ids are text, for the report
 * @param reassignedNumbers the numbers of the text ids whose hash belongs to another id
 */
record IdScheme(Kind kind, String reason, Map<String, Long> reassignedNumbers) {
    enum Kind {
        INTEGER,
        /** Integers, some written like 007. Each vertex's spelling is recorded, to detect a second one. */
        SPELLED_INTEGER,
        TEXT
    }

    /** Ends a pass over the input. */
    static final class ChangeException extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient IdScheme requiredScheme;

        ChangeException(IdScheme requiredScheme) {
            super("The ids require " + requiredScheme);
            this.requiredScheme = requiredScheme;
        }
    }

    IdScheme(Kind kind, String reason) {
        this(kind, reason, Map.of());
    }

    static IdScheme createInitialScheme(ImportOptions options) {
        return options.idType == IdType.TEXT
                ? new IdScheme(Kind.TEXT, "--ids is text")
                : new IdScheme(Kind.INTEGER, "");
    }

    boolean isText() {
        return kind == Kind.TEXT;
    }
}
