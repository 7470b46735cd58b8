package io.tickgraph.engine.models;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the parts of small epidemic scenarios, as TOML. A table is returned without its braces. */
record RandomScenario(SplittableRandom random, String groupAttribute, boolean hasVariants, boolean hasDemography) {
    static final int PERSON_COUNT = 150;
    static final int LAST_TICK = 24;

    private static final String CAPACITY_SERIES = "\"tick,count\\n2,3\\n5,0\\n7,45\\n12,1\"";
    private static final String[] FILTERS = {
        "{sex='f'}", "{sex='m'}", "{age={max=39}}", "{age={min=20}}", "{age={min=10, max=79}, sex='f'}"
    };

    private static final String VACCINE_IMMUNITY =
            "{source='v', protection={a=0.9, b=0.4}, severe_protection=0.5, half_life=6}";
    private static final String INFECTION_IMMUNITY =
            "{source=['a', 'b'], protection={a=0.8, b=0.3}, severe_protection=0.4, half_life=9}, {source='b', protection={b=0.7}}";

    /** Returns the lines of {@code [model]} other than seeds and interventions. */
    String generateDisease() {
        boolean hasWaning = random.nextInt(hasVariants ? 4 : 2) > 0;
        return String.join(
                "\n",
                "name='epidemic'",
                "states=['S', 'E', 'I', 'A', 'R', 'V', 'D']",
                "transmissions="
                        + formatList(Stream.of(
                                "from='S', to='E', contact=['I', 'A'], probability=" + selectOption("0.08", "0.2"),
                                selectRarely(
                                        "from=['S', 'V'], to='A', contact='I', probability=0.05",
                                        "from='R', to='I', contact=['I', 'A'], probability=0.1, layers='school'"))),
                "transitions="
                        + formatList(Stream.of(
                                "from='E', to='A', dwell=" + generateDwell(),
                                "from='E', to='I', severe=true, dwell=" + generateDwell() + ", probability="
                                        + selectOption("0.7", "{by='age', breaks=[30], values=[0.4, 0.9]}"),
                                hasDemography ? "from='I', to='D', probability=0.2, dwell=" + generateDwell() : "",
                                "from='A', to='R', dwell=" + generateDwell(),
                                "from='I', to='R', dwell=" + generateDwell(),
                                hasWaning ? "from='R', to='S', dwell=" + generateDwell() : "",
                                selectOption("", "from='V', to='S', dwell=" + generateDwell()))),
                selectRarely("weight_attribute=false", "weight_scale=0.7"),
                selectRarely(
                        "layer_factors=[{layers='home', factor=2}]", "layer_factors=[{layers='school', factor=0}]"),
                selectRarely(
                        "susceptibility={by='sex', values={f=0.5}, default=1.5}",
                        "susceptibility={by='age', breaks=[18, 65], values=[0, 1, 2]}",
                        "susceptibility=" + generatePersonFactor()),
                selectRarely("infectivity=" + generatePersonFactor()),
                selectRarely("schedules="
                        + formatList(Stream.generate(this::generateSchedule).limit(2))),
                hasVariants ? "variants=[{name='a'}, {name='b', transmissibility=1.7, severity=1.3}]" : "",
                hasVariants ? "immunity=[" + joinKeys(VACCINE_IMMUNITY, hasWaning ? INFECTION_IMMUNITY : "") + "]" : "",
                hasDemography
                        ? "demography={"
                                + joinKeys(
                                        "dead='D', mortality={by='age', breaks=[1, 60], values=[0.5, 0.9, 0.9999]}",
                                        selectRarely("birth_state='V'"),
                                        selectOption(
                                                "",
                                                "births=false",
                                                "birth_delay={distribution='uniform', min=1, max=5}"))
                                + "}"
                        : "",
                "outputs.derived={infectious=['A', 'I'], onsets=['new_A', 'new_I']}",
                selectRarely(
                        "isolation={layers='school'}", "isolation={factor=0.3}", "isolation={layers='home', factor=2}"),
                selectRarely("ticks_per_day=2", "first_weekday='fri'"),
                selectOption("", "outputs.transitions=true"),
                selectRarely(
                        "outputs.counts=[{by='sex'}]",
                        "outputs.counts=[{by=['sex', 'age'], counters=['I', 'new_E']}]",
                        "outputs.counts=[{by=['region', {attribute='age', breaks=[18, 65]}], counters=['S', 'D', 'infectious', 'onsets']}]"));
    }

