package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.spill.RecordStore;
import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.NumberParser;
import io.tickgraph.graph.table.Row;

/** Collects the edges that a format reader produces. An edge's values are its weight, its layer and its further attributes, if present. */
final class EdgeCollector {
    private final ImportContext context;
    private final boolean directed;
    private final boolean hasWeights;
    private final boolean hasLayers;
    private final boolean storesLayerFirst;
    private final EdgeAttributeReader attributes;
    private final RecordStore store;
    private final NumberParser weightParser;
    private final CategoryDictionary layers =
            new CategoryDictionary(GraphSchema.LAYER, "Set --layer-column to another column or to none.");

    /** Omits the weights or layers if the options disable them. */
    EdgeCollector(ImportContext context, boolean directed, boolean hasWeights, boolean hasLayers) {
        this(context, directed, hasWeights, hasLayers, EdgeAttributeReader.EMPTY);
    }

    /** Each {@link #addEdge} must be followed by {@link EdgeAttributeReader#addValues}. */
    EdgeCollector(
            ImportContext context,
            boolean directed,
            boolean hasWeights,
            boolean hasLayers,
            EdgeAttributeReader attributes) {
        this.attributes = attributes;
        this.context = context;
        this.directed = directed;
        weightParser = new NumberParser(context.options().usesDecimalComma);
        this.hasWeights = hasWeights && !ImportOptions.NO_COLUMN.equals(context.options().weightColumn);
        this.hasLayers = hasLayers && !ImportOptions.NO_COLUMN.equals(context.options().layerColumn);
        checkInput(
                this.hasWeights || context.options().weightScale == 1,
                "--weight-scale multiplies the weights, but the edges have none. Set --weight-column, or omit --weight-scale.");
        storesLayerFirst = context.options().storesLayerFirst;
        store = new RecordStore(
                context.spillDirectory(),
                1 + (this.hasWeights ? 1 : 0) + (this.hasLayers ? 1 : 0) + attributes.getAttributeCount());
    }

    boolean isDirected() {
        return directed;
    }

    long countEdges() {
        return store.countRecords();
    }

    /** Returns a buffer for one thread, which must be flushed. */
    RecordSink createSink() {
        return new RecordSink(context, store);
    }

    /** Parses the weight in {@code column}; returns 1 if {@code column} is -1 or weights are omitted. */
    double parseWeight(Row row, int column, ColumnType type) {
        if (!hasWeights || column < 0) {
            return 1;
        }
        String field = row.getField(column);
        double weight = weightParser.parseNumber(row, column, type);
        if (!Double.isFinite(weight) || weight < 0) {
            throw row.createFieldError(
                    column,
                    "the weight",
                    "is not a finite number of at least 0. "
                            + (field.contains(",")
                                    ? "For a decimal comma, set --decimal-comma. Remove commas that separate thousands."
                                    : "To import without weights, set --weight-column none."));
        }
        return weight;
    }

    /** Adds the edge of {@code row}. {@code weight} and {@code layer} are ignored if the graph has none. */
    void addEdge(RecordSink sink, Row row, VertexId sourceId, VertexId targetId, double weight, String layer) {
        sink.startEdge(sourceId, targetId);
        if (hasLayers && storesLayerFirst) {
            sink.addValue(layers.encodeField(row, layer));
        }
        if (hasWeights) {
            double scaledWeight = Math.abs(weight * context.options().weightScale); // Replaces -0.0 with 0.0.
            if (!Double.isFinite(scaledWeight)) {
                throw row.createError("the weight " + weight + " multiplied by --weight-scale is not finite.");
            }
            sink.addValue(Double.doubleToLongBits(scaledWeight));
        }
        if (hasLayers && !storesLayerFirst) {
            sink.addValue(layers.encodeField(row, layer));
        }
    }

    AttributeRecords finishRecords() {
        weightParser.checkSeparators("the weight");
        var records = new AttributeRecords(store);
        if (hasLayers && storesLayerFirst) {
            records.addCategoricalAttribute(layers, context.options().similarLabels);
        }
        if (hasWeights) {
            records.addNumericAttribute(Attribute.ofFloat(GraphSchema.WEIGHT));
        }
        if (hasLayers && !storesLayerFirst) {
            records.addCategoricalAttribute(layers, context.options().similarLabels);
        }
        attributes.declareAttributes(records);
        return records;
    }
}
