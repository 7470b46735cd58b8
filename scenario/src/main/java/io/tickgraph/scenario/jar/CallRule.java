package io.tickgraph.scenario.jar;

import io.tickgraph.api.ScenarioHistory;
import java.lang.classfile.CodeBuilder;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Code to emit for the calls whose signature begins with a match of {@code pattern}. A signature has the form {@code
 * static java/lang/Math.exp(D)D}. Its first word is {@code static}, {@code virtual} or {@code special}, and a pattern may
 * omit it. A class of the jar appears as its nearest superclass outside the jar.
 */
record CallRule(Pattern pattern, Emitter emitter) {
    /** Emits code without branches, so that the method's stack map frames remain valid. */
    @FunctionalInterface
    interface Emitter {
        /** The local variables from {@code freeSlot} on are unused. */
        void emitCode(CodeBuilder code, Call call, int freeSlot);
    }

    static CallRule create(Emitter emitter, String... patterns) {
        return new CallRule(Pattern.compile("(\\w+ )?(" + String.join("|", patterns) + ")"), emitter);
    }

    static List<CallRule> selectRules(List<CallRule> rules, List<CallRule> versionFourRules, int scenarioVersion) {
        return scenarioVersion > ScenarioHistory.THIRD_VERSION
                ? Stream.concat(rules.stream(), versionFourRules.stream()).toList()
                : rules;
    }

    boolean matchesSignature(String signature) {
        return pattern.matcher(signature).lookingAt();
    }
}
