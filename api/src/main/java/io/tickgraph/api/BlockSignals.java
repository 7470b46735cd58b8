package io.tickgraph.api;

/**
 * The signals of an uncombined type that the rows of a {@link VertexBlock} receive. Those of a row have the positions
 * {@code starts[row]..starts[row + 1]-1}, in the order of {@link Vertex#getSignalWord}. The arrays may be longer than
 * their content, and are valid until the next call of {@link VertexBlock#readSignals}.
 *
 * @param sourceIds by position
 * @param words by word index, then by position
 */
public record BlockSignals(int[] starts, long[] sourceIds, long[][] words) {}