    /** Returns the line of {@code edge_times}, for the attributes of {@link io.tickgraph.engine.models.naive.ContactTimes}. */
    String generateEdgeTimes() {
        String hours = "start_hour='start_hour', end_hour='end_hour'";
        String range = selectOption("", "start='start'", "end='end'", "start='start', end='end'");
        return "edge_times={"
                + joinKeys(
                        range.isEmpty() ? hours : joinKeys(range, "unit='hour'", selectOption("", hours)),
                        selectRarely("weekdays='weekdays'"),
                        selectRarely("traceable_ticks=1", "traceable_ticks=3"))
                + "}";
    }

    /** Returns seeds without a {@code tick}. The ids of calls with distinct {@code callIndex} differ. */
    List<String> generateSeeds(int callIndex) {
        var seeds = new ArrayList<String>();
        for (int index = random.nextInt(3); index >= 0; index--) {
            int id = 6 * callIndex + 2 * index;
            String selector = !hasDemography && random.nextBoolean()
                    ? selectOption("count=4", "count=7")
                    : selectOption("fraction=0.08", "ids=" + List.of(id, id + 1));
            seeds.add(joinKeys(
                    "state=" + selectOption("'I'", "'I'", "'E'", "'R'"),
                    selector,
                    selectOption("", "where=" + selectOption(FILTERS)),
                    selector.startsWith("count") ? "" : selectRarely("from='S'", "from=['S', 'R']"),
                    hasVariants ? selectOption("", "variant='b'") : "",
                    selector.startsWith("count") ? "" : selectRarely("every=5", "every=2, end=20", "every=1, end=20")));
        }
        return seeds;
    }

    /** Returns an intervention without {@code start} and {@code end}. */
    String generateIntervention(boolean hasTesting) {
        String effect = switch (random.nextInt(6)) {
            case 0 ->
                joinKeys(
                        "type='closure'",
                        selectOption("", "layers='school'"),
                        selectOption("", "", "factor=0.4", "factor=3"));
            case 1 -> joinKeys("type='isolation'", generateDetection(hasTesting));
            case 2 ->
                joinKeys(
                        "type='tracing'",
                        generateDetection(hasTesting),
                        selectRarely("layers='school'"),
                        selectRarely("contact_probability=0.5"));
            case 3 ->
                joinKeys(
                        "type='testing', tests_per_day=" + selectOption("7", "40", "200", CAPACITY_SERIES),
                        selectOption("", "weights={I=20, A=3, E=3, S=0.5}"),
                        selectRarely("states='I'"),
                        selectRarely("sensitivity=0.6", "specificity=0.9"),
                        selectOption("", "delay=2"));
            case 4 ->
                joinKeys(
                        "type='vaccination', doses_per_day=" + selectOption("1", "9", "60", CAPACITY_SERIES),
                        generateDose(),
                        selectOption("", "priority=[{age={min=65}}, {sex='f'}, {age={min=30}}]"),
                        selectRarely("repeat=true"));
            default ->
                joinKeys(
                        "type='vaccination'",
                        generateDose(),
                        hasDemography ? "" : selectOption("", "count=30"),
                        selectOption("", "rollout=6"),
                        selectOption("", "probability=0.2"));
        };
        return joinKeys(
                effect,
                selectOption("", "where=" + selectOption(FILTERS)),
                selectRarely("compliance=0.6"),
                selectRarely("weekdays=['mon', 'tue', 'sat']"),
                effect.contains("rollout")
                        ? ""
                        : selectOption(
                                "",
                                "threshold={" + generateThreshold(!effect.matches(".*(doses|tests)_per_day.*")) + "}"));
    }

    /** Returns the content of a {@code seeds_file} as a TOML string. */
    String generateSeedTable() {
        var table = new StringBuilder("\"tick,region,age,state,variant,count");
        for (String kind : hasVariants ? List.of("E,", "I,", "I,b", "R,") : List.of("E,", "I,", "R,")) {
            for (int tick = 0; tick <= LAST_TICK; tick += random.nextInt(1, 12)) {
                table.append("\\n" + tick + "," + selectOption("1000", "1070") + "," + selectOption("<40", "40+") + ","
                        + kind + "," + selectOption("1", "2", "4", "30"));
            }
        }
        return table + "\"";
    }

