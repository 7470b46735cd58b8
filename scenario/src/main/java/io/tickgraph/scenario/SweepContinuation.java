package io.tickgraph.scenario;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.Parameter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Expands a sweep file that has {@code continue_from}: each of its runs is a fork of the last tick of an earlier sweep's run. */
final class SweepContinuation {
    private static final String MEMBER_COLUMN = "member";

    /** A seed stays exact as a double, which R and spreadsheets read it as. */
    private static final int SEED_BITS = 48;

    private final SweepFile file;
    private final Parameter root;
    private final Path directory;
    private final SweepLayout.Reader reader;
    private final SweepLayout layout;
    private final Map<String, Sweep.EarlierRun> runsByDirectory = new HashMap<>();

    SweepContinuation(SweepFile file, Parameter root, SweepLayout.Reader reader) {
        this.file = file;
        this.root = root;
        this.reader = reader;
        refuseKey("scenario", "each run continues with its own scenario; change it in [set]");
        refuseKey("fork", "all scenarios fork at the last tick of the earlier sweep");
        if (root.get("added_ticks").isPresent() == root.get("set").get("ticks").isPresent()) {
            throw root.get("continue_from").createError("expected either 'added_ticks', or 'ticks' in [set]");
        }
        directory = file.resolvePath(root.get("continue_from"));
        layout = reader.readLayout(directory);
        if (layout.awaitsThreshold()) {
            throw root.get("continue_from")
                    .createError("some runs of that sweep ended before the threshold of its [fork], which would no"
                            + " longer apply. Repeat it with more ticks instead");
        }
    }

    Path getDirectory() {
        return directory;
    }

    /** {@code replicateCount} is the value of {@code replicates}, which applies only to selected members. */
    int selectReplicateCount(int replicateCount) {
        return root.get("members").isPresent()
                ? replicateCount
                : layout.groups().getFirst().variants().getFirst().directories().size();
    }

    List<Sweep.Group> expandGroups() {
        return root.get("members").isPresent() ? expandMembers() : expandAllRuns();
    }

    /** Each selected run becomes a pooled sample. */
    private List<Sweep.Group> expandMembers() {
        List<String> directories = layout.listDirectories();
        List<Parameter> members = root.get("members").asList();
        if (members.isEmpty()) {
            throw root.get("members").createError("expected at least one row number of the earlier sweep's runs.csv");
        }
        List<Parameter> samples = file.readSamples(root.get("samples"));
        if (!samples.isEmpty() && samples.size() != members.size()) {
            throw root.get("samples")
                    .createError(
                            "expected a row for each of the " + members.size() + " members, found " + samples.size());
        }
        var emptySample = new TrackedParameter(Node.Table.createEmpty(""));
        var groups = new ArrayList<Sweep.Group>();
        for (int index = 0; index < members.size(); index++) {
            Parameter member = members.get(index);
            Sweep.EarlierRun run = readRun(directories.get(member.asIntIn(0, directories.size() - 1)));
            Parameter sample = samples.isEmpty() ? emptySample : samples.get(index);
            Map<String, Parameter> labels = file.labelSample(
                    index,
                    Map.of(MEMBER_COLUMN, member),
                    sample,
                    root.get("pool_samples").asBooleanOr(true));
            Scenario scenario = file.applySample(replaceSeed(extendScenario(run), run, index), sample);
            for (SweepFile.GridPoint point : file.expandSampleGrid(scenario, labels, root.get("grid"))) {
                List<Sweep.Variant> variants = file.parseVariants(root.get("scenarios"), point).stream()
                        .map(variant -> new Sweep.Variant(
                                variant.name(), variant.gridValues(), variant.scenario(), List.of(run)))
                        .toList();
                groups.add(new Sweep.Group(point.formatLabels(), point.scenario(), 0, variants));
            }
            file.checkVariantCount(root.get("members"));
        }
        return groups;
    }

    /** Each run keeps its labels and its replicate. */
    private List<Sweep.Group> expandAllRuns() {
        refuseKey("replicates", "without 'members', each run keeps its replicate");
        refuseKey("samples", "it needs 'members', which selects the run that each row applies to");
        if (layout.groups().getFirst().variants().size() > 1) {
            refuseKey("scenarios", "the earlier sweep has several already; select its runs with 'members'");
        }
        Stream.concat(Stream.of(root), root.get("scenarios").asList().stream())
                .flatMap(table -> Stream.of(table.get("set"), table.get("grid")))
                .forEach(this::checkLabelsKept);
        layout.gridKinds().forEach((key, kinds) -> kinds.forEach(kind -> file.recordKind(key, kind)));
        file.poolKeys(layout.pooledKeys());
        var groups = new ArrayList<Sweep.Group>();
        for (SweepLayout.Group group : layout.groups()) {
            groups.addAll(expandGroup(group));
            file.checkVariantCount(root.get("grid"));
        }
        return groups;
    }

