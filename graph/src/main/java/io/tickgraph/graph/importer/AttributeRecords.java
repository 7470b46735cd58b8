package io.tickgraph.graph.importer;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.spill.RecordStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The edges or the people of an import: records on disk, and the attributes in their words after the first. */
final class AttributeRecords {
    private final RecordStore store;
    private final List<Attribute> attributes = new ArrayList<>();

    /** The final code of each provisional category code, by the index of the word in a record. */
    private final Map<Integer, int[]> finalCodes = new HashMap<>();

    AttributeRecords(RecordStore store) {
        this.store = store;
    }

    void addNumericAttribute(Attribute attribute) {
        attributes.add(attribute);
    }

    /** Declares the next attribute; {@code dictionary} must be complete. */
    void addCategoricalAttribute(CategoryDictionary dictionary, SimilarLabels similarLabels) {
        List<String> labels = similarLabels.resolveLabels(dictionary.getAttributeName(), dictionary.listLabels());
        Attribute attribute = Attribute.ofCategories(dictionary.getAttributeName(), labels);
        attributes.add(attribute);
        finalCodes.put(
                attributes.size(),
                labels.stream().mapToInt(attribute::findCategory).toArray());
    }

    RecordStore getStore() {
        return store;
    }

    List<Attribute> getAttributes() {
        return attributes;
    }

    /** Replaces provisional category codes with final ones and applies {@code update}, in one pass over the records. */
    void updateRecords(RecordStore.SegmentConsumer update) throws IOException {
        store.updateSegments(words -> {
            finalCodes.forEach((wordIndex, codes) -> {
                for (int offset = wordIndex; offset < words.length; offset += store.getWidth()) {
                    words[offset] = codes[(int) words[offset]];
                }
            });
            update.processSegment(words);
        });
    }
}
