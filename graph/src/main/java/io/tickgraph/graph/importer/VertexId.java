package io.tickgraph.graph.importer;

/**
 * One occurrence of a vertex id in the input.
 *
 * @param fingerprint not 0; differs between two spellings or two texts that have the same {@code number}
 * @param text empty for an integer id
 */
record VertexId(long number, long fingerprint, String text) {
    static VertexId ofInteger(long number) {
        return new VertexId(number, 1, "");
    }
}
