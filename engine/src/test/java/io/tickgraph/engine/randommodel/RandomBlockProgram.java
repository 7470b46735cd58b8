package io.tickgraph.engine.randommodel;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.VertexBlock;

/** Surrounds the per-vertex calls of a {@link RandomProgram} with calls on columns of the same state. */
record RandomBlockProgram(RandomProgram program) implements BlockProgram {
    @Override
    public void initializeBlock(VertexBlock block) {
        program.executeColumnCalls(block, 0, true);
        for (int row = 0; row < block.getRowCount(); row++) {
            program.initialize(block.getVertex(row));
        }
    }

    @Override
    public void updateBlock(VertexBlock block) {
        long[] requestFlags = block.createColumn();
        long[] activeFlags = block.createColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            boolean isRequested = program.isRequested(block.getVertex(row));
            requestFlags[row] = isRequested ? 1 : 0;
            activeFlags[row] = program.skipUpdate(block.getVertex(row), isRequested) ? 0 : 1;
        }
        VertexBlock active = block.selectRows(activeFlags);
        requestFlags = active.gatherColumn(requestFlags);
        program.executeColumnCalls(active, 1, false);
        long[] lateFlags = active.createColumn();
        // A descending order must not show in the output, and permits no send.
        boolean ascends = block.getTick() % 4 > 0;
        for (int index = 0; index < active.getRowCount(); index++) {
            int row = ascends ? index : active.getRowCount() - 1 - index;
            program.executeCalls(active.getVertex(row), requestFlags[row] != 0, ascends);
            lateFlags[row] = program.makesLateCalls(block.getTick(), requestFlags[row] != 0) ? 1 : 0;
        }
        program.executeColumnCalls(active.selectRows(lateFlags), 2, true);
    }

    @Override
    public void adaptBlockToFork(VertexBlock block) {
        for (int row = 0; row < block.getRowCount(); row++) {
            program.adaptToFork(block.getVertex(row));
        }
        if (program.startsGeneration(block.getTick())) {
            program.executeColumnCalls(block, 3, true);
        }
    }
}