    /** Returns the {@code keys} of an intervention with a series by stratum in place of its capacity, if it has one. */
    String stratifyCapacity(String keys) {
        boolean hasBands = random.nextBoolean();
        var table = new StringBuilder(hasBands ? "tick,region,age,count" : "tick,sex,count");
        for (String stratum : hasBands ? List.of("1000,<40", "1000,40+", "1140,40+") : List.of("f", "m")) {
            for (int tick = random.nextInt(3); tick <= LAST_TICK; tick += random.nextInt(1, 12)) {
                table.append("\\n" + tick + "," + stratum + "," + selectOption("0", "1", "3", "40"));
            }
        }
        String by = hasBands ? "['region', {attribute='age', breaks=[40]}]" : "'sex'";
        return keys.replaceFirst(
                "_per_day=([0-9]+|\"[^\"]*\")", Matcher.quoteReplacement("_per_day=\"" + table + "\", by=" + by));
    }

    private String generatePersonFactor() {
        return selectOption(
                "{distribution='gamma', shape=1, mean=1.5}",
                "[{attribute='age', max=120}, 0.03]",
                "[{by='sex', values={f=0, m=2}}, {distribution='gamma', shape=1, mean=2}]");
    }

    private String generateSchedule() {
        return joinKeys(
                selectOption(
                        "season={amplitude=0.9, peak=100}",
                        "weekdays={sat=0, mon=2}",
                        "hours={min=3, max=8}",
                        "weekdays={sun=0.5}, hours="
                                + IntStream.range(0, 24)
                                        .mapToObj(hour -> hour / 8.0)
                                        .toList(),
                        "series=\"tick,factor\\n3,2.5\\n6,0\\n9,1\"",
                        "by='region', series=\"tick,factor,region\\n2,0,1000\\n4,3,1070\\n9,2,1000\""),
                selectOption("", "layers='home'"),
                selectRarely("where=" + selectOption(FILTERS)),
                selectRarely("start=4, end=11"));
    }

    String generateNarrowClosure() {
        int age = random.nextInt(90);
        return joinKeys(
                "type='closure', where={"
                        + selectOption(
                                "age=" + age,
                                "age=" + List.of(age, age + 5),
                                "age={min=" + age + ", max=" + (age + 6.5) + "}")
                        + selectRarely(", sex='m'", ", region=1070") + "}",
                selectOption("", "factor=0.5", "factor=1.5, layers='home'"),
                selectRarely("compliance=0.5"));
    }

    private String generateDose() {
        return selectOption(
                "from='S', to='V'",
                "from=['S', 'R'], to='V'",
                hasVariants ? "vaccine='v'" : "efficacy=0.5",
                "efficacy=0.9, from='S'");
    }

    private String generateDetection(boolean hasTesting) {
        return joinKeys(
                hasTesting && random.nextInt(4) > 0
                        ? "source='testing'"
                        : "states=" + selectOption("'I'", "['E', 'A']"),
                "duration=" + random.nextInt(1, 6),
                selectOption("", "probability=0.5"),
                selectRarely("cases_per_day=2", "cases_per_day=" + CAPACITY_SERIES));
    }

    private String generateThreshold(boolean mayBeRegional) {
        return joinKeys(
                mayBeRegional ? selectOption("", "by='" + groupAttribute + "'") : "",
                selectRarely("window=3"),
                selectRarely("per=100"),
                "counters=" + selectOption("'I'", "['I', 'infectious']", "'new_E'", "'onsets'"),
                "on=" + random.nextInt(4, 10),
                selectOption("", "off=4"),
                selectOption("", "delay=2"),
                selectOption("", "duration=3"),
                selectRarely("max_activations=2"));
    }

    private String generateDwell() {
        return selectOption(
                "{distribution='fixed', ticks=" + random.nextInt(1, 5) + "}",
                "{distribution='uniform', min=1, max=6}",
                "{distribution='geometric', mean=3}",
                "{by='age', breaks=[40], values=[{distribution='fixed', ticks=2}, {distribution='geometric', mean=4}]}");
    }

    String selectOption(String... options) {
        return options[random.nextInt(options.length)];
    }

    /** Returns one of {@code options} with probability 1/3, and otherwise an empty string. */
    String selectRarely(String... options) {
        return selectOption("", "", selectOption(options));
    }

    static String joinKeys(String... keys) {
        return Stream.of(keys).filter(key -> !key.isEmpty()).collect(Collectors.joining(", "));
    }

    static String formatList(Stream<String> tables) {
        return tables.filter(table -> !table.isEmpty())
                .map(table -> "  {" + table + "},\n")
                .collect(Collectors.joining("", "[\n", "]"));
    }
}
