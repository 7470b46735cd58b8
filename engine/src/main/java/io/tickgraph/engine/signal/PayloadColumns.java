package io.tickgraph.engine.signal;

import static io.tickgraph.engine.signal.CallList.HAS_PAYLOAD;
import static io.tickgraph.engine.signal.CallList.NEW_PAYLOAD;
import static io.tickgraph.engine.signal.CallList.ONCE;
import static io.tickgraph.engine.signal.CallList.hasFlag;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.engine.state.StateColumn;

/** The last payload that each vertex has broadcast with one signal type, in a column per word. */
final class PayloadColumns {
    private static final int BLOCK_LENGTH = 256;

    /** The calls whose payload is compared with the stored one. A broadcast of one tick is sent in any case. */
    private static final int COMPARED_CALLS =
            CallList.createSelector(flags -> hasFlag(flags, HAS_PAYLOAD) && !hasFlag(flags, ONCE));

    private static final int STORED_CALLS =
            CallList.createSelector(flags -> hasFlag(flags, HAS_PAYLOAD) && hasFlag(flags, ONCE | NEW_PAYLOAD));

    /** One block of vertices and of their words. */
    record Buffers(int[] vertices, long[] oldWords, long[] newWords) {
        Buffers() {
            this(new int[BLOCK_LENGTH], new long[BLOCK_LENGTH], new long[BLOCK_LENGTH]);
        }
    }

    private final StateColumn[] columns;

    PayloadColumns(SignalType type, ShardState state) {
        var format = new PayloadFormat(type);
        columns = new StateColumn[format.getWordCount()];
        for (int word = 0; word < columns.length; word++) {
            columns[word] = state.addColumn("payload " + word + " " + type.name(), format.getWordBytes(word));
            columns[word].enableAccessTracking();
        }
    }

    StateColumn[] getColumns() {
        return columns;
    }

    /** Flags the resolved calls whose payload differs from the stored one. */
    void flagNewPayloads(CallList calls, Buffers block, Workspace workspace) {
        int[] indexes = selectCalls(calls, COMPARED_CALLS, workspace);
        for (int first = 0; first < workspace.sources.getSize(); first += BLOCK_LENGTH) {
            int count = copyBlock(workspace.sources, first, block);
            for (int word = 0; word < columns.length; word++) {
                columns[word].gatherElements(block.vertices, block.oldWords, count);
                calls.flagNewPayloads(indexes, first, count, word, block.oldWords);
            }
        }
    }

    /** Stores the payloads of the resolved and flagged calls. */
    void storePayloads(CallList calls, Buffers block, Workspace workspace) {
        int[] indexes = selectCalls(calls, STORED_CALLS, workspace);
        long[] words = calls.getWords();
        long[] newWords = block.newWords;
        for (int first = 0; first < workspace.sources.getSize(); first += BLOCK_LENGTH) {
            int count = copyBlock(workspace.sources, first, block);
            for (int word = 0; word < columns.length; word++) {
                if (columns.length == 1 && indexes[first + count - 1] - indexes[first] == count - 1) {
                    System.arraycopy(words, indexes[first], newWords, 0, count);
                } else {
                    for (int row = 0; row < count; row++) {
                        newWords[row] = words[indexes[first + row] * columns.length + word];
                    }
                }
                columns[word].setAllBits(block.vertices, block.oldWords, newWords, count);
            }
        }
    }

    /** Lists the vertices of the calls that match {@code selector} in {@code workspace.sources}; returns their indexes. */
    private static int[] selectCalls(CallList calls, int selector, Workspace workspace) {
        calls.selectVertices(selector, workspace.sources);
        calls.selectIndexes(selector, workspace.positions);
        return workspace.positions.getValues();
    }

    private static int copyBlock(IndexList vertices, int first, Buffers block) {
        int count = Math.min(BLOCK_LENGTH, vertices.getSize() - first);
        System.arraycopy(vertices.getValues(), first, block.vertices, 0, count);
        return count;
    }
}
