package io.tickgraph.benchmarks;

import static io.tickgraph.api.Hashing.GAMMA;
import static io.tickgraph.api.Hashing.mix64;

import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphShard;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Computes one digest of {@code signal-audit} from the model's definition, without an engine and without storing the history
 * words. Tick T writes word {@code T % historyWordCount}, so the ticks are executed again in rounds of that length, the last
 * round first, and only the first write that is found for each word counts.
 */
@Command(
        mixinStandardHelpOptions = true,
        description = "Prints the digest of signal-audit after a tick. Needs one bit of heap per word of state.")
public final class SignalAuditDigest implements Callable<Integer> {
    @Option(names = "--graph", required = true, description = "A generated graph.")
    private Path graphDirectory;

    @Option(names = "--tick", required = true)
    private int lastTick;

    @Option(names = "--history-words", required = true)
    private int historyWordCount;

    @Option(names = "--seed")
    private long seed = 42;

    @Option(names = "--period")
    private int period = 1;

    @Option(names = "--stride")
    private long stride = 1000;

    @Option(names = "--relay-permille")
    private int relayPermille = 25;

    private List<GraphShard> shards = List.of();

    // The signals of the current tick, by vertex id.
    private AtomicLongArray signalSums = new AtomicLongArray(0);
    private boolean[] hasSignal = {};

    /** The state after {@code tick}, by vertex id. */
    private record State(int tick, long[] values, boolean[] sends) {
        State copyState(int newTick) {
            return new State(newTick, values.clone(), sends.clone());
        }
    }

    /** Returns the change of the digest by a write of a history word. */
    private interface WriteObserver {
        long observeWrite(int word, int shard, int vertex, long value);
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SignalAuditDigest()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (historyWordCount < 1) {
            throw new IllegalArgumentException("historyWordCount=" + historyWordCount + " must be positive");
        }
        try (Graph graph = Graph.open(graphDirectory)) {
            shards = graph.getShards();
            int vertexCount = Math.toIntExact(graph.getManifest().vertexCount());
            signalSums = new AtomicLongArray(vertexCount);
            hasSignal = new boolean[vertexCount];
            System.out.println(HexFormat.of().toHexDigits(computeDigest(vertexCount)));
        }
        return 0;
    }

    private long computeDigest(int vertexCount) {
        var state = new State(0, new long[vertexCount], new boolean[vertexCount]);
        for (int id = 0; id < vertexCount; id++) {
            state.values()[id] = computeInitialValue(id);
            state.sends()[id] = id % stride == 0;
        }
        var roundStarts = new ArrayDeque<State>(List.of(state));
        while (state.tick() + historyWordCount < lastTick) {
            state = state.copyState(state.tick() + historyWordCount);
            executeTicks(state, state.tick() - historyWordCount, state.tick(), (_, _, _, _) -> 0);
            roundStarts.push(state);
        }
        var writtenWords = new BitSet[historyWordCount][shards.size()];
        Arrays.stream(writtenWords)
                .forEach(sets -> Arrays.setAll(
                        sets, shard -> new BitSet(shards.get(shard).getVertexCount())));
        long digest = 0;
        for (State start : roundStarts) {
            int endTick = Math.min(lastTick, start.tick() + historyWordCount);
            digest += executeTicks(start, start.tick(), endTick, (word, shard, vertex, value) -> {
                if (writtenWords[word][shard].get(vertex)) {
                    return 0;
                }
                writtenWords[word][shard].set(vertex);
                long id = shards.get(shard).getVertexId(vertex);
                return computeTerm(id, word + 1, value) - computeInitialTerm(id, word + 1);
            });
        }
        long[] lastValues = state.values();
        return digest
                + IntStream.range(0, vertexCount)
                        .parallel()
                        .mapToLong(id -> computeTerm(id, 0, lastValues[id]) + sumInitialHistoryTerms(id))
                        .sum();
    }

    /** Executes the ticks after {@code startTick} on the arrays of {@code state}, and returns the sum of the observer's results. */
    private long executeTicks(State state, int startTick, int endTick, WriteObserver observer) {
        long sum = 0;
        for (int tick = startTick + 1; tick <= endTick; tick++) {
            int currentTick = tick;
            shards.parallelStream().forEach(shard -> sendSignals(state, shard));
            sum += shards.parallelStream()
                    .mapToLong(shard -> updateVertices(state, shard, currentTick, observer))
                    .sum();
        }
        return sum;
    }

    private void sendSignals(State state, GraphShard shard) {
        for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
            int id = (int) shard.getVertexId(vertex);
            if (state.sends()[id]) {
                for (int index = 0; index < shard.getLocalDegree(vertex); index++) {
                    addSignal(
                            shard.getVertexId(shard.getLocalTarget(shard.getRowOffset(vertex), index)),
                            state.values()[id]);
                }
                for (int edge = shard.getOutgoingEdgeStart(vertex);
                        edge < shard.getOutgoingEdgeStart(vertex + 1);
                        edge++) {
                    addSignal(shard.getOutgoingTargetId(edge), state.values()[id]);
                }
            }
        }
    }

    private void addSignal(long targetId, long value) {
        signalSums.addAndGet((int) targetId, value);
        hasSignal[(int) targetId] = true;
    }

    private long updateVertices(State state, GraphShard shard, int tick, WriteObserver observer) {
        long sum = 0;
        for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
            int id = (int) shard.getVertexId(vertex);
            boolean sends = tick % period == 0 && id % stride == 0;
            if (hasSignal[id]) {
                hasSignal[id] = false;
                long value = mix64(mix64(state.values()[id] + tick) + signalSums.getAndSet(id, 0));
                state.values()[id] = value;
                sends |= Long.remainderUnsigned(value, 1000) < relayPermille;
                sum += observer.observeWrite(tick % historyWordCount, shard.getShardIndex(), vertex, value);
            }
            state.sends()[id] = sends;
        }
        return sum;
    }

    private long sumInitialHistoryTerms(long id) {
        long sum = 0;
        for (int field = 1; field <= historyWordCount; field++) {
            sum += computeInitialTerm(id, field);
        }
        return sum;
    }

    private long computeInitialValue(long id) {
        return mix64(mix64(id + GAMMA) + seed);
    }

    private long computeInitialTerm(long id, int field) {
        return computeTerm(id, field, mix64(computeInitialValue(id) + field));
    }

    private static long computeTerm(long id, int field, long value) {
        return mix64(mix64(id + (field + 1L) * GAMMA) ^ value);
    }
}
