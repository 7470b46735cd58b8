package io.tickgraph.models.epidemic;

import io.tickgraph.api.Selection;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import io.tickgraph.api.bulk.BulkClassifier;

/** The classifier of a stratified selection, in which each stratum has the {@code classCount} classes of {@code eligibility}. */
record StratifiedEligibility(BulkClassifier eligibility, int classCount, StratumIndex strata)
        implements BulkClassifier {
    @Override
    public int applyAsInt(VertexState person) {
        return (int) combineIndexes(strata.findStratum(person), eligibility.applyAsInt(person));
    }

    @Override
    public long[] classifyRows(VertexBlock block) {
        long[] classes = eligibility.classifyRows(block);
        long[] rowStrata = strata.findStrata(block);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            classes[row] = combineIndexes(rowStrata[row], classes[row]);
        }
        return classes;
    }

    private long combineIndexes(long stratum, long classIndex) {
        return (stratum | classIndex) < 0 ? Selection.NO_CLASS : stratum * classCount + classIndex;
    }
}
