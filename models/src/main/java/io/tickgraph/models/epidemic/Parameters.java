package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Conversions that several parts of the epidemic configuration share. */
final class Parameters {
    /** Keeps every product of multipliers finite. */
    static final double MAX_MULTIPLIER = 1e12;

    private static final double PROBABILITY_SUM_TOLERANCE = 1e-6;
    private static final int MAX_LISTED_NAME_COUNT = 20;

    private Parameters() {}

    /** Returns the elements of a non-empty list, or any other node as the only element. */
    static List<Parameter> getElements(Parameter parameter) {
        if (parameter.getKind() != Parameter.Kind.LIST) {
            return List.of(parameter);
        }
        List<Parameter> elements = parameter.asList();
        if (elements.isEmpty()) {
            throw parameter.createError("expected at least one element");
        }
        return elements;
    }

    /** Returns the index in {@code names} of a string parameter. */
    static int parseName(Parameter parameter, List<String> names) {
        return findName(parameter, parameter.asString(), names);
    }

    /** Like {@link #parseName} for lowercase {@code keywords}, ignoring the parameter's letter case. */
    static int parseKeyword(Parameter parameter, List<String> keywords) {
        int index = keywords.indexOf(parameter.asString().toLowerCase(Locale.ROOT));
        return index >= 0 ? index : parseName(parameter, keywords);
    }

    /** Returns the index of {@code name}, or reports an error at {@code parameter}. */
    static int findName(Parameter parameter, String name, List<String> names) {
        int index = names.indexOf(name);
        if (index < 0) {
            throw parameter.createError("expected one of " + formatNames(names) + ", found '" + name + "'");
        }
        return index;
    }

    /** Returns the indexes in {@code names} of one string or a list of strings. */
    static BitSet parseNames(Parameter parameter, List<String> names) {
        var indexes = new BitSet();
        getElements(parameter).forEach(element -> indexes.set(parseName(element, names)));
        return indexes;
    }

    /** Like {@link #parseNames}; an absent parameter selects every name. */
    static BitSet parseNamesOrAll(Parameter parameter, List<String> names) {
        if (parameter.isPresent()) {
            return parseNames(parameter, names);
        }
        var indexes = new BitSet();
        indexes.set(0, names.size());
        return indexes;
    }

    /** Returns a number for each of {@code names}, from one number for all or from a table by name. */
    static double[] parseByName(
            Parameter parameter, List<String> names, ToDoubleFunction<Parameter> numberParser, double unlistedValue) {
        double[] values = new double[names.size()];
        boolean isTable = parameter.getKind() == Parameter.Kind.TABLE;
        Arrays.fill(values, isTable ? unlistedValue : numberParser.applyAsDouble(parameter));
        for (String name : isTable ? parameter.getKeys() : List.<String>of()) {
            values[findName(parameter.get(name), name, names)] = numberParser.applyAsDouble(parameter.get(name));
        }
        return values;
    }

    static String formatNames(List<String> names) {
        return names.size() <= MAX_LISTED_NAME_COUNT
                ? names.toString()
                : names.subList(0, MAX_LISTED_NAME_COUNT) + " and " + (names.size() - MAX_LISTED_NAME_COUNT) + " more";
    }

    /** Returns a non-negative number that defaults to 1. */
    static double parseMultiplier(Parameter parameter) {
        return parameter.asDoubleIn(0, MAX_MULTIPLIER, 1);
    }

    static double parseRequiredMultiplier(Parameter table, String key) {
        return parseMultiplier(table.get(requireExclusiveKey(table, key)));
    }

    /** Returns text that is equal for equal values, whatever the order of a list. It names the random order of seeds. */
    static String describeNode(Parameter node) {
        return switch (node.getKind()) {
            case ABSENT, TABLE -> describeKeys(node, node.getKeys().toArray(String[]::new));
            case LIST ->
                node.asList().stream().map(Parameters::describeNode).sorted().collect(Collectors.joining("\n"));
            case BOOLEAN -> Boolean.toString(node.asBoolean());
            case INTEGER -> Long.toString(node.asLong());
            case REAL -> Double.toHexString(node.asDouble());
            case STRING -> node.asString();
        };
    }

    /** Returns whether the lists have equal values in the same order. */
    static boolean areEqual(List<Parameter> first, List<Parameter> second) {
        return first.size() == second.size()
                && IntStream.range(0, first.size()).allMatch(index -> areEqual(first.get(index), second.get(index)));
    }

    static boolean areEqual(Parameter first, Parameter second) {
        return switch (first.getKind()) {
            case TABLE ->
                second.getKind() == Parameter.Kind.TABLE
                        && first.getKeys().equals(second.getKeys())
                        && first.getKeys().stream().allMatch(key -> areEqual(first.get(key), second.get(key)));
            case LIST -> second.getKind() == Parameter.Kind.LIST && areEqual(first.asList(), second.asList());
            case INTEGER, REAL ->
                (second.getKind() == Parameter.Kind.INTEGER || second.getKind() == Parameter.Kind.REAL)
                        && first.asDouble() == second.asDouble();
            case ABSENT, BOOLEAN, STRING ->
                first.getKind() == second.getKind() && describeNode(first).equals(describeNode(second));
        };
    }

    static String describeKeys(Parameter table, String... keys) {
        return Stream.of(keys)
                .map(key -> key + "=" + describeNode(table.get(key)))
                .toList()
                .toString();
    }

    /** Returns the one of the mutually exclusive {@code keys} that {@code table} sets, if any. */
    static Optional<String> findExclusiveKey(Parameter table, String... keys) {
        List<String> presentKeys =
                Stream.of(keys).filter(key -> table.get(key).isPresent()).toList();
        if (presentKeys.size() > 1) {
            throw table.createError("the keys " + presentKeys + " are mutually exclusive");
        }
        return presentKeys.stream().findFirst();
    }

    static String requireExclusiveKey(Parameter table, String... keys) {
        return findExclusiveKey(table, keys)
                .orElseThrow(() ->
                        table.createError("expected one of the keys " + List.of(keys) + ", found " + table.getKeys()));
    }

    /** Requires {@code sum} to be 1, or at most 1 if another outcome takes the remainder. */
    static void checkProbabilitySum(Parameter parameter, String subject, double sum, boolean hasRemainder) {
        if (sum > 1 + PROBABILITY_SUM_TOLERANCE || (!hasRemainder && sum < 1 - PROBABILITY_SUM_TOLERANCE)) {
            throw parameter.createError("the probabilities of " + subject + " sum to " + sum + ", expected "
                    + (hasRemainder ? "at most 1" : "1"));
        }
    }
}
