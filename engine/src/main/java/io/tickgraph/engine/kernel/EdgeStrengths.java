package io.tickgraph.engine.kernel;

import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.event.AttemptBounds;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.EdgeSpans;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The layers and weights of one shard's edges.
 *
 * <ul>
 *   <li>An edge's <b>code</b> has the highest bits of its packed layer, followed by those of its packed weight.
 *   <li>A cut edge's <b>reference</b> is the complement of its index. That of a local edge has both packed values and its target if they
 *       fit 31 bits and the model reads no times, so that a due attempt reads nothing from the graph. Otherwise it has the edge's index in its row and its target, or, if
 *       they exceed 30 bits, {@link #INDEX_FLAG} and that index.
 * </ul>
 *
 * @param layers null if all edges have the value 0
 * @param weights null if all edges have the weight 1
 */
record EdgeStrengths(
        GraphShard graph,
        @Nullable Column layers,
        @Nullable Column weights,
        boolean hasRealWeights,
        int targetBits,
        boolean hasPackedReferences,
        int layerCodeBits,
        int weightCodeBits) {
    private static final int INDEX_FLAG = 1 << 30;

    private static final int SHORT_CODE_BITS = 8;
    private static final int LONG_CODE_BITS = 12;
    private static final int MIN_WEIGHT_CODE_BITS = 3;

    /** A table by code is built in each tick, so it must be smaller than the shard by this many bits. */
    private static final int TABLE_RATIO_BITS = 5;

    static EdgeStrengths findColumns(GraphShard graph, AttemptBounds bounds) {
        EdgeAttribute weight = bounds.weight();
        Column layers = bounds.layer() == null
                ? null
                : graph.getEdgeAttribute(bounds.layer().index());
        Column weights = weight == null ? null : graph.getEdgeAttribute(weight.index());
        int targetBits = Integer.SIZE - Integer.numberOfLeadingZeros(graph.getVertexCount());
        int layerBits = getBitWidth(layers);
        int weightBits = getBitWidth(weights);
        boolean hasRealWeights = weight != null && weight.type() == ValueType.REAL;
        int maxCodeBits = Math.clamp(targetBits - TABLE_RATIO_BITS, SHORT_CODE_BITS, LONG_CODE_BITS);
        if (layerBits + weightBits > maxCodeBits) {
            // With a weight of 0 or of any magnitude, the highest bits tell little more than a power of two.
            boolean isCoarse = hasRealWeights
                    && weights != null
                    && weights.getShiftedWidth() - (SHORT_CODE_BITS - layerBits) >= Double.PRECISION - 1;
            int codeBits = isCoarse ? maxCodeBits : SHORT_CODE_BITS;
            weightBits = Math.min(weightBits, Math.max(MIN_WEIGHT_CODE_BITS, codeBits - layerBits));
            layerBits = Math.min(layerBits, codeBits - weightBits);
        }
        return new EdgeStrengths(
                graph,
                layers,
                weights,
                hasRealWeights,
                targetBits,
                bounds.timeAttributes().isEmpty()
                        && targetBits + getBitWidth(layers) + getBitWidth(weights) < Integer.SIZE,
                layerBits,
                weightBits);
    }

    int getCodeBits() {
        return layerCodeBits + weightCodeBits;
    }

    /** Returns whether a local reference is the code followed by the target. */
    boolean hasExactCodes() {
        return getCodeBits() == getLayerBits() + getWeightBits() && hasPackedReferences();
    }

    /** Stores the codes of {@code spans} as 16-bit lanes. */
    void readCodes(EdgeSpans spans, long[] codes) {
        for (Column column : new Column[] {layers, weights}) {
            if (column != null) {
                spans.touchAttribute(column);
            }
        }
        if (layers != null && weights != null && hasExactCodes() && layerCodeBits < Byte.SIZE) {
            Column.joinValues(layers, weights, spans.getEdges(), spans.getSpanCount(), codes);
            return;
        }
        Arrays.fill(codes, 0, 2 * spans.getSpanCount(), 0);
        appendCodes(layers, layerCodeBits, spans, codes);
        appendCodes(weights, weightCodeBits, spans, codes);
    }

    int getLayerBits() {
        return getBitWidth(layers);
    }

    int getWeightBits() {
        return getBitWidth(weights);
    }

    long unpackLayer(long packed) {
        return layers == null ? 0 : layers.unpackValue(packed);
    }

    /** Returns NaN for a weight that is negative or not finite. */
    double unpackWeight(long packed) {
        if (weights == null) {
            return 1;
        }
        long value = weights.unpackValue(packed);
        double weight = hasRealWeights ? Double.longBitsToDouble(value) : (double) value;
        return weight >= 0 && weight <= Double.MAX_VALUE ? weight : Double.NaN;
    }

    /** Stores the packed values of {@code edges[0..count)}, which should be in the cache. */
    void gatherPacked(int[] edges, int count, long[] packedLayers, long[] packedWeights) {
        gatherColumn(layers, edges, count, packedLayers);
        gatherColumn(weights, edges, count, packedWeights);
    }

    /** Returns the reference of the local edge at {@code rowIndex} among those of its source. */
    int encodeReference(int rowIndex, int target, long packedLayer, long packedWeight) {
        if (hasPackedReferences) {
            return (int) (((packedLayer << getWeightBits()) | packedWeight) << targetBits) | target;
        }
        return rowIndex < INDEX_FLAG >>> targetBits ? (rowIndex << targetBits) | target : INDEX_FLAG | rowIndex;
    }

    /** Returns the target of the reference in the first word of a calendar record, or 0 for a cut edge. */
    int findTarget(long firstWord) {
        int reference = (int) firstWord & ~((int) firstWord >> (Integer.SIZE - 1));
        if (!hasPackedReferences && reference >= INDEX_FLAG) {
            return graph.getLocalTarget(
                    graph.getRowOffset(RecordCalendar.decodeVertex(firstWord)), reference - INDEX_FLAG);
        }
        return reference & ((1 << targetBits) - 1);
    }

    /**
     * Like {@link #readValues}, for the {@code references} of local edges, which it replaces with the edges' indexes unless they are packed. Their sources are {@code
     * senders} from {@code first}.
     */
    void readLocalValues(
            int[] senders,
            int first,
            int[] references,
            int count,
            long[] packedWeights,
            long[] layerValues,
            double[] weightValues) {
        if (hasPackedReferences) {
            int weightMask = (1 << getWeightBits()) - 1;
            int layerShift = targetBits + getWeightBits();
            for (int index = 0; index < count; index++) {
                layerValues[index] = unpackLayer(references[index] >>> layerShift);
                weightValues[index] = unpackWeight((references[index] >>> targetBits) & weightMask);
            }
            return;
        }
        for (int index = 0; index < count; index++) {
            int reference = references[index];
            references[index] = reference >= INDEX_FLAG ? reference - INDEX_FLAG : reference >>> targetBits;
        }
        graph.addLocalEdgeStarts(senders, first, count, references);
        readValues(references, count, packedWeights, layerValues, weightValues);
    }

    /** Stores the values of {@code edges[0..count)}. {@code packedWeights} is scratch space. */
    void readValues(int[] edges, int count, long[] packedWeights, long[] layerValues, double[] weightValues) {
        for (Column column : new Column[] {layers, weights}) {
            if (column != null) {
                column.touchValues(edges, count);
            }
        }
        gatherPacked(edges, count, layerValues, packedWeights);
        for (int index = 0; index < count; index++) {
            layerValues[index] = unpackLayer(layerValues[index]);
            weightValues[index] = unpackWeight(packedWeights[index]);
        }
    }

    private static int getBitWidth(@Nullable Column column) {
        return column == null ? 0 : column.getBitWidth();
    }

    private static void appendCodes(@Nullable Column column, int bitCount, EdgeSpans spans, long[] codes) {
        if (column != null) {
            column.appendHighBits(spans.getEdges(), spans.getSpanCount(), bitCount, codes);
        }
    }

    private static void gatherColumn(@Nullable Column column, int[] edges, int count, long[] output) {
        if (column == null) {
            Arrays.fill(output, 0, count, 0);
        } else {
            column.gatherPacked(edges, count, output);
        }
    }
}
