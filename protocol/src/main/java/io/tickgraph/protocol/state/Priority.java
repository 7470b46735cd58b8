package io.tickgraph.protocol.state;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.storage.StoredTag;
import java.util.Arrays;
import java.util.Locale;

/** A run pre-empts those of a lower priority. {@code NORMAL} comes first because that is the default when decoding. */
public enum Priority {
    @StoredTag(1)
    NORMAL(1),
    @StoredTag(2)
    LOW(0),
    @StoredTag(3)
    HIGH(2);

    private final int rank;

    Priority(int rank) {
        this.rank = rank;
    }

    public static Priority parseName(String name) {
        return Arrays.stream(values())
                .filter(priority -> priority.formatName().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new InvalidInputException("priority must be low, normal or high, found '" + name + "'"));
    }

    public String formatName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int getRank() {
        return rank;
    }
}
