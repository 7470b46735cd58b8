package io.tickgraph.graph.generate;

import static io.tickgraph.graph.InputChecks.checkInput;
import static io.tickgraph.graph.InputChecks.checkRange;

import io.tickgraph.graph.GraphJson;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphOrigin;
import io.tickgraph.graph.GraphShard;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The parameters that determine every byte of a generated graph. Error messages use the command-line option names.
 *
 * @param version the version of the generation algorithm; must be {@link #VERSION}
 * @param adjacentOnly whether cut edges join only regions that are adjacent on the grid
 * @param hubDegree the number of additional edges between vertex 0 and distinct other vertices
 * @param weighted whether edges have a random {@code weight}
 * @param largeShardFactor the factor applied to the relative population of shard 0
 */
public record GeneratorSpec(
        int version,
        Profile profile,
        long vertexCount,
        double meanDegree,
        double cutFraction,
        int shardCount,
        long seed,
        boolean adjacentOnly,
        int hubDegree,
        boolean weighted,
        double largeShardFactor) {
    public static final int VERSION = 1;
    public static final double DEFAULT_MEAN_DEGREE = 30;
    public static final double DEFAULT_CUT_FRACTION = 0.08;

    private static final long MAX_VERTEX_COUNT = (long) GraphManifest.MAX_SHARD_COUNT * GraphShard.MAX_VERTEX_COUNT;

    /** Keeps {@code hubDegree * vertexCount} below 2^63. */
    private static final int MAX_HUB_DEGREE = 100_000_000;

    public GeneratorSpec {
        checkRange("The generator version", version, VERSION, VERSION);
        checkRange("--people", vertexCount, 1, MAX_VERTEX_COUNT);
        checkRange("--shards", shardCount, 1, GraphManifest.MAX_SHARD_COUNT);
        checkRange("--hub-degree", hubDegree, 0, Math.min(MAX_HUB_DEGREE, vertexCount - 1));
        checkInterval("--mean-degree", meanDegree, 0, 100_000);
        checkInterval("--cut-fraction", cutFraction, 0, 1);
        checkInterval("--large-shard-factor", largeShardFactor, 1, 1000);
    }

    /** Returns a specification with the default mean degree and cut fraction and no optional feature. */
    public static GeneratorSpec of(Profile profile, long vertexCount, int shardCount, long seed) {
        return new GeneratorSpec(
                VERSION,
                profile,
                vertexCount,
                DEFAULT_MEAN_DEGREE,
                DEFAULT_CUT_FRACTION,
                shardCount,
                seed,
                false,
                0,
                false,
                1);
    }

    public static GeneratorSpec parseJson(String json) {
        return GraphJson.parseJson(json, GeneratorSpec.class, "generator specification");
    }

    public String toJson() {
        return GraphJson.formatCompact(this);
    }

    /** Lists numeric options even at their defaults, which a later release may change. */
    GraphOrigin describeOrigin() {
        var options = new ArrayList<>(List.of(
                "--people=" + vertexCount,
                "--mean-degree=" + meanDegree,
                "--cut-fraction=" + cutFraction,
                "--profile=" + profile.name().toLowerCase(Locale.ROOT),
                "--shards=" + shardCount,
                "--seed=" + seed,
                "--hub-degree=" + hubDegree,
                "--large-shard-factor=" + largeShardFactor));
        if (adjacentOnly) {
            options.add("--adjacent-only");
        }
        if (weighted) {
            options.add("--weighted");
        }
        return new GraphOrigin("generate", options, List.of());
    }

    private static void checkInterval(String name, double value, int minimum, int maximum) {
        checkInput(value >= minimum && value <= maximum, "%s is %s, expected %d..%d", name, value, minimum, maximum);
    }
}
