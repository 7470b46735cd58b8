package io.tickgraph.protocol.run.placement;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The members and roles of every shard. */
public record Placement(List<ShardAssignment> shards) {
    public static Placement createEmpty(int shardCount) {
        return new Placement(IntStream.range(0, shardCount)
                .mapToObj(ShardAssignment::createEmpty)
                .toList());
    }

    /** Returns the shards whose executors are all on workers without another executor, not counting auditors. */
    public BitSet findUnaccompaniedShards() {
        Map<String, Long> executorCountsByWorker = shards.stream()
                .flatMap(Placement::streamExecutingWorkers)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        var result = new BitSet();
        shards.forEach(assignment -> result.set(
                assignment.shard(),
                streamExecutingWorkers(assignment)
                        .allMatch(name -> executorCountsByWorker.getOrDefault(name, 0L) == 1)));
        return result;
    }

    private static Stream<String> streamExecutingWorkers(ShardAssignment assignment) {
        return assignment.members().stream()
                .filter(member -> member.role().hasExecutor() && member.role() != ReplicaRole.AUDITOR)
                .map(ShardMember::workerName);
    }

    /** Returns the names of the workers that have a primary. */
    public Set<String> findPrimaryNames() {
        return shards.stream()
                .flatMap(assignment -> assignment.findPrimary().stream())
                .map(ShardMember::workerName)
                .collect(Collectors.toSet());
    }

    /** Returns the name of the shard's primary, or an empty string. */
    public String getPrimaryName(int shard) {
        return shards.get(shard).findPrimary().map(ShardMember::workerName).orElse("");
    }
}
