package io.tickgraph.reference;

import io.tickgraph.api.Selection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates a {@link Selection} by classifying all vertices and sorting the ranks of each class. */
final class Selections {
    private Selections() {}

    static BitSet selectVertices(Selection selection, RunState state) {
        var selected = new BitSet();
        TickValues tickValues = state.globals().getTickValues();
        if ((tickValues.tick() == 0 && !selection.isStratified()) || !tickValues.isActive(selection.trigger())) {
            return selected;
        }
        var cursor = new ReferenceVertex(state, 0, new TickEffects(state.model()), false);
        long tickKey = selection.computeTickKey(tickValues.tick());
        var classes = new short[state.graph().getVertexCount()];
        var ranks = new long[classes.length];
        var classSizes = new long[selection.countClasses()];
        for (int vertex = 0; vertex < classes.length; vertex++) {
            cursor.selectVertex(vertex);
            try {
                classes[vertex] = (short) selection.classifyVertex(cursor);
            } catch (Throwable cause) {
                throw ModelFailureException.wrapFailure(tickValues.tick(), cursor.getId(), cause);
            }
            ranks[vertex] = selection.isStratified()
                    ? Selection.computeStratumRank(tickKey, cursor.getId())
                    : Selection.computeRank(tickKey, cursor.getId());
            if (classes[vertex] != Selection.NO_CLASS) {
                classSizes[classes[vertex]]++;
            }
        }
        long[] counts = selection.allocateCounts(tickValues.tick(), classSizes);
        long[][] ranksByClass = new long[counts.length][];
        Arrays.setAll(ranksByClass, classIndex -> new long[(int) classSizes[classIndex]]);
        int[] listedCounts = new int[counts.length];
        int[] candidates = IntStream.range(0, classes.length)
                .filter(vertex -> classes[vertex] != Selection.NO_CLASS && counts[classes[vertex]] > 0)
                .toArray();
        for (int vertex : candidates) {
            ranksByClass[classes[vertex]][listedCounts[classes[vertex]]++] = ranks[vertex];
        }
        Stream.of(ranksByClass).forEach(Arrays::parallelSort);
        Arrays.stream(candidates)
                .filter(vertex -> ranks[vertex] <= ranksByClass[classes[vertex]][(int) counts[classes[vertex]] - 1])
                .forEach(selected::set);
        return selected;
    }
}
