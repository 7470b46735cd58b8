package io.tickgraph.scenario;

import java.util.Locale;

/** A file format of output tables. */
public enum OutputFormat {
    CSV,
    PARQUET;

    /** Returns the file name extension, which is also the format's name in a scenario. */
    public String getExtension() {
        return name().toLowerCase(Locale.ROOT);
    }
}
