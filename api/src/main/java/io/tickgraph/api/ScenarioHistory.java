package io.tickgraph.api;

import java.util.List;
import java.util.OptionalLong;

/**
 * The origin of a scenario.
 *
 * @param version {@link #CURRENT_VERSION}, unless an earlier release stored the run
 * @param ancestors for a fork, the scenarios of its shared ticks, earliest first; otherwise empty
 */
public record ScenarioHistory(int version, List<Ancestor> ancestors) {
    /** The version of the runs that release 0.1.0 stored. */
    public static final int FIRST_VERSION = 1;

    /** The version of the runs that release 0.2.0 stored. */
    public static final int SECOND_VERSION = 2;

    /** The version of the runs that the builds between releases 0.2.0 and 0.3.0 stored, up to commit 6347b605. */
    public static final int THIRD_VERSION = 3;

    /** The version of the runs that release 0.3.0 stored. */
    public static final int FOURTH_VERSION = 4;

    public static final int CURRENT_VERSION = 5;
    public static final ScenarioHistory NEW_RUN = new ScenarioHistory(CURRENT_VERSION, List.of());

    /**
     * The {@code [model]} table under which the ticks after the previous ancestor's, up to {@code lastTick}, ran.
     *
     * @param parameters its {@link Parameter#getHistory} has the version of those ticks, in which 3 may stand for an earlier one
     * @param seed the seed of those ticks; empty for that of the scenario itself
     */
    public record Ancestor(int lastTick, Parameter parameters, OptionalLong seed) {
        public Ancestor(int lastTick, Parameter parameters) {
            this(lastTick, parameters, OptionalLong.empty());
        }
    }

    /** Returns the version of the scenario since which the lineage of the table {@code model} has had its jar, or none. */
    public static int findFirstJarVersion(Parameter model) {
        return model.getHistory().ancestors().reversed().stream()
                .map(Ancestor::parameters)
                .takeWhile(ancestor -> getJarHash(ancestor).equals(getJarHash(model)))
                .mapToInt(ancestor -> ancestor.getHistory().version())
                .reduce(model.getHistory().version(), Math::min);
    }

    private static String getJarHash(Parameter model) {
        return model.get("jar_sha256").asStringOr("");
    }

    /** Returns the last tick that a fork shares with its parent, or -1 for any other run. */
    public int getForkTick() {
        return ancestors.isEmpty() ? -1 : ancestors.getLast().lastTick();
    }
}
