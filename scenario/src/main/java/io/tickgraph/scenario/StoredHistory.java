package io.tickgraph.scenario;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The stored form of a {@link ScenarioHistory}. In JSON, an ancestor has only the keys of {@code [model]} that differ
 * from the next scenario of the lineage, with null for a key that it lacks. It has a {@code seed} only if that differs
 * too, and likewise a {@code format_version} if the next scenario has version 4 or later.
 */
record StoredHistory(int version, List<Ancestor> ancestors) {
    static final StoredHistory NEW_RUN = new StoredHistory(ScenarioHistory.CURRENT_VERSION, List.of());

    private static final String VERSION_KEY = "format_version";
    private static final String ANCESTORS_KEY = "ancestors";
    private static final String SEED_KEY = "seed";

    record Ancestor(int lastTick, Node.Table model, long seed, int version) {}

    static StoredHistory readHistory(Node.Table root) {
        var stored = new TrackedParameter(root);
        long version = stored.get(VERSION_KEY).asLongIn(ScenarioHistory.FIRST_VERSION, Long.MAX_VALUE, NEW_RUN.version);
        if (version > NEW_RUN.version) {
            throw stored.get(VERSION_KEY)
                    .createError(
                            "found " + version + ", but this version of tickgraph reads only 1.." + NEW_RUN.version);
        }
        var ancestors = new ArrayList<Ancestor>();
        if (root.entries().get(ANCESTORS_KEY) instanceof Node.Array entries) {
            Node.Table model = getModel(root);
            long seed = readSeed(root, 0);
            int ancestorVersion = (int) version;
            for (Node entry : entries.elements().reversed()) {
                var keys = new TreeMap<>(model.entries());
                keys.putAll(getModel(entry).entries());
                keys.values().removeIf(node -> node instanceof Node.Scalar scalar && scalar.value() == null);
                model = new Node.Table(keys, entry.location());
                seed = readSeed(entry, seed);
                var ancestor = new TrackedParameter(entry);
                ancestorVersion = ancestor.get(VERSION_KEY)
                        .asIntIn(ScenarioHistory.FIRST_VERSION, NEW_RUN.version, ancestorVersion);
                ancestors.addFirst(new Ancestor(
                        ancestor.get("last_tick").asIntIn(0, Scenario.MAX_TICK_COUNT), model, seed, ancestorVersion));
            }
        }
        return new StoredHistory((int) version, ancestors);
    }

    static Node.Table removeHistory(Node.Table root) {
        return root.withoutEntry(VERSION_KEY).withoutEntry(ANCESTORS_KEY);
    }

    Node.Table writeHistory(Node.Table root) {
        String location = root.location();
        var entries = new ArrayList<Node>();
        Node.Table successor = getModel(root);
        long successorSeed = readSeed(root, 0);
        int successorVersion = version;
        for (Ancestor ancestor : ancestors.reversed()) {
            Node.Table entry = Node.Table.createEmpty(location)
                    .withEntry("last_tick", new Node.Scalar((long) ancestor.lastTick, location))
                    .withEntry("model", computeDifference(ancestor.model, successor));
            if (successorVersion > ScenarioHistory.THIRD_VERSION && ancestor.version != successorVersion) {
                entry = entry.withEntry(VERSION_KEY, new Node.Scalar((long) ancestor.version, location));
            }
            entries.addFirst(
                    ancestor.seed == successorSeed
                            ? entry
                            : entry.withEntry(SEED_KEY, new Node.Scalar(ancestor.seed, location)));
            successor = ancestor.model;
            successorSeed = ancestor.seed;
            successorVersion = ancestor.version;
        }
        Node.Table versioned = root.withEntry(VERSION_KEY, new Node.Scalar((long) version, location));
        return entries.isEmpty() ? versioned : versioned.withEntry(ANCESTORS_KEY, new Node.Array(entries, location));
    }

    /** Returns the history of a fork at {@code tick} of the scenario {@code root}, which has this history. */
    StoredHistory createFork(int forkVersion, Node.Table root, int tick) {
        var extended = new ArrayList<>(ancestors);
        extended.add(new Ancestor(tick, getModel(root), readSeed(root, 0), version));
        return new StoredHistory(forkVersion, extended);
    }

    /** Consecutive ancestors share their parameters if they have the same nodes, as they do after {@link #readHistory}. */
    ScenarioHistory createView() {
        var views = new ArrayList<ScenarioHistory.Ancestor>();
        Ancestor previous = null;
        for (Ancestor ancestor : ancestors) {
            Parameter parameters = previous != null
                            && previous.version == ancestor.version
                            && previous.model.entries().equals(ancestor.model.entries())
                    ? views.getLast().parameters()
                    : TrackedParameter.createModelTable(
                            Node.Table.createEmpty("").withEntry("model", ancestor.model),
                            new ScenarioHistory(ancestor.version, List.of()));
            views.add(new ScenarioHistory.Ancestor(ancestor.lastTick, parameters, OptionalLong.of(ancestor.seed)));
            previous = ancestor;
        }
        return new ScenarioHistory(version, List.copyOf(views));
    }

    @SuppressWarnings("ReferenceEquality") // The scenarios of a lineage share their unchanged nodes.
    private static Node.Table computeDifference(Node.Table model, Node.Table successor) {
        var difference = new TreeMap<>(model.entries());
        successor.entries().forEach((key, value) -> {
            Node earlierValue = difference.putIfAbsent(key, new Node.Scalar(null, model.location()));
            if (earlierValue == value
                    || (earlierValue != null
                            && JsonNodes.formatJson(earlierValue).equals(JsonNodes.formatJson(value)))) {
                difference.remove(key);
            }
        });
        return new Node.Table(difference, model.location());
    }

    private static Node.Table getModel(Node parent) {
        if (parent instanceof Node.Table table && table.entries().get("model") instanceof Node.Table model) {
            return model;
        }
        throw parent.createError("expected a 'model' table");
    }

    private static long readSeed(Node table, long defaultSeed) {
        return new TrackedParameter(table).get(SEED_KEY).asLongIn(Long.MIN_VALUE, Long.MAX_VALUE, defaultSeed);
    }
}
