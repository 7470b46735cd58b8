package io.tickgraph.engine.reference;

import io.tickgraph.api.Selection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Evaluates a {@link Selection} by classifying all vertices and sorting the ranks of each class. */
final class Selections {
    private Selections() {}

    static BitSet selectVertices(Selection selection, RunState state) {
        var selected = new BitSet();
        TickValues tickValues = state.globals().getTickValues();
        if (tickValues.tick() == 0 || !tickValues.isActive(selection.trigger())) {
            return selected;
        }
        var cursor = new ReferenceVertex(state, 0, new TickEffects(state.model()), false);
        long tickKey = selection.computeTickKey(tickValues.tick());
        var classes = new byte[state.graph().getVertexCount()];
        var ranks = new long[classes.length];
        var classSizes = new long[selection.quota().classCount()];
        for (int vertex = 0; vertex < classes.length; vertex++) {
            cursor.selectVertex(vertex);
            try {
                classes[vertex] = (byte) selection.classifyVertex(cursor);
            } catch (Throwable cause) {
                throw ModelFailureException.wrapFailure(tickValues.tick(), cursor.getId(), cause);
            }
            ranks[vertex] = Selection.computeRank(tickKey, cursor.getId());
            if (classes[vertex] != Selection.NO_CLASS) {
                classSizes[classes[vertex]]++;
            }
        }
        long[] counts = selection.allocateCounts(tickValues.tick(), classSizes);
        IntStream.range(0, counts.length)
                .filter(classIndex -> counts[classIndex] > 0)
                .forEach(classIndex -> {
                    int[] members = IntStream.range(0, classes.length)
                            .filter(vertex -> classes[vertex] == classIndex)
                            .toArray();
                    long[] sortedRanks = Arrays.stream(members)
                            .mapToLong(vertex -> ranks[vertex])
                            .toArray();
                    Arrays.parallelSort(sortedRanks);
                    Arrays.stream(members)
                            .filter(vertex -> ranks[vertex] <= sortedRanks[(int) counts[classIndex] - 1])
                            .forEach(selected::set);
                });
        return selected;
    }
}
