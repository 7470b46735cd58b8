package io.tickgraph.server.config;

import io.tickgraph.api.InvalidInputException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The syntax of process names and machine labels, which appear in paths, logs and URLs. */
public final class ProcessNames {
    private static final Pattern FORMAT = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");

    private ProcessNames() {}

    /** Throws {@link InvalidInputException}, naming {@code description}, unless {@code name} is valid. */
    public static void checkName(String description, @Nullable String name) {
        if (name == null || !FORMAT.matcher(name).matches()) {
            throw new InvalidInputException("Invalid " + description + " \"" + name
                    + "\": use 1 to 100 letters, digits, '.', '_' and '-', starting with a letter or digit");
        }
    }
}