    /** Returns a group for each point of the top-level grid. */
    private List<Sweep.Group> expandGroup(SweepLayout.Group earlier) {
        var variantsByLabels = new LinkedHashMap<Map<String, String>, List<Sweep.Variant>>();
        for (SweepLayout.Variant variant : earlier.variants()) {
            List<Sweep.EarlierRun> runs =
                    variant.directories().stream().map(this::readRun).toList();
            Scenario scenario = extendScenario(runs.getFirst());
            if (root.get("set").get("seed").isPresent()) {
                scenario = replaceSeed(scenario, runs.getFirst(), 0);
            }
            for (SweepFile.GridPoint point : file.expandSampleGrid(scenario, Map.of(), root.get("grid"))) {
                for (Sweep.Variant added : file.parseVariants(root.get("scenarios"), point)) {
                    variantsByLabels
                            .computeIfAbsent(
                                    joinLabels(earlier.gridValues(), point.formatLabels()), _ -> new ArrayList<>())
                            .add(new Sweep.Variant(
                                    root.get("scenarios").asList().isEmpty() ? variant.name() : added.name(),
                                    joinLabels(variant.gridValues(), added.gridValues()),
                                    added.scenario(),
                                    runs));
                }
            }
        }
        return variantsByLabels.entrySet().stream()
                .map(entry -> new Sweep.Group(
                        entry.getKey(), entry.getValue().getFirst().scenario(), 0, entry.getValue()))
                .toList();
    }

    /** Returns the scenario of {@code run}, without its history, after {@code set} and {@code added_ticks}. */
    private Scenario extendScenario(Sweep.EarlierRun run) {
        Scenario scenario = file.applySettings(run.scenario().asNewRun(), root.get("set"), Set.of());
        int lastTick = run.getLastTick();
        Parameter addedTicks = root.get("added_ticks");
        if (addedTicks.isPresent()) {
            return scenario.withOverrides(
                    List.of("ticks=" + (lastTick + addedTicks.asIntIn(1, Scenario.MAX_TICK_COUNT - lastTick))));
        }
        if (scenario.getFinalTick() <= lastTick) {
            throw root.get("set")
                    .get("ticks")
                    .createError("expected a tick after " + lastTick + ", the last one of the earlier sweep");
        }
        return scenario;
    }

    /** Copies of one run must differ from each other, and independent runs must stay so. */
    private static Scenario replaceSeed(Scenario scenario, Sweep.EarlierRun run, int memberIndex) {
        long hash = 0;
        for (long value : new long[] {run.scenario().getSeed(), scenario.getSeed(), run.getLastTick(), memberIndex}) {
            hash = Hashing.mix64(hash + Hashing.GAMMA + value);
        }
        return scenario.withOverrides(List.of("seed=" + (hash >>> (Long.SIZE - SEED_BITS))));
    }

    /** Refuses a key that overlaps one that the earlier sweep varied, whose column would be false. */
    private void checkLabelsKept(Parameter table) {
        for (String key : table.getKeys()) {
            String path = SweepFile.findTargetKey(key) + ".";
            for (String variedKey : layout.gridKinds().keySet()) {
                String variedPath = SweepFile.findTargetKey(variedKey) + ".";
                if (path.startsWith(variedPath) || variedPath.startsWith(path)) {
                    throw table.get(key)
                            .createError("this changes '" + variedKey + "', which labels the runs of the earlier sweep."
                                    + " Select them with 'members', which drops their labels");
                }
            }
        }
    }

    private Sweep.EarlierRun readRun(String name) {
        Sweep.EarlierRun run = runsByDirectory.computeIfAbsent(name, _ -> reader.readRun(directory.resolve(name)));
        if (!root.get("execute_jar").asBooleanOr(false)
                && Stream.concat(Stream.of(run.scenario()), run.lineage().values().stream())
                        .anyMatch(scenario -> scenario.getModelJarSha256().isPresent())) {
            throw root.get("continue_from")
                    .createError("this would execute the model jar in " + directory.resolve(name)
                            + " with your permissions. If you trust it, set execute_jar = true");
        }
        return run;
    }

    private void refuseKey(String key, String reason) {
        if (root.get(key).isPresent()) {
            throw root.get(key).createError("not valid with 'continue_from': " + reason);
        }
    }

    private static Map<String, String> joinLabels(Map<String, String> first, Map<String, String> second) {
        var labels = new LinkedHashMap<>(first);
        labels.putAll(second);
        return labels;
    }
}
