package io.tickgraph.cli.sweep;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.results.member.LocalExecution;
import java.util.stream.IntStream;

/** Estimates the memory of one execution of a sweep's member, without the graph. */
final class MemberMemory {
    /** An allowance for sorting output tables. The sort spills to disk above {@code MAX_TABLE_BYTES}. */
    private static final long TABLE_BYTES_PER_VERTEX = 1 << 10;

    private static final long MAX_TABLE_BYTES = 4L << 30;

    private MemberMemory() {}

    static long estimateStateBytes(LocalExecution.ProgramFactory programs, ModelDefinition model, GraphManifest graph) {
        ShardProgram program = programs.createProgram(model, graph);
        return IntStream.range(0, graph.shardCount())
                .mapToLong(program::estimateMemoryBytes)
                .sum();
    }

    static long estimateTableBytes(GraphManifest graph) {
        return Math.min(MAX_TABLE_BYTES, TABLE_BYTES_PER_VERTEX * graph.vertexCount());
    }
}
